#include "run/state/notes.h"

#include <poll.h>
#include <sys/socket.h>

#include "run/state/job.h"

namespace ahead::run {
namespace {

// A control message with one descriptor.
struct Rights {
  size_t length;
  int level, type;
  int fd;
};

// A kernel that is short of memory, or a user who has too many descriptors on their way, is waited
// for as a full socket is.
long outcome_of_send(long sent) {
  return sent == -ENOBUFS || sent == -ENOMEM || sent == -ETOOMANYREFS ? -EAGAIN
                                                                      : std::min(sent, 0L);
}

}  // namespace

void deliver_note(const Note& note) {
  while (send_note(note) == -EAGAIN) {
    pollfd room{.fd = kNotesFd, .events = POLLOUT};
    sys(SYS_poll, &room, 1, -1);
  }
}

long send_note(const Note& note) {
  return outcome_of_send(
      sys(SYS_sendto, kNotesFd, &note, sizeof note, MSG_DONTWAIT | MSG_NOSIGNAL, 0, 0));
}

long send_to_supervisor(Delivery delivery, int fd) {
  delivery.serial = ++job().deliveries;
  return outcome_of_send(send_descriptor(kSinksFd, &delivery, sizeof delivery, fd, MSG_DONTWAIT));
}

long send_note_with(const Note& note, int fd) {
  return send_descriptor(kNotesFd, &note, sizeof note, fd, 0);
}

long send_descriptor(int socket, const void* bytes, size_t size, int fd, int flags) {
  iovec part{const_cast<void*>(bytes), size};
  Rights rights{CMSG_LEN(sizeof fd), SOL_SOCKET, SCM_RIGHTS, fd};
  const msghdr message{
      .msg_iov = &part, .msg_iovlen = 1, .msg_control = &rights, .msg_controllen = sizeof rights};
  return std::min(0L, sys(SYS_sendmsg, socket, &message, flags | MSG_NOSIGNAL));
}

long receive_descriptor(int socket, void* bytes, size_t size, int flags) {
  iovec part{bytes, size};
  Rights rights{.fd = -ENOMSG};
  msghdr message{
      .msg_iov = &part, .msg_iovlen = 1, .msg_control = &rights, .msg_controllen = sizeof rights};
  const long got = sys(SYS_recvmsg, socket, &message, flags);
  if (got != static_cast<long>(size)) return got < 0 ? got : -ECONNRESET;
  return message.msg_flags & MSG_CTRUNC ? -EMFILE : rights.fd;
}

}  // namespace ahead::run
