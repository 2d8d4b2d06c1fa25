// Quantities as people write them.
#pragma once

#include <chrono>
#include <cstdint>
#include <string>
#include <string_view>

#include "base/result.h"

namespace ahead::inline base {

// "4096", "32MiB", "1.5GB"; K, M, G and T alone are binary.
Result<uint64_t> parse_size(std::string_view text);
// "60ms", "2.5s", "0"; also ns, us, m, h and d.
Result<std::chrono::nanoseconds> parse_duration(std::string_view text);

// "1 file", "2 files". An ending of "ch" or "ss" takes "es".
std::string format_count(uint64_t count, std::string_view noun);
std::string format_size(uint64_t bytes);
std::string format_date(int64_t nanoseconds_since_1970);
std::string format_duration(std::chrono::nanoseconds duration);

}  // namespace ahead::inline base
