// With `default_permissions`, the kernel sends a GETATTR before each check of a mode, and its error
// is the call's. So the inode keeps attributes that allow everything, `stat` alone is shown the
// true ones, and a watch is refused by failing its GETATTR.
#pragma once

#include <sys/syscall.h>

#include "client/fuse/request.h"

namespace ahead::client::mount {

// Word 0 is the call's number, and the others are its arguments.
inline int64_t word_of_call(Request& request, int word) {
  if (request.is_self_access() || !request.walk().call()) return -1;
  char* rest = const_cast<char*>(request.walk().call()->registers.c_str());
  int64_t value = 0;
  for (int at = 0; at <= word; at++) value = int64_t(strtoull(rest, &rest, 0));
  return value;
}

inline bool is_stat(Request& request) {
  const int64_t call = word_of_call(request, 0);
  return call == SYS_stat || call == SYS_lstat || call == SYS_fstat || call == SYS_newfstatat ||
         call == SYS_statx;
}

// The kernel lets an owner "change" the group to the one that its inode shows already.
inline std::optional<gid_t> wanted_group(Request& request) {
  const int64_t call = word_of_call(request, 0);
  if (call == SYS_fchownat) return word_of_call(request, 4);
  if (call == SYS_chown || call == SYS_lchown || call == SYS_fchown)
    return word_of_call(request, 3);
  return std::nullopt;
}

// For the daemon's own look-up during an fchown. One at a time is enough for a trial.
inline std::atomic<gid_t> group_for_own_look_up = 0;

inline void open_to_kernel(Request& request, struct stat& status) {
  if (!request.mount.host) return;
  status.st_mode = (status.st_mode & S_IFMT) | 0777;
  if (const auto group = wanted_group(request)) status.st_gid = *group;
  if (request.is_self_access()) status.st_gid = group_for_own_look_up;
}

}  // namespace ahead::client::mount
