#include <sched.h>

#include <array>

#include "run/runtime/checkpoint/locked_pages.h"
#include "run/runtime/checkpoint/timers.h"
#include "run/runtime/checkpoint/usage.h"
#include "run/runtime/kernel/upcalls.h"
#include "run/runtime/mm/huge_heaps.h"
#include "run/runtime/syscalls/async_io.h"
#include "run/runtime/syscalls/epoll.h"
#include "run/runtime/syscalls/groups.h"
#include "run/runtime/syscalls/io.h"
#include "run/runtime/syscalls/locks.h"
#include "run/runtime/syscalls/memory.h"
#include "run/runtime/syscalls/messages.h"
#include "run/runtime/syscalls/mutexes.h"
#include "run/runtime/syscalls/named_mappings.h"
#include "run/runtime/syscalls/names.h"
#include "run/runtime/syscalls/offsets.h"
#include "run/runtime/syscalls/older.h"
#include "run/runtime/syscalls/open.h"
#include "run/runtime/syscalls/pass.h"
#include "run/runtime/syscalls/pipes.h"
#include "run/runtime/syscalls/poll.h"
#include "run/runtime/syscalls/processes.h"
#include "run/runtime/syscalls/signals.h"
#include "run/runtime/syscalls/sockets.h"
#include "run/runtime/syscalls/status.h"
#include "run/runtime/syscalls/table.h"
#include "run/runtime/syscalls/timer_settings.h"
#include "run/runtime/syscalls/transfers.h"

#include "run/runtime/syscalls/own_sockets.h"
#include "run/runtime/syscalls/pidfds.h"
#include "run/runtime/syscalls/process_ids.h"
#include "run/runtime/syscalls/semaphores.h"
#include "run/runtime/syscalls/sessions.h"
#include "run/runtime/syscalls/splice.h"

