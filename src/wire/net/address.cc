#include "wire/net/address.h"

#include <algorithm>
#include <cerrno>
#include <charconv>
#include <cstring>

#include "base/log.h"

namespace ahead::inline wire {

Result<Address> Address::parse(std::string_view text) {
  const Error malformed{EINVAL, concat("'", text, "' is not an address such as host:7440")};
  const size_t colon = text.rfind(':');
  if (colon == std::string_view::npos) return malformed;
  std::string_view host = text.substr(0, colon);
  const bool has_brackets = host.starts_with('[') && host.ends_with(']');
  if (has_brackets) host = host.substr(1, host.size() - 2);
  // As in "fs1:7440, fs2:7440" or "https://fs1:7440", which would only never answer.
  const auto is_stray = [](unsigned char c) {
    return c <= ' ' || c > '~' || std::strchr("[],;/", c);
  };
  if (host.empty() || std::ranges::any_of(host, is_stray)) return malformed;
  // The last group of fd00::17 would pass for a port.
  if (!has_brackets && host.find(':') != host.npos)
    return Error{EINVAL, malformed.message + ", or [fd00::17]:7440 for IPv6"};

  Address address{.host = std::string(host)};
  const char* end = text.data() + text.size();
  const auto [rest, error] = std::from_chars(text.data() + colon + 1, end, address.port);
  if (error != std::errc{} || rest != end) return malformed;
  return address;
}

std::string Address::text() const {
  return host.find(':') == std::string::npos ? concat(host, ":", port)
                                             : concat("[", host, "]:", port);
}

}  // namespace ahead::inline wire
