#include "run/runtime/syscalls/groups.h"

#include "run/runtime/kernel/job_control.h"
#include "run/runtime/syscalls/pass.h"
#include "run/runtime/syscalls/process_ids.h"
#include "run/runtime/syscalls/sessions.h"

namespace ahead::run {
namespace {

long change_group(const SyscallArgs& call) {
  const long result = call_now(call);
  AHEAD_PASS(result);
  note_job_control();
  const JobLock lock;
  process().assigned_group = 0;
  job().processes.note_group(process());
  return result > 0 ? process().pid : 0;
}

// Whether any rollback that takes back what we do to this child now also takes back its birth, as
// when a shell puts the commands of a pipeline in one group.
bool dies_if_undone(pid_t pid) {
  const JobLock lock;
  const Process* child = job().processes.find(pid);
  if (!child || child->parent != &actor() || actor().horizon > child->horizon_at_birth)
    return false;
  actor().expire_checkpoint();
  return true;
}

}  // namespace

pid_t real_group(pid_t group) {
  const JobLock lock;
  return job().processes.groups.real(group);
}

pid_t known_group(pid_t real) {
  const JobLock lock;
  return job().processes.groups.known(real);
}

long sys_setpgid(pid_t pid, pid_t group) {
  const bool own = pid == 0 || pid == process().pid;
  // A new group concerns nobody else yet, and a checkpoint stays behind in the old one.
  if (own && (group == 0 || group == process().pid)) {
    AHEAD_PASS(await_verdict());
    return process().group == process().pid && !program().leads_session
               ? 0
               : change_group(syscall_args(SYS_setpgid, 0, 0));
  }
  if (own)
    return wait_unless_newborn("changing the process group")
               ?: change_group(syscall_args(SYS_setpgid, 0, real_group(group)));
  AHEAD_PASS(await_verdict());
  if (!dies_if_undone(pid)) AHEAD_PASS(wait_until_committed("changing the process group"));
  AHEAD_PASS(ask_supervisor(
      {.kind = Note::Kind::set_group, .child = pid, .group = group == pid ? 0 : real_group(group)},
      "changing the process group"));
  return with_job_lock([&]() REQUIRES_JOB_LOCK -> long {
    const Process* child = job().processes.find(pid);
    const bool is_moving = child && child->assigned_group && child->assigned_group != child->group;
    const bool can_move = is_moving && child->real_pid && !child->is_stopped && !child->is_outside;
    return can_move ? need_progress("changing the process group") : 0;
  });
}

long sys_getpgid(pid_t pid) {
  long real = pid;
  AHEAD_PASS(translate_pid(real));
  const long group = sys(SYS_getpgid, real);
  return group < 0 ? group : known_group(static_cast<pid_t>(group));
}

}  // namespace ahead::run
