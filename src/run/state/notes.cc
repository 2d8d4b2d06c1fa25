#include "run/state/notes.h"

#include <sys/socket.h>

#include "run/state/job.h"

namespace ahead::run {

long send_note(const Note& note) {
  return std::min(0L,
                  sys(SYS_sendto, kNotesFd, &note, sizeof note, MSG_DONTWAIT | MSG_NOSIGNAL, 0, 0));
}

long send_sink(Sink* sink, int fd) {
  iovec bytes{&sink, sizeof sink};
  struct {
    size_t length;
    int level, type;
    int fd;
  } rights{CMSG_LEN(sizeof fd), SOL_SOCKET, SCM_RIGHTS, fd};
  const msghdr message{
      .msg_iov = &bytes, .msg_iovlen = 1, .msg_control = &rights, .msg_controllen = sizeof rights};
  return std::min(0L, sys(SYS_sendmsg, kSinksFd, &message, MSG_DONTWAIT | MSG_NOSIGNAL));
}

}  // namespace ahead::run
