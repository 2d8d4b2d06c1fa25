// With --private-tmp, the job's /tmp is its guarded $TMPDIR, as if that were bind-mounted there.
// Scratch files that a flow puts in /tmp by name then cost no round trip.
//
// No mount is made, since an ordinary user would need a user namespace, in which sudo fails. The
// walk turns aside at /tmp instead (walk_local.cc), and paths that the kernel gives back are shown
// below /tmp again. A few names of the machine's own /tmp stay in reach: see
// supervisor/start/private_tmp.h.
#pragma once

#include <sys/socket.h>
#include <sys/un.h>

#include "run/runtime/vfs/path.h"

namespace ahead::run {

inline constexpr std::string_view kTmp = "/tmp";

// Whether what follows "/tmp" in a path leads into the job's own folder.
bool stays_in_private_tmp(std::string_view rest);
// The same for a whole path, going by its text alone.
inline bool names_private_tmp(std::string_view path) {
  return job().settings.has_private_tmp && path.starts_with(kTmp) &&
         (path.size() == kTmp.size() || path[kTmp.size()] == '/') &&
         stays_in_private_tmp(path.substr(kTmp.size()));
}
// If the kernel's path lies in that folder, makes it begin with /tmp.
void show_as_tmp(Path& path);

// The kernel follows a socket's path by itself, so it must be given the folder's real one.
class SocketAddress {
 public:
  // Changes the two, to point into this object if need be.
  long redirect(long& address, socklen_t& length, Follow follow = Follow::yes);
  template <class T>
  long redirect(T*& address, socklen_t& length) {
    long word = as_word(address);
    AHEAD_PASS(redirect(word, length));
    return address = reinterpret_cast<T*>(word), 0;
  }

 private:
  sockaddr_un real_;
};

}  // namespace ahead::run
