#include "run/runtime/syscalls/process_ids.h"

#include <linux/capability.h>
#include <sys/socket.h>

#include "run/runtime/checkpoint/terminal_owner.h"
#include "run/runtime/checkpoint/usage.h"
#include "run/runtime/kernel/pointers.h"
#include "run/runtime/syscalls/groups.h"
#include "run/runtime/syscalls/options.h"
#include "run/runtime/syscalls/own_sockets.h"
#include "run/runtime/syscalls/pass.h"
#include "run/runtime/syscalls/processes.h"
#include "run/runtime/vfs/local.h"
#include "run/runtime/vfs/streams.h"

namespace ahead::run {
namespace {

long translate(pid_t& id) {
  long wide = id;
  AHEAD_PASS(translate_pid(wide));
  id = static_cast<pid_t>(wide);
  return 0;
}

}  // namespace

long translate_pid(long& id) {
  const auto pid = static_cast<pid_t>(id);
  if (pid <= 0) return 0;
  if (const Thread* ours = find_thread(pid)) {
    id = ours->real_tid;
    return 0;
  }
  return with_job_lock([&]() REQUIRES_JOB_LOCK -> long {
    Process* named = job().processes.find(pid);
    if (!named) return 0;
    if (!named->life.observe(actor())) return need_checkpoint();
    id = named->real_pid;
    return id ? 0 : -ESRCH;
  });
}

pid_t known_pid(pid_t real) {
  for (const Thread& ours : program().threads) {
    if (ours.real_tid == real) return ours.tid;
  }
  const JobLock lock;
  return job().processes.known_pid(real);
}

long sys_priority(const SyscallArgs& call) {
  constexpr int kIoPriorityOfProcess = 1;  // <linux/ioprio.h> does not compile as C++
  const bool of_io = call.number == SYS_ioprio_get || call.number == SYS_ioprio_set;
  const bool sets = call.number == SYS_setpriority || call.number == SYS_ioprio_set;
  const int kind = static_cast<int>(call.arguments[0]) - (of_io ? kIoPriorityOfProcess : 0);
  const auto who = static_cast<pid_t>(call.arguments[1]);
  SyscallArgs real = call;
  if (kind == PRIO_PGRP) real.arguments[1] = real_group(who);
  const std::string_view roles = kind == PRIO_PROCESS ? "-i" : "";
  const bool is_own = kind == PRIO_PROCESS && (who == 0 || find_thread(who));
  if (call.number == SYS_ioprio_set) program().note_untracked_state();
  if (is_own && call.number == SYS_setpriority) note_own_setting(call);
  if (!sets) AHEAD_PASS(order_look_for_news());  // an outsider may have changed it
  return sets && !is_own ? pass(real, roles, "changing another process")
                         : pass_at_once(real, roles);
}

// The kernel writes into the header if it does not know the version there.
long sys_capget(const SyscallArgs& call) {
  auto* given = reinterpret_cast<__user_cap_header_struct*>(call.arguments[0]);
  if (!readable(given)) return -EFAULT;
  __user_cap_header_struct header = *given;
  AHEAD_PASS(translate(header.pid));
  const long result = sys(SYS_capget, &header, call.arguments[1]);
  if (header.version != given->version) AHEAD_PASS(give(&given->version, header.version));
  return result;
}

long sys_capset(const SyscallArgs& call) {
  const auto* given = reinterpret_cast<const __user_cap_header_struct*>(call.arguments[0]);
  SyscallArgs real = call;
  __user_cap_header_struct own;
  if (readable(given) && given->pid == thread().tid) {
    own = {.version = given->version};
    real.arguments[0] = as_word(&own);
  }
  program().note_untracked_state();
  return pass(real, "", "changing capabilities");
}

long claim_for_real_process(const SyscallArgs& call) {
  const long result = pass(call, "", "giving up checkpoints");
  if (result >= 0)
    program().needs_real_process =
        call.number == SYS_mq_notify ? CloneObstacle::message_notice : CloneObstacle::locked_memory;
  return result;
}

long sys_clock_getres(clockid_t clock, timespec* resolution) {
  return sys(SYS_clock_getres, real_clock(clock), resolution);
}

long sys_getsid(pid_t pid) {
  const pid_t known = pid;
  const long found = translate(pid);
  if (found == -ESRCH) {
    const JobLock lock;
    const Process* zombie = job().processes.find(known);
    if (!zombie || zombie->state != Process::State::exited) return -ESRCH;
    return zombie->session ?: sys(SYS_getsid, job().settings.supervisor);
  }
  AHEAD_PASS(found);
  const long session = sys(SYS_getsid, pid);
  return session < 0 ? session : known_group(static_cast<pid_t>(session));
}

long sys_getsockopt(const SyscallArgs& call) {
  if (const long own = get_own_option(call); own != kUseMount) return own;
  const long* a = call.arguments;
  // Asking for a socket's error also clears it, which no rollback could take back.
  const bool takes_error =
      static_cast<int>(a[1]) == SOL_SOCKET && static_cast<int>(a[2]) == SO_ERROR;
  AHEAD_PASS(takes_error ? pass(call, "", "a socket") : pass_by_option(call));
  const bool names_peer =
      static_cast<int>(a[1]) == SOL_SOCKET && static_cast<int>(a[2]) == SO_PEERCRED;
  if (names_peer && *reinterpret_cast<const socklen_t*>(a[4]) >= sizeof(pid_t)) {
    pid_t& peer = reinterpret_cast<ucred*>(a[3])->pid;
    peer = known_pid(peer);
  }
  return 0;
}

long signal_owner(int fd, int command, long argument) {
  auto* extended = reinterpret_cast<f_owner_ex*>(argument);
  f_owner_ex owner{};
  if (command == F_GETOWN || command == F_GETOWN_EX) {
    const SyscallArgs call = syscall_args(SYS_fcntl, fd, F_GETOWN_EX, &owner);
    AHEAD_PASS(is_placeholder(fd) ? pass(call, "f", "fcntl") : call_now(call));
    const bool is_group = owner.type == F_OWNER_PGRP;
    if (owner.pid) owner.pid = is_group ? known_group(owner.pid) : known_pid(owner.pid);
    if (command == F_GETOWN_EX) return give(extended, owner);
    return is_group ? sys(SYS_fcntl, fd, F_GETOWN) : owner.pid;  // libc asks in the other way
  }
  if (command == F_SETSIG) {
    AHEAD_PASS(pass(syscall_args(SYS_fcntl, fd, command, argument), "f", "fcntl"));
    return own_terminal_by_real_pid(), 0;
  }
  if (command == F_SETOWN_EX && !readable(extended)) return -EFAULT;
  const auto id = static_cast<pid_t>(argument);
  if (command == F_SETOWN && id == INT32_MIN) return -EINVAL;
  owner = command == F_SETOWN_EX ? *extended
          : id < 0               ? f_owner_ex{F_OWNER_PGRP, -id}
                                 : f_owner_ex{F_OWNER_PID, id};
  if (owner.type == F_OWNER_PGRP) {
    owner.pid = real_group(owner.pid);
  } else {
    AHEAD_PASS(translate(owner.pid));
  }
  const bool is_self = owner.type != F_OWNER_PGRP && owner.pid && find_thread(known_pid(owner.pid));
  const long result = pass(syscall_args(SYS_fcntl, fd, F_SETOWN_EX, &owner), "f", "fcntl");
  AHEAD_PASS(result);
  if (fd == program().owned_terminal) program().owned_terminal.reset();
  if (is_self && !own_terminal_by_first_pid(fd, owner))
    program().needs_real_process = CloneObstacle::signal_owner;
  return result;
}

}  // namespace ahead::run
