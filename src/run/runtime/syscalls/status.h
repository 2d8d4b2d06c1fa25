// Calls that only look.
#pragma once

#include <sys/statfs.h>

#include "run/runtime/vfs/path.h"

namespace ahead::run {

long sys_fstat(int fd, struct stat* status);
long sys_newfstatat(int base, const char* path, struct stat* status, int flags);
long sys_statx(int base, const char* path, int flags, unsigned mask, struct statx* status);
long sys_faccessat2(int base, const char* path, int rights, int flags);
long sys_readlinkat(int base, const char* path, char* buffer, int size);
long sys_getcwd(char* buffer, size_t size);
long sys_chdir(const char* path);
long sys_fchdir(int fd);
// The six calls that get or list extended attributes.
long sys_read_xattrs(const SyscallArgs& call);
// The six that set or remove one.
long sys_change_xattr(const SyscallArgs& call);
// inotify_add_watch and fanotify_mark.
long sys_watch(const SyscallArgs& call);
// statfs and fstatfs.
long sys_statfs(const SyscallArgs& call);

}  // namespace ahead::run
