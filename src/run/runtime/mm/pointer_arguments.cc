#include "run/runtime/mm/pointer_arguments.h"

#include <sys/syscall.h>

#include <array>
#include <cstdint>

namespace ahead::run {
namespace {

constexpr uint8_t kAll = 6;

constexpr auto kCounts = [] {
  std::array<uint8_t, 512> counts;
  counts.fill(kAll);
  const auto give = [&](uint8_t count, std::initializer_list<int> calls) {
    for (const int call : calls) counts[call] = count;
  };
  // clang-format off
  give(0, {SYS_close, SYS_close_range, SYS_lseek, SYS_dup, SYS_dup2, SYS_dup3, SYS_fsync,
           SYS_fdatasync, SYS_sync, SYS_syncfs, SYS_sync_file_range, SYS_ftruncate, SYS_fallocate,
           SYS_fadvise64, SYS_readahead, SYS_flock, SYS_fchmod, SYS_fchown, SYS_fchdir, SYS_umask,
           SYS_tee, SYS_getpid, SYS_gettid, SYS_getppid, SYS_getpgid, SYS_getpgrp, SYS_getsid,
           SYS_setpgid, SYS_setsid, SYS_setuid, SYS_setreuid, SYS_setresuid, SYS_setfsuid,
           SYS_getpriority, SYS_setpriority, SYS_ioprio_get, SYS_ioprio_set, SYS_sched_getscheduler,
           SYS_kill, SYS_tkill, SYS_tgkill, SYS_pause, SYS_alarm, SYS_fork, SYS_vfork, SYS_exit,
           SYS_exit_group, SYS_pidfd_open, SYS_timer_delete, SYS_socket, SYS_listen, SYS_shutdown,
           SYS_epoll_create1, SYS_eventfd2, SYS_inotify_rm_watch, SYS_mlockall, SYS_shmget,
           SYS_semget, SYS_msgget});
  give(1, {SYS_open, SYS_creat, SYS_access, SYS_truncate, SYS_unlink, SYS_mkdir, SYS_rmdir,
           SYS_mknod, SYS_chdir, SYS_getcwd, SYS_chmod, SYS_chown, SYS_lchown, SYS_pipe, SYS_pipe2,
           SYS_poll, SYS_memfd_create, SYS_getrandom, SYS_times, SYS_madvise, SYS_mlock, SYS_mlock2,
           SYS_shmdt, SYS_rt_sigpending, SYS_rt_sigsuspend, SYS_set_tid_address});
  give(2, {SYS_read, SYS_write, SYS_readv, SYS_writev, SYS_pread64, SYS_pwrite64, SYS_preadv,
           SYS_pwritev, SYS_preadv2, SYS_pwritev2, SYS_vmsplice, SYS_openat, SYS_stat, SYS_lstat,
           SYS_fstat, SYS_statfs, SYS_fstatfs, SYS_getdents, SYS_getdents64, SYS_link, SYS_symlink,
           SYS_rename, SYS_readlink, SYS_unlinkat, SYS_mkdirat, SYS_mknodat, SYS_faccessat,
           SYS_faccessat2, SYS_fchmodat, SYS_fchownat, SYS_utime, SYS_utimes, SYS_listxattr,
           SYS_llistxattr, SYS_flistxattr, SYS_removexattr, SYS_lremovexattr, SYS_fremovexattr,
           SYS_epoll_wait, SYS_signalfd4, SYS_sigaltstack, SYS_nanosleep, SYS_clock_gettime,
           SYS_clock_getres, SYS_timerfd_gettime, SYS_getrusage, SYS_getrlimit, SYS_setrlimit,
           SYS_sched_getparam, SYS_sched_setparam, SYS_sched_getattr, SYS_sched_setattr,
           SYS_sched_rr_get_interval, SYS_capget, SYS_capset, SYS_arch_prctl, SYS_bind, SYS_connect,
           SYS_sendmsg, SYS_recvmsg, SYS_inotify_add_watch, SYS_semop, SYS_shmat, SYS_msgsnd,
           SYS_msgrcv});
  give(3, {SYS_fcntl, SYS_ioctl, SYS_newfstatat, SYS_readlinkat, SYS_symlinkat, SYS_utimensat,
           SYS_futimesat, SYS_sendfile, SYS_getxattr, SYS_lgetxattr, SYS_fgetxattr, SYS_setxattr,
           SYS_lsetxattr, SYS_fsetxattr, SYS_execve, SYS_rt_sigaction, SYS_rt_sigprocmask,
           SYS_rt_sigtimedwait, SYS_rt_sigqueueinfo, SYS_pidfd_send_signal, SYS_setitimer,
           SYS_timer_create, SYS_sched_getaffinity, SYS_sched_setaffinity, SYS_sched_setscheduler,
           SYS_get_robust_list, SYS_accept, SYS_accept4, SYS_getsockname, SYS_getpeername,
           SYS_shmctl, SYS_msgctl});
  give(4, {SYS_linkat, SYS_renameat, SYS_renameat2, SYS_splice, SYS_copy_file_range, SYS_execveat,
           SYS_clone, SYS_wait4, SYS_prlimit64, SYS_clock_nanosleep, SYS_timer_settime,
           SYS_timerfd_settime, SYS_epoll_ctl, SYS_ppoll, SYS_socketpair, SYS_setsockopt,
           SYS_rt_tgsigqueueinfo, SYS_semctl, SYS_semtimedop});
  give(5, {SYS_statx, SYS_select, SYS_epoll_pwait, SYS_epoll_pwait2, SYS_waitid, SYS_getsockopt,
           SYS_sendto, SYS_prctl});
  // clang-format on
  return counts;
}();

}  // namespace

size_t arguments_up_to_last_pointer(long number) {
  return static_cast<size_t>(number) < kCounts.size() ? kCounts[number] : kAll;
}

}  // namespace ahead::run
