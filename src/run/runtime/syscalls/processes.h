#pragma once

#include <csignal>

#include "run/runtime/kernel/waiting.h"

namespace ahead::run {

long sys_clone(unsigned long flags, void* stack, pid_t* parent_tid, pid_t* child_tid, long tls);
long sys_exit(int status);
long sys_exit_group(int status);
long sys_set_tid_address(int* address);
long sys_getppid();

long sys_setfsuid(uid_t uid);
long sys_setresuid(uid_t real, uid_t effective, uid_t saved);
long sys_prctl(const SyscallArgs& call);
long sys_arch_prctl(const SyscallArgs& call);
long sys_ptrace();
// A call that sets something of the process that its first argument names, 0 being the caller.
long sys_set_own(const SyscallArgs& call);
// Before a call that may set one of the caller's limits, its processors or its priority.
void note_own_setting(const SyscallArgs& call);

long sys_wait4(pid_t pid, int* status, int options, rusage* usage);
long sys_waitid(int type, pid_t id, siginfo_t* info, int options, rusage* usage);

}  // namespace ahead::run
