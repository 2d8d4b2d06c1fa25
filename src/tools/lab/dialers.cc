#include "tools/lab/dialers.h"

#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <netinet/in.h>

#include <filesystem>

#include "base/log.h"

namespace ahead::tools::lab {
namespace {

template <class Body>
struct Netlink {
  nlmsghdr header;
  Body body;
};

// `call` is getsockname or getpeername.
sockaddr_in end_of(const Fd& socket, auto call) {
  sockaddr_in address{};
  socklen_t size = sizeof address;
  call(socket.get(), reinterpret_cast<sockaddr*>(&address), &size);
  return address;
}

}  // namespace

Dialers::Dialers(const Lab& lab)
    : lab_(lab), kernel_(::socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_SOCK_DIAG)) {
  AHEAD_CHECK(kernel_.get() >= 0);
}

// Listing is slow on a busy machine, so one list serves all the connections that have queued up.
int Dialers::of(const Fd& accepted) {
  const std::string socket = other_end(accepted);
  if (!holders_.contains(socket)) list_holders();
  return holders_[socket];
}

// /proc/net/tcp would say too, but it grows with the whole machine's sockets, and skips rows while
// they change.
std::string Dialers::other_end(const Fd& accepted) const {
  const sockaddr_in from = end_of(accepted, ::getpeername), to = end_of(accepted, ::getsockname);
  Netlink<inet_diag_req_v2> question{
      {.nlmsg_type = SOCK_DIAG_BY_FAMILY, .nlmsg_flags = NLM_F_REQUEST},
      {.sdiag_family = AF_INET, .sdiag_protocol = IPPROTO_TCP, .idiag_states = ~0U}};
  question.header.nlmsg_len = sizeof question;
  question.body.id = {.idiag_sport = from.sin_port,
                      .idiag_dport = to.sin_port,
                      .idiag_src = {from.sin_addr.s_addr},
                      .idiag_dst = {to.sin_addr.s_addr},
                      .idiag_cookie = {INET_DIAG_NOCOOKIE, INET_DIAG_NOCOOKIE}};
  Netlink<inet_diag_msg> answer{};
  const bool found = ::send(kernel_.get(), &question, sizeof question, 0) > 0 &&
                     ::recv(kernel_.get(), &answer, sizeof answer, 0) > 0 &&
                     answer.header.nlmsg_type == SOCK_DIAG_BY_FAMILY;
  return concat("socket:[", found ? answer.body.idiag_inode : 0, "]");
}

void Dialers::list_holders() {
  namespace stdfs = std::filesystem;
  holders_.clear();
  for (int server = 1; server <= lab_.servers; server++) {
    for (const pid_t pid : lab_.server(server).processes()) {
      std::error_code gone, closed;
      for (stdfs::directory_iterator fd(concat("/proc/", pid, "/fd"), gone); fd != end(fd);
           fd.increment(gone)) {
        holders_[stdfs::read_symlink(*fd, closed)] = server;
      }
    }
  }
}

}  // namespace ahead::tools::lab
