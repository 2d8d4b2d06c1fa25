// TCP's congestion control, on the links between offices and the servers.
//
// Debian's default, CUBIC, takes every lost packet for congestion. Over 60 ms with 0.5% loss it
// settles at a few Mbit/s, however fast the link. BBR goes by the rate that it measures instead.
// The choice is the sender's, so both ends make it for each socket: docs/internals/connections.md.
#pragma once

#include <string>

namespace ahead::inline wire {

// Takes BBR if the system has it and lets this process use it. Otherwise the socket keeps the
// system's default, which works, if slowly; `ahead doctor` then says what to do.
void choose_congestion_control(int socket);

// What that gives on this machine, such as "bbr" or "cubic".
std::string available_congestion_control();

inline bool tolerates_loss(const std::string& congestion_control) {
  return congestion_control.starts_with("bbr");
}

}  // namespace ahead::inline wire
