// Calls that are special cases of others, and a few too small for a file of their own.
#pragma once

#include <sched.h>

#include "run/runtime/kernel/upcalls.h"
#include "run/runtime/syscalls/limits.h"
#include "run/runtime/syscalls/names.h"
#include "run/runtime/syscalls/open.h"
#include "run/runtime/syscalls/pass.h"
#include "run/runtime/syscalls/pipes.h"
#include "run/runtime/syscalls/processes.h"
#include "run/runtime/syscalls/signals.h"
#include "run/runtime/syscalls/status.h"

namespace ahead::run {

inline long sys_open(const char* path, int flags, mode_t mode) {
  return sys_openat(AT_FDCWD, path, flags, mode);
}
inline long sys_creat(const char* path, mode_t mode) {
  return sys_open(path, O_CREAT | O_WRONLY | O_TRUNC, mode);
}
inline long sys_pipe(int* ends) { return sys_pipe2(ends, 0); }
inline long sys_stat(const char* path, struct stat* status) {
  return sys_newfstatat(AT_FDCWD, path, status, 0);
}
inline long sys_lstat(const char* path, struct stat* status) {
  return sys_newfstatat(AT_FDCWD, path, status, AT_SYMLINK_NOFOLLOW);
}
inline long sys_faccessat(int base, const char* path, int rights) {
  return sys_faccessat2(base, path, rights, 0);
}
inline long sys_access(const char* path, int rights) {
  return sys_faccessat(AT_FDCWD, path, rights);
}
inline long sys_readlink(const char* path, char* buffer, int size) {
  return sys_readlinkat(AT_FDCWD, path, buffer, size);
}

inline long sys_mkdir(const char* path, mode_t mode) { return sys_mkdirat(AT_FDCWD, path, mode); }
inline long sys_mknod(const char* path, mode_t mode, unsigned device) {
  return sys_mknodat(AT_FDCWD, path, mode, device);
}
inline long sys_symlink(const char* text, const char* path) {
  return sys_symlinkat(text, AT_FDCWD, path);
}
inline long sys_link(const char* from, const char* to) {
  return sys_linkat(AT_FDCWD, from, AT_FDCWD, to, 0);
}
inline long sys_unlink(const char* path) { return sys_unlinkat(AT_FDCWD, path, 0); }
inline long sys_rmdir(const char* path) { return sys_unlinkat(AT_FDCWD, path, AT_REMOVEDIR); }
inline long sys_renameat(int from_base, const char* from, int to_base, const char* to) {
  return sys_renameat2(from_base, from, to_base, to, 0);
}
inline long sys_rename(const char* from, const char* to) {
  return sys_renameat(AT_FDCWD, from, AT_FDCWD, to);
}

// These need a descriptor that is open for more than its path.
inline long usable(int fd) { return fd < 0 || descriptor(fd).flags() & O_PATH ? -EBADF : 0; }
inline long sys_fchmod(int fd, mode_t mode) {
  return usable(fd) ?: sys_fchmodat2(fd, "", mode, AT_EMPTY_PATH);
}
inline long sys_fchown(int fd, uid_t uid, gid_t gid) {
  return usable(fd) ?: sys_fchownat(fd, "", uid, gid, AT_EMPTY_PATH);
}
// The runtime has no use for advice about its own files.
inline long take_advice(const SyscallArgs& call) {
  const Descriptor& file = descriptor(static_cast<int>(call.arguments[0]));
  return file.kind == Descriptor::Kind::pipe ? -ESPIPE : file.is_ours() ? 0 : call_now(call);
}

// A checkpoint needs every page, so MADV_DONTFORK is taken for a hint.

inline long sys_fchmodat(int base, const char* path, mode_t mode) {
  return sys_fchmodat2(base, path, mode, 0);
}
inline long sys_chmod(const char* path, mode_t mode) { return sys_fchmodat(AT_FDCWD, path, mode); }
inline long sys_chown(const char* path, uid_t uid, gid_t gid) {
  return sys_fchownat(AT_FDCWD, path, uid, gid, 0);
}
inline long sys_lchown(const char* path, uid_t uid, gid_t gid) {
  return sys_fchownat(AT_FDCWD, path, uid, gid, AT_SYMLINK_NOFOLLOW);
}
inline long sys_utimes(const char* path, const timeval* times) {
  return sys_futimesat(AT_FDCWD, path, times);
}

inline long sys_fork() { return sys_clone(SIGCHLD, nullptr, nullptr, nullptr, 0); }
inline long sys_vfork() {
  return sys_clone(CLONE_VM | CLONE_VFORK | SIGCHLD, nullptr, nullptr, nullptr, 0);
}
inline long sys_execve(const char* path, const char* const* arguments,
                       const char* const* environment) {
  return sys_execveat(AT_FDCWD, path, arguments, environment, 0);
}
inline long sys_getpid() { return process().pid; }
inline long sys_gettid() { return thread().tid; }
inline long sys_getpgrp() { return process().group; }
inline long sys_pause() { return sys_rt_sigsuspend(nullptr); }
inline long sys_tkill(pid_t tid, int signal) {
  return sys_tgkill(find_thread(tid) ? process().pid : tid, tid, signal);
}

inline long sys_getrlimit(int resource, rlimit* limit) {
  return limit ? sys_prlimit64(0, resource, nullptr, limit) : -EFAULT;
}
inline long sys_setrlimit(int resource, const rlimit* limit) {
  return limit ? sys_prlimit64(0, resource, limit, nullptr) : -EFAULT;
}
inline long sys_setreuid(uid_t real, uid_t effective) { return sys_setresuid(real, effective, -1); }
inline long sys_setuid(uid_t uid) { return sys_setresuid(uid, uid, uid); }

}  // namespace ahead::run
