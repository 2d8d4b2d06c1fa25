// What one end of a socket pair or a connection of the job's own has, beside the Pipe that it
// reads.
#pragma once

#include <sys/socket.h>

#include <array>

#include "run/state/sys.h"

namespace ahead::run {

// An address of TCP. One of IPv4 has the form that IPv6 gives it.
struct Endpoint {
  bool operator==(const Endpoint&) const = default;

  std::array<uint32_t, 4> host{};
  uint16_t port = 0;
};

struct Socket {
  // The options of SOL_SOCKET that programs set as a matter of course, and that change nothing of
  // what they read. Any other makes the socket the kernel's.
  static constexpr int kOptions[] = {SO_SNDBUF, SO_RCVBUF, SO_REUSEADDR, SO_KEEPALIVE,
                                     SO_BROADCAST};
  // An option's word has this bit, the value that was given, and the one that the kernel reports.
  static constexpr uint64_t kIsSet = uint64_t{1} << 63;
  static uint64_t option_word(int given, int reported) {
    return kIsSet | static_cast<uint64_t>(given) << 32 | static_cast<uint32_t>(reported);
  }

  // Null if it is not one of kOptions.
  uint64_t* find_option(int level, int option) {
    for (size_t i = 0; i < std::size(kOptions); i++) {
      if (level == SOL_SOCKET && kOptions[i] == option) return &options[i];
    }
    return nullptr;
  }
  void apply_options(int fd) const {
    for (size_t i = 0; i < std::size(kOptions); i++) {
      const int given = static_cast<int>((options[i] & ~kIsSet) >> 32);
      if (options[i]) sys(SYS_setsockopt, fd, SOL_SOCKET, kOptions[i], &given, sizeof given);
    }
  }

  int type = 0;
  pid_t creator = 0;                           // for SO_PEERCRED
  uint64_t options[std::size(kOptions)] = {};  // changed by Description::edit()

  // Of a TCP connection: see runtime/syscalls/own_connections.h.
  uint64_t listener = 0;  // its Description::opened_at
  Endpoint near, far;
  bool has_ended_first = false;      // and so is the end that will keep its port for a while
  bool has_lain_unaccepted = false;  // with bytes, at the supervisor's last look
};

}  // namespace ahead::run
