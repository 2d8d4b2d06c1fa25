// A daemon's log: one line for each event, on standard error, from any thread.
//
//   log_warning("lost ", address, ": ", error.message);
//   2027-01-04T16:02:11.408Z warning: lost 10.0.0.1:7440: Connection reset by peer
#pragma once

#include <sstream>
#include <string_view>

namespace ahead::inline base {

void write_log_line(std::string_view level, std::string_view text);

std::string concat(const auto&... pieces) {
  std::ostringstream text;
  (text << ... << pieces);
  return std::move(text).str();
}

void log_info(const auto&... pieces) { write_log_line("info", concat(pieces...)); }
void log_warning(const auto&... pieces) { write_log_line("warning", concat(pieces...)); }
void log_error(const auto&... pieces) { write_log_line("error", concat(pieces...)); }

}  // namespace ahead::inline base
