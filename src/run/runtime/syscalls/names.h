// Calls that change names and attributes.
#pragma once

#include <sys/time.h>
#include <utime.h>

#include "run/runtime/kernel/waiting.h"

namespace ahead::run {

long sys_mkdirat(int base, const char* path, mode_t mode);
long sys_mknodat(int base, const char* path, mode_t mode, unsigned device);
long sys_symlinkat(const char* text, int base, const char* path);
long sys_linkat(int from_base, const char* from, int to_base, const char* to, int flags);
long sys_unlinkat(int base, const char* path, int flags);
long sys_renameat2(int from_base, const char* from, int to_base, const char* to, unsigned flags);

long sys_fchmodat2(int base, const char* path, mode_t mode, int flags);
long sys_fchownat(int base, const char* path, uid_t uid, gid_t gid, int flags);
long sys_utimensat(int base, const char* path, const timespec* times, int flags);
long sys_futimesat(int base, const char* path, const timeval* times);
long sys_utime(const char* path, const utimbuf* times);
// Runs ahead of a change to the bytes of a file of the share, or else waits and makes the call.
long change_bytes(const SyscallArgs& call, Mutation mutation);
long sys_truncate(const char* path, int64_t size);
long sys_ftruncate(int fd, int64_t size);
long sys_fallocate(int fd, int mode, int64_t offset, int64_t length);
long sys_fsync(int fd);
long sys_umask(mode_t mask);

}  // namespace ahead::run