namespace ahead::run {
namespace {

template <class T>
T from_word(long word) {
  if constexpr (std::is_pointer_v<T>) {
    return reinterpret_cast<T>(word);
  } else {
    return static_cast<T>(word);
  }
}

// Calls a handler with the arguments as the types that it declares.
template <class... Parameters>
long apply(long (*handler)(Parameters...), const SyscallArgs& call) {
  return [&]<size_t... i>(std::index_sequence<i...>) {
    return handler(from_word<Parameters>(call.arguments[i])...);
  }
  (std::index_sequence_for<Parameters...>());
}
long apply(long (*handler)(const SyscallArgs&), const SyscallArgs& call) { return handler(call); }

template <auto handler>
long handle(const SyscallArgs& call) {
  return apply(handler, call);
}

using enum Rule::Treatment;

#define UNTRAPPED(name) \
  Rule { SYS_##name, #name, untrapped }
#define STORES(name) \
  Rule { SYS_##name, #name, untrapped, nullptr, "", true }
#define REFUSED(name) \
  Rule { SYS_##name, #name, refused }
#define HARMLESS(name, roles) \
  Rule { SYS_##name, #name, harmless, nullptr, roles }
#define WAITS(name, roles) \
  Rule { SYS_##name, #name, waits, nullptr, roles }
#define BY(treatment, name, handler) \
  Rule { SYS_##name, #name, treatment, handle<handler> }
#define OWN(treatment, name) BY(treatment, name, sys_##name)

// clang-format off
constexpr Rule kRules[] = {
    // Memory. The filter lets private anonymous mmap with no address through, and munmap, mprotect, msync and madvise nearly always.
    OWN(harmless, brk), OWN(undoable, munmap) | kChangesOpenFiles | kFinishesWrites, OWN(harmless, mprotect),
    OWN(harmless, mremap), Rule{SYS_mincore, "mincore", untrapped, handle<sys_mincore>, "", true},
    BY(undoable, msync, sys_msync) | kFinishesWrites, OWN(waits, mlock),
    BY(waits, mlock2, sys_mlock),
    BY(waits, mlockall, claim_for_real_process), UNTRAPPED(munlock),
    UNTRAPPED(munlockall), UNTRAPPED(membarrier), UNTRAPPED(mbind), STORES(get_mempolicy),
    UNTRAPPED(set_mempolicy), UNTRAPPED(pkey_alloc), UNTRAPPED(pkey_free), BY(harmless, pkey_mprotect, sys_mprotect),
    BY(undoable, mmap, map_and_name), OWN(harmless, madvise), BY(waits, shmat, give_up_cloning), OWN(waits, remap_file_pages),
    OWN(undoable, memfd_create), REFUSED(userfaultfd), REFUSED(mseal),

    // Reading and writing.
    OWN(undoable, read), BY(undoable, pread64, sys_read), BY(undoable, readv, sys_read),
    BY(undoable, preadv, sys_read), BY(undoable, preadv2, sys_read),
    OWN(undoable, write) | kWrites, BY(undoable, pwrite64, sys_write) | kWrites,
    BY(undoable, writev, sys_write) | kWrites,
    BY(undoable, pwritev, sys_write) | kWrites, BY(undoable, pwritev2, sys_write) | kFinishesWrites,
    OWN(undoable, lseek), OWN(undoable, getdents), OWN(undoable, getdents64), OWN(undoable, sendfile) | kWrites,
    OWN(undoable, copy_file_range), OWN(undoable, ftruncate), OWN(undoable, truncate),
    OWN(undoable, fallocate), OWN(undoable, fsync) | kFinishesWrites,
    BY(undoable, fdatasync, sys_fsync) | kFinishesWrites,
    BY(harmless, fadvise64, take_advice), BY(harmless, readahead, take_advice),
    BY(harmless, sync_file_range, take_advice) | kFinishesWrites,
    OWN(undoable, splice), OWN(undoable, tee), OWN(undoable, vmsplice),
    WAITS(syncfs, "f") | kFinishesWrites, WAITS(sync, "") | kFinishesWrites,
    WAITS(cachestat, "f"), WAITS(quotactl_fd, "f"), WAITS(finit_module, "f"),
    OWN(waits, io_setup), OWN(waits, io_submit), REFUSED(io_uring_setup),

    // Descriptors.
    OWN(undoable, open) | kChangesOpenFiles, OWN(undoable, openat) | kChangesOpenFiles,
    OWN(undoable, creat) | kChangesOpenFiles, REFUSED(openat2),
    OWN(undoable, close) | kChangesOpenFiles | kFinishesWrites,
    OWN(undoable, close_range) | kChangesOpenFiles | kFinishesWrites, OWN(undoable, dup),
    OWN(undoable, dup2) | kChangesOpenFiles | kFinishesWrites,
    OWN(undoable, dup3) | kChangesOpenFiles | kFinishesWrites, OWN(undoable, fcntl) | kFinishesWrites,
    OWN(undoable, ioctl), OWN(undoable, flock) | kFinishesWrites,
    OWN(undoable, pipe), OWN(undoable, pipe2),
    OWN(undoable, poll), OWN(undoable, ppoll), OWN(undoable, select), OWN(undoable, pselect6),
    OWN(harmless, epoll_create), OWN(harmless, epoll_create1), OWN(undoable, epoll_ctl),
    OWN(undoable, epoll_wait), OWN(undoable, epoll_pwait), OWN(undoable, epoll_pwait2),
    UNTRAPPED(eventfd), OWN(undoable, eventfd2),
    UNTRAPPED(timerfd_create), HARMLESS(timerfd_gettime, ""), WAITS(timerfd_settime, ""), UNTRAPPED(inotify_init),
    UNTRAPPED(inotify_init1), BY(waits, inotify_add_watch, sys_watch), BY(waits, fanotify_mark, sys_watch),

    // Looking at files.
    OWN(undoable, stat), OWN(undoable, lstat), OWN(undoable, fstat), OWN(undoable, newfstatat),
    OWN(undoable, statx), OWN(undoable, access), OWN(undoable, faccessat), OWN(undoable, faccessat2),
    OWN(undoable, readlink), OWN(undoable, readlinkat), OWN(undoable, getcwd), OWN(undoable, chdir) | kChangesOpenFiles,
    OWN(undoable, fchdir) | kChangesOpenFiles, OWN(undoable, statfs), BY(undoable, fstatfs, sys_statfs),
    BY(undoable, getxattr, sys_read_xattrs), BY(undoable, lgetxattr, sys_read_xattrs),
    BY(undoable, fgetxattr, sys_read_xattrs), BY(undoable, listxattr, sys_read_xattrs),
    BY(undoable, llistxattr, sys_read_xattrs), BY(undoable, flistxattr, sys_read_xattrs),
    REFUSED(getxattrat), REFUSED(listxattrat), REFUSED(file_getattr), REFUSED(name_to_handle_at),

    // Changing them.
    OWN(undoable, mkdir), OWN(undoable, mkdirat), OWN(undoable, mknod), OWN(undoable, mknodat),
    OWN(undoable, symlink), OWN(undoable, symlinkat), OWN(undoable, link), OWN(undoable, linkat),
    OWN(undoable, unlink), OWN(undoable, unlinkat), OWN(undoable, rmdir), OWN(undoable, rename),
    OWN(undoable, renameat), OWN(undoable, renameat2), OWN(undoable, chmod), OWN(undoable, fchmod),
    OWN(undoable, fchmodat), OWN(undoable, fchmodat2), OWN(undoable, chown), OWN(undoable, lchown),
    OWN(undoable, fchown), OWN(undoable, fchownat), OWN(undoable, utime), OWN(undoable, utimes),
    OWN(undoable, futimesat), OWN(undoable, utimensat), OWN(harmless, umask),
    BY(undoable, setxattr, sys_change_xattr), BY(undoable, lsetxattr, sys_change_xattr),
    BY(undoable, fsetxattr, sys_change_xattr), BY(undoable, removexattr, sys_change_xattr),
    BY(undoable, lremovexattr, sys_change_xattr), BY(undoable, fremovexattr, sys_change_xattr),
   
    REFUSED(setxattrat), REFUSED(removexattrat), REFUSED(file_setattr),

    // Sockets.
    OWN(undoable, socket), OWN(undoable, socketpair), OWN(undoable, setsockopt),
    OWN(undoable, shutdown), OWN(waits, sendmmsg),
    BY(harmless, getsockname, sys_get_address), BY(harmless, getpeername, sys_get_address), OWN(harmless, getsockopt),
    OWN(waits, listen), OWN(waits, bind), OWN(undoable, connect), OWN(undoable, sendto),
    OWN(undoable, sendmsg), BY(undoable, accept, sys_receive), BY(undoable, accept4, sys_receive),
    BY(undoable, recvfrom, sys_receive), BY(undoable, recvmsg, sys_receive) | kChangesOpenFiles,
    BY(waits, recvmmsg, sys_receive) | kChangesOpenFiles,

    // Processes and threads. clone3 keeps its flags in memory; libc falls back to clone.
    OWN(undoable, fork), OWN(undoable, vfork), OWN(undoable, clone), REFUSED(clone3),
    OWN(undoable, execve) | kFinishesWrites, OWN(undoable, execveat) | kFinishesWrites, OWN(undoable, exit),
    OWN(undoable, exit_group),
    OWN(undoable, wait4), OWN(undoable, waitid), OWN(harmless, getpid), OWN(harmless, gettid),
    OWN(undoable, getppid), OWN(harmless, getpgid), OWN(harmless, getpgrp), OWN(harmless, getsid),
    OWN(undoable, setpgid), OWN(undoable, setsid), OWN(harmless, set_tid_address),
    OWN(harmless, prctl) | kChangesOpenFiles,
    OWN(harmless, arch_prctl), OWN(harmless, getrusage), OWN(harmless, times),
    OWN(harmless, futex), UNTRAPPED(set_robust_list), UNTRAPPED(sched_yield), STORES(getcpu),
    OWN(harmless, getrlimit), OWN(harmless, setrlimit), OWN(harmless, prlimit64),
    UNTRAPPED(personality), BY(harmless, getpriority, sys_priority), BY(harmless, setpriority, sys_priority),
    BY(harmless, ioprio_get, sys_priority), BY(harmless, ioprio_set, sys_priority),
    HARMLESS(get_robust_list, "i"), HARMLESS(sched_rr_get_interval, "i"), WAITS(sched_setattr, "i"),
    WAITS(migrate_pages, "i"), WAITS(move_pages, "i"), REFUSED(kcmp), REFUSED(pidfd_getfd), REFUSED(process_madvise), REFUSED(process_mrelease),
    UNTRAPPED(sched_get_priority_max), UNTRAPPED(sched_get_priority_min),
    HARMLESS(sched_getaffinity, "i"), HARMLESS(sched_getparam, "i"), HARMLESS(sched_getscheduler, "i"),
    HARMLESS(sched_getattr, "i"), BY(harmless, sched_setaffinity, sys_set_own),
    BY(harmless, sched_setparam, sys_set_own), BY(harmless, sched_setscheduler, sys_set_own),
    WAITS(process_vm_readv, "i"), WAITS(process_vm_writev, "i"), OWN(refused, ptrace),
    REFUSED(rseq), OWN(undoable, pidfd_open), OWN(undoable, pidfd_send_signal), REFUSED(seccomp), REFUSED(unshare), REFUSED(setns),
    REFUSED(chroot), REFUSED(pivot_root), REFUSED(landlock_create_ruleset), REFUSED(futex_waitv),
    REFUSED(futex_wake), REFUSED(futex_wait), REFUSED(futex_requeue),
    OWN(undoable, semop), BY(undoable, semtimedop, sys_semop), OWN(waits, semctl), OWN(waits, msgctl), OWN(undoable, msgsnd), OWN(undoable, msgrcv),
    BY(undoable, msgget, sys_get_ipc_object), BY(undoable, semget, sys_get_ipc_object), BY(undoable, shmget, sys_get_ipc_object),
    BY(waits, mq_notify, claim_for_real_process),

    // Users, and the machine.
    OWN(waits, capset),
    UNTRAPPED(getuid), UNTRAPPED(geteuid), UNTRAPPED(getgid), UNTRAPPED(getegid), STORES(getresuid),
    STORES(getresgid), STORES(getgroups), OWN(harmless, capget), OWN(harmless, setuid),
    OWN(harmless, setreuid), OWN(harmless, setresuid), OWN(harmless, setfsuid), UNTRAPPED(setgid), UNTRAPPED(setregid),
    UNTRAPPED(setresgid), UNTRAPPED(setgroups), STORES(uname), STORES(sysinfo),
    Rule{SYS_getrandom, "getrandom", untrapped, handle<sys_getrandom>, "", true},

    // Signals and time.
    OWN(harmless, rt_sigaction), OWN(harmless, rt_sigprocmask), OWN(harmless, rt_sigpending),
    OWN(harmless, sigaltstack), HARMLESS(rt_sigreturn, "") /* see handle_trap() */, UNTRAPPED(restart_syscall),
    OWN(undoable, rt_sigsuspend), OWN(undoable, pause), OWN(undoable, rt_sigtimedwait),
    OWN(harmless, signalfd4),
    OWN(undoable, kill), OWN(waits, tgkill), OWN(waits, tkill), WAITS(rt_sigqueueinfo, "i"),
    WAITS(rt_tgsigqueueinfo, "ii"), OWN(harmless, nanosleep), OWN(harmless, clock_nanosleep),
    STORES(time), STORES(gettimeofday), OWN(harmless, clock_gettime), OWN(harmless, clock_getres),
    OWN(harmless, getitimer), OWN(harmless, alarm), OWN(harmless, setitimer),
    OWN(harmless, timer_create), OWN(harmless, timer_delete), OWN(harmless, timer_settime),
    OWN(harmless, timer_gettime), UNTRAPPED(timer_getoverrun),
};
// clang-format on

// By number: 1 plus the index in kRules.
constexpr auto kIndex = [] {
  std::array<uint16_t, kCallLimit> index{};
  for (size_t i = 0; i < std::size(kRules); i++) index[kRules[i].number] = i + 1;
  return index;
}();

}  // namespace

std::span<const Rule> all_rules() { return kRules; }

const Rule* rule_for(long number) {
  const size_t place = static_cast<size_t>(number) < kCallLimit ? kIndex[number] : 0;
  return place ? &kRules[place - 1] : nullptr;
}

}  // namespace ahead::run
