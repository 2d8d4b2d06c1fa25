#include "job/notes.h"

#include <sys/socket.h>

#include "job/job.h"

namespace ahead {

long send_note(const Note& note, int fd) {
  iovec bytes{const_cast<Note*>(&note), sizeof note};
  struct {
    size_t length;
    int level, type;
    int fd;
  } rights{CMSG_LEN(sizeof fd), SOL_SOCKET, SCM_RIGHTS, fd};
  const msghdr message{.msg_iov = &bytes,
                       .msg_iovlen = 1,
                       .msg_control = &rights,
                       .msg_controllen = fd < 0 ? 0 : sizeof rights};
  const long sent = sys(SYS_sendmsg, kNotesFd, &message, MSG_DONTWAIT | MSG_NOSIGNAL);
  return sent < 0 ? sent : 0;
}

}  // namespace ahead
