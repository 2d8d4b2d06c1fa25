#include "wire/trust/host_policy.h"

#include <algorithm>
#include <charconv>

#include "base/log.h"

namespace ahead::inline wire {
namespace {

std::string_view take_until(std::string_view& text, char separator) {
  const std::string_view taken = text.substr(0, text.find(separator));
  text.remove_prefix(std::min(text.size(), taken.size() + 1));
  return taken;
}

bool read_number(std::string_view text, uint32_t& number) {
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  return error == std::errc{} && end == text.data() + text.size();
}

}  // namespace

Result<NumberList> NumberList::parse(std::string_view text) {
  NumberList list;
  for (std::string_view rest = text; !rest.empty();) {
    const std::string_view range = take_until(rest, ',');
    const size_t dash = range.find('-');
    auto& [first, last] = list.ranges_.emplace_back();
    if (!read_number(range.substr(0, dash), first) ||
        !read_number(dash == range.npos ? range : range.substr(dash + 1), last) || first > last) {
      return Error{EINVAL, concat("'", text, "' is not a list of numbers such as 1000-1999,2005")};
    }
  }
  return list;
}

bool NumberList::allows(uint32_t number) const {
  return allows_all() || std::ranges::any_of(ranges_, [&](const auto& range) {
           return range.first <= number && number <= range.second;
         });
}

std::string NumberList::format() const {
  std::string text;
  for (const auto& [first, last] : ranges_)
    text += concat(text.empty() ? "" : ",", first, first == last ? "" : concat("-", last));
  return text;
}

Result<HostPolicy> HostPolicy::parse(std::string_view text) {
  if (take_until(text, ';') != "host") return Error{EINVAL, "it is not a host's"};
  HostPolicy policy;
  while (!text.empty()) {
    std::string_view value = take_until(text, ';');
    const std::string_view key = take_until(value, '=');
    if (key == "users" || key == "volumes") {
      AHEAD_TRY(assign(key == "users" ? policy.users : policy.volumes, NumberList::parse(value)));
    } else if (key == "root" || key == "local-users") {
      (key == "root" ? policy.has_root : policy.has_local_users) = true;
    } else if (key == "gateway") {
      policy.is_gateway = true;
    } else {
      // A later release's limit must not be ignored.
      return Error{EINVAL, concat("the host's certificate has an unknown setting, ", key)};
    }
  }
  return policy;
}

std::string HostPolicy::format() const {
  return concat("host", users.allows_all() ? "" : ";users=" + users.format(),
                volumes.allows_all() ? "" : ";volumes=" + volumes.format(), has_root ? ";root" : "",
                has_local_users ? ";local-users" : "", is_gateway ? ";gateway" : "");
}

}  // namespace ahead::inline wire
