// What one end of a socket of the job's own has, beside the Pipe that it reads.
#pragma once

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>
#include <sys/un.h>

#include "run/state/local_disk.h"
#include "run/state/sys.h"

namespace ahead::run {

class Pipe;

struct SocketAddress {
  union {
    sockaddr_un local;
    sockaddr_in ipv4;
    sockaddr_in6 ipv6;
  };
  socklen_t length;
};

struct Socket {
  // The options that programs set as a matter of course, and that change nothing of what they read.
  // Any other makes the socket the kernel's.
  struct Option {
    int level, name;
  };
  static constexpr Option kOptions[] = {
      {SOL_SOCKET, SO_SNDBUF},     {SOL_SOCKET, SO_RCVBUF},      {SOL_SOCKET, SO_REUSEADDR},
      {SOL_SOCKET, SO_KEEPALIVE},  {SOL_SOCKET, SO_BROADCAST},   {IPPROTO_TCP, TCP_NODELAY},
      {IPPROTO_TCP, TCP_KEEPIDLE}, {IPPROTO_TCP, TCP_KEEPINTVL}, {IPPROTO_TCP, TCP_KEEPCNT},
      {IPPROTO_IP, IP_TOS},        {IPPROTO_IPV6, IPV6_V6ONLY}};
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
  bool is_tcp() const { return domain != AF_UNIX; }

  int domain = 0;
  int type = 0;
  uint64_t options[std::size(kOptions)] = {};  // changed by Description::edit()
  SocketAddress name{}, peer{};
  pid_t peer_pid = 0;  // for SO_PEERCRED; a listener keeps here what its clients are to see

  // The kernel has bound it, and so has its options too. That is never undone.
  bool is_bound = false;

  // Of a listener.
  FileId file;  // if it is bound to a path
  uint32_t backlog = 0;
  bool takes_ipv4 = false;
  // The job's processes connect to it through the kernel, as outsiders have done, so that all
  // connections are in one queue.
  bool is_public = false;

  // Of a connection.
  Pipe* listener = nullptr;  // on the accepting side
  bool was_refused = false;  // its listener closed before accepting it
  // What has become of it, if it was queued as its listener turned real: see
  // run/runtime/syscalls/accepting.h.
  enum class Queueing : uint8_t { by_job, to_be_made_again, made_again, stood_in_for, left_over };
  Queueing queueing{};
  SocketAddress seen_from{};  // the supervisor's socket that is in the kernel's queue for it
};

}  // namespace ahead::run
