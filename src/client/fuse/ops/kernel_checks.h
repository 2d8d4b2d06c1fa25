// On a shared host the kernel judges modes and access lists too (`default_permissions`), since much
// passes through its inodes without a request: watches, FIFOs, sockets and cached pages. The
// servers still judge all that reaches them.
//
// Before each check the kernel sends a GETATTR, and perhaps a GETXATTR for the access list, and it
// sends no ACCESS. Neither says what it is for, but the caller's system call does. A check is
// answered from the cache only if it will pass, and a request follows that confirms it. So a path
// takes no more round trips than on a workstation.
#pragma once

#include "client/fuse/state/request.h"

namespace ahead::client::mount {

// For a GETATTR that names no open file. False if a program is to be given the attributes, and the
// request has yet to be answered.
Result<bool> answer_if_check(Request& request, fuse_ino_t node);

// For a GETXATTR of the access list. Nothing if a program may be asking for it.
std::optional<Result<std::string>> access_list_if_check(Request& request, fuse_ino_t node);

// A job opens a file by its number when the kernel needs a descriptor that the job has had all
// along. The kernel would refuse that if the mode is 0444, as for `cp` of such a file, or if the
// user's login lacks a group. It would also refuse a user who is `nobody` on the share their own
// files and folders. So those inodes get a mode that admits everybody, which leaves the judging to
// the daemon. This gives it to attributes that no program sees. True if it is such an inode.
bool widen_mode(MountState& mount, struct stat& status);

}  // namespace ahead::client::mount
