#include "run/runtime/syscalls/groups.h"

#include "run/runtime/kernel/job_control.h"
#include "run/runtime/kernel/relay.h"
#include "run/runtime/syscalls/pass.h"
#include "run/runtime/syscalls/process_ids.h"
#include "run/runtime/syscalls/sessions.h"
#include "run/runtime/vfs/other_processes.h"

namespace ahead::run {
namespace {

long change_group(pid_t group) {
  {
    const JobLock lock;
    Process& me = process();
    const pid_t before = me.group;
    AHEAD_PASS(job().processes.move_to_group(me, group));
    if (std::exchange(me.assigned_group, 0)) job().journal.progress.notify();
    if (me.group == before) return 0;
    // A checkpoint stays behind in the old group, and so undoes this. Others must know of that.
    Remark& step = job().journal.append<Remark>(&actor());
    actor().note_effect(step);
    me.regrouping.affect(step);
    me.former_group = before;
  }
  note_job_control();
  return 0;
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

// A shell with job control and its child both make the call, and the second changes nothing.
// kUseMount if this one would.
long answer_if_in_group(pid_t pid, pid_t group) REQUIRES_JOB_LOCK {
  Process* child = job().processes.find(pid);
  if (!child || child->parent != &process() || child->state == Process::State::reaped ||
      child->group != group || child->session != process().session)
    return kUseMount;
  return child->regrouping.observe(actor()) ? 0 : need_checkpoint();
}

// The child may have found its program on a guess, so a refusal depends on all that it has done.
long refuse_after_execve(pid_t pid) REQUIRES_JOB_LOCK {
  Process* child = job().processes.find(pid);
  if (!child || child->parent != &process() || child->state == Process::State::reaped ||
      child->session != process().session || child->runs.is_inherited)
    return 0;
  if (child->state == Process::State::running) return depend_on_steps_of(*child) ?: -EACCES;
  return child->life.observe(actor()) ? -EACCES : need_checkpoint();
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
  if (group < 0) return -EINVAL;
  if (own && (group == 0 || group == process().pid)) {
    AHEAD_PASS(await_verdict() ?: change_group(process().pid));
    have_relay_stand_for_group();
    return 0;
  }
  if (own) return wait_unless_newborn("changing the process group") ?: change_group(group);
  AHEAD_PASS(await_verdict());
  AHEAD_PASS(with_job_lock([&]() REQUIRES_JOB_LOCK { return refuse_after_execve(pid); }));
  if (!dies_if_undone(pid)) {
    const long answer =
        with_job_lock([&]() REQUIRES_JOB_LOCK { return answer_if_in_group(pid, group ?: pid); });
    if (answer != kUseMount) return answer;
    AHEAD_PASS(wait_until_committed("changing the process group"));
  }
  AHEAD_PASS(ask_supervisor({.kind = Note::Kind::set_group, .child = pid, .group = group ?: pid},
                            "changing the process group"));
  return with_job_lock([&]() REQUIRES_JOB_LOCK -> long {
    const Process* child = job().processes.find(pid);
    const bool is_moving = child && child->assigned_group && child->assigned_group != child->group;
    const bool can_move = is_moving && child->real_pid && !child->is_stopped && !child->is_outside;
    return can_move ? need_progress("changing the process group") : 0;
  });
}

long sys_getpgid(pid_t pid) {
  return with_job_lock([&]() REQUIRES_JOB_LOCK -> long {
    Process* named = pid == 0 || find_thread(pid) ? &process() : job().processes.find(pid);
    if (named && named != &process() &&
        !(named->life.observe(actor()) && named->regrouping.observe(actor())))
      return need_checkpoint();
    if (named && !named->real_pid)
      return named->state == Process::State::reaped ? -ESRCH : named->group;
    const long group = sys(SYS_getpgid, named ? named->real_pid : pid);
    return group < 0 ? group : job().processes.groups.known(static_cast<pid_t>(group));
  });
}

}  // namespace ahead::run
