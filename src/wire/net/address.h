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

}  // namespace ahead::inline wire
