#pragma once

#include <cstdint>
#include <string>

#include "base/result.h"

namespace ahead::inline wire {

struct Address {
  std::string host;
  uint16_t port = 0;

  // "host:port", or "[v6 address]:port".
  static Result<Address> parse(std::string_view text);
  static bool is_valid(std::string_view text) { return bool(parse(text)); }
  std::string text() const;
};

// "host:port/route" as its two parts. The second is empty if there is no slash.
inline std::pair<std::string, std::string> split_route(const std::string& address) {
  const size_t slash = address.find('/');
  if (slash == std::string::npos) return {address, ""};
  return {address.substr(0, slash), address.substr(slash + 1)};
}

// A connection with a route begins with this byte, the route's length and the route. One without
// begins with TLS's own first byte, which differs.
inline constexpr char kRouteMark = '/';

}  // namespace ahead::inline wire
