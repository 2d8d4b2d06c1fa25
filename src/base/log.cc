#include "base/log.h"

#include <algorithm>
#include <cstdio>
#include <ctime>

#include "base/fd.h"

namespace ahead::inline base {

void write_log_line(std::string_view level, std::string_view text) {
  timespec now{};
  ::clock_gettime(CLOCK_REALTIME, &now);
  tm calendar{};
  ::gmtime_r(&now.tv_sec, &calendar);
  char stamp[48];
  const size_t length = std::strftime(stamp, sizeof stamp, "%FT%T", &calendar);
  std::snprintf(stamp + length, sizeof stamp - length, ".%03ldZ ", now.tv_nsec / 1'000'000);

  std::string line = concat(stamp, level, ": ", text);
  // Names come from users, who must not be able to forge a line.
  std::ranges::replace_if(
      line, [](unsigned char c) { return c < ' '; }, ' ');
  line += '\n';
  std::ignore = write_all(STDERR_FILENO, line);
}

}  // namespace ahead::inline base
