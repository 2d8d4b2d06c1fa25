// What one end of a socket pair or a connection of the job's own has, beside the Pipe that it
// reads.
#pragma once

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <array>

#include "run/state/sys.h"

namespace ahead::run {

// An address of TCP. One of IPv4 has the form that IPv6 gives it.
struct Endpoint {
  static constexpr uint32_t kIpv4Mark = __builtin_bswap32(0xffff);

  bool operator==(const Endpoint&) const = default;
  bool is_ipv4() const { return host[0] == 0 && host[1] == 0 && host[2] == kIpv4Mark; }
  bool is_wildcard() const { return host[3] == 0 && (is_ipv4() || host == decltype(host){}); }
  bool is_loopback() const {
    return is_ipv4() ? (host[3] & 0xff) == IN_LOOPBACKNET
                     : host == decltype(host){0, 0, 0, __builtin_bswap32(1)};
  }

  std::array<uint32_t, 4> host{};
  uint16_t port = 0;
};

struct Socket {
  // In the `state.offset` of an end, beside Pipe's bits. No connect has returned 0 for it yet, and
  // none has for the kernel's socket while that is the job's own.
  static constexpr uint64_t kIsConnecting = 8;

  // IP_LOCAL_PORT_RANGE, which Linux has since 6.3.
  static constexpr int kLocalPortRange = 51;

  struct Option {
    int level, name;
  };
  // The options that programs set as a matter of course, and that change nothing of what they read.
  // Any other makes the socket the kernel's.
  static constexpr Option kOptions[] = {
      {SOL_SOCKET, SO_SNDBUF},    {SOL_SOCKET, SO_RCVBUF},    {SOL_SOCKET, SO_REUSEADDR},
      {SOL_SOCKET, SO_KEEPALIVE}, {SOL_SOCKET, SO_BROADCAST}, {SOL_TCP, TCP_NODELAY},
      {SOL_TCP, TCP_KEEPIDLE},    {SOL_TCP, TCP_KEEPINTVL},   {SOL_TCP, TCP_KEEPCNT},
      {SOL_IP, IP_TOS},           {SOL_IPV6, IPV6_TCLASS}};
  // An option's word has this bit, the value that was given, and the one that the kernel reports.
  static constexpr uint64_t kIsSet = uint64_t{1} << 63;
  static uint64_t option_word(int given, int reported) {
    return kIsSet | static_cast<uint64_t>(given) << 32 | static_cast<uint32_t>(reported);
  }

  // Null if it is not one of kOptions.
  uint64_t* find_option(int level, int option) {
    for (size_t i = 0; i < std::size(kOptions); i++) {
      if (kOptions[i].level == level && kOptions[i].name == option) return &options[i];
    }
    return nullptr;
  }
  void apply_options(int fd) const {
    for (size_t i = 0; i < std::size(kOptions); i++) {
      const int given = static_cast<int>((options[i] & ~kIsSet) >> 32);
      if (options[i])
        sys(SYS_setsockopt, fd, kOptions[i].level, kOptions[i].name, &given, sizeof given);
    }
  }
  // For a listener, and an address of this machine.
  bool serves(const Endpoint& wanted) const {
    if (!near.is_wildcard() || near.port != wanted.port) return near == wanted;
    return near.is_ipv4() ? wanted.is_ipv4() : !(wanted.is_ipv4() && is_only_ipv6);
  }

  int type = 0;
  pid_t creator = 0;                           // for SO_PEERCRED
  uint64_t options[std::size(kOptions)] = {};  // changed by Description::edit()

  // Of a TCP connection or a listener: see runtime/syscalls/own_connections.h.
  uint64_t listener = 0;  // a connection's, by its Description::opened_at
  Endpoint near, far;
  Time connected_at = 0;
  bool has_ended_first = false;  // and so is the end that will keep its port for a while
  bool is_only_ipv6 = false;
  uint32_t backlog = 0;
};

}  // namespace ahead::run
