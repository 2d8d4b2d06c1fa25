// Making, copying and closing descriptors.
#pragma once

#include "run/runtime/vfs/path.h"

namespace ahead::run {

long sys_openat(int base, const char* path, int flags, mode_t mode);
// Of a present file, whose rights have been checked.
long open_shared(const Target& target, int flags);

long sys_close(int fd);
long sys_close_range(unsigned first, unsigned last, unsigned flags);
long sys_dup(int fd);
long sys_dup2(int fd, int as);
long sys_dup3(int fd, int as, int flags);
// An open of /dev/stdout or its like may have been answered by a duplicate. This opens the file for
// real, under the same number, before anything comes to depend on the description.
long give_own_description(int fd);
long sys_fcntl(int fd, int command, long argument);
long sys_ioctl(int fd, unsigned request, long argument);

// Of what an open file is, given its status.
Descriptor::Kind kind_of(const struct stat& status);

}  // namespace ahead::run
