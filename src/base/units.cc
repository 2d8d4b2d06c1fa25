#include "base/units.h"

#include <cctype>
#include <cerrno>
#include <charconv>
#include <cmath>
#include <cstdio>
#include <ctime>
#include <span>

#include "base/limits.h"

namespace ahead::inline base {
namespace {

struct Unit {
  std::string_view name;
  double worth;
};

constexpr double kTiB = 1024.0 * kGiB;
constexpr Unit kSizes[] = {{"", 1},     {"B", 1},      {"K", kKiB}, {"KiB", kKiB}, {"KB", 1e3},
                           {"M", kMiB}, {"MiB", kMiB}, {"MB", 1e6}, {"G", kGiB},   {"GiB", kGiB},
                           {"GB", 1e9}, {"TiB", kTiB}, {"T", kTiB}, {"TB", 1e12}};
constexpr Unit kDurations[] = {{"ns", 1},   {"us", 1e3},   {"ms", 1e6},   {"s", 1e9},
                               {"m", 60e9}, {"h", 3600e9}, {"d", 86400e9}};

std::optional<int64_t> parse_quantity(std::string_view text, std::span<const Unit> units) {
  if (text == "0") return 0;
  double number = 0;
  const char* end = text.data() + text.size();
  const auto [rest, error] = std::from_chars(text.data(), end, number, std::chars_format::fixed);
  if (error != std::errc{} || !(number >= 0)) return std::nullopt;
  const std::string_view name(rest + (end - rest > 1 && *rest == ' '), end);
  for (const Unit& unit : units) {
    const double total = number * unit.worth;
    if (unit.name == name && total < 0x1p62) return std::llround(total);
  }
  return std::nullopt;
}

std::string format(const char* pattern, double number) {
  char text[48];
  std::snprintf(text, sizeof text, pattern, number);
  return text;
}

}  // namespace

Result<uint64_t> parse_size(std::string_view text) {
  // "10gb" can mean only one thing. Not so for durations, where "1M" might be a month.
  std::string spelt(text);
  for (char& c : spelt)
    c = c == 'i' || c == 'I' ? 'i' : static_cast<char>(std::toupper(static_cast<unsigned char>(c)));
  if (auto bytes = parse_quantity(spelt, kSizes)) return static_cast<uint64_t>(*bytes);
  return Error{EINVAL, "'" + std::string(text) + "' is not a size such as 32MiB"};
}

Result<std::chrono::nanoseconds> parse_duration(std::string_view text) {
  if (auto count = parse_quantity(text, kDurations)) return std::chrono::nanoseconds(*count);
  return Error{EINVAL, "'" + std::string(text) + "' is not a duration such as 60ms or 3s"};
}

std::string format_count(uint64_t count, std::string_view noun) {
  const char* ending = count == 1 ? "" : noun.ends_with("ch") || noun.ends_with("ss") ? "es" : "s";
  return std::to_string(count).append(" ").append(noun).append(ending);
}

std::string format_size(uint64_t bytes) {
  const auto size = static_cast<double>(bytes);
  if (bytes >= kGiB) return format("%.1f GiB", size / kGiB);
  if (bytes >= kMiB) return format("%.1f MiB", size / kMiB);
  if (bytes >= kKiB) return format("%.1f KiB", size / kKiB);
  return format("%.0f B", size);
}

std::string format_date(int64_t nanoseconds_since_1970) {
  const time_t seconds = nanoseconds_since_1970 / kSecond;
  tm calendar{};
  char text[32];
  return {text, std::strftime(text, sizeof text, "%F", ::gmtime_r(&seconds, &calendar))};
}

std::string format_duration(std::chrono::nanoseconds duration) {
  const double seconds = std::chrono::duration<double>(duration).count();
  if (std::abs(seconds) >= 1) return format("%.1f s", seconds);
  return format(std::abs(seconds) >= 0.01 ? "%.0f ms" : "%.1f ms", seconds * 1e3);
}

}  // namespace ahead::inline base
