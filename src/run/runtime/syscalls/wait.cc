#include <sys/wait.h>

#include "run/runtime/checkpoint/checkpoint.h"
#include "run/runtime/checkpoint/usage.h"
#include "run/runtime/kernel/pointers.h"
#include "run/runtime/kernel/signals.h"
#include "run/runtime/syscalls/pidfds.h"
#include "run/runtime/syscalls/processes.h"

namespace ahead::run {
namespace {

struct Wanted {
  pid_t pid = 0;  // 0 for any
  pid_t group = 0;
  int options = 0;

  bool names(const Process& child) const {
    return (!pid || child.pid == pid) && (!group || child.group == group);
  }
  bool reports(const Process& child) const {
    if (!names(child)) return false;
    if (child.state == Process::State::exited) return options & WEXITED;
    return child.job_status && options & (WIFCONTINUED(child.job_status) ? WCONTINUED : WSTOPPED);
  }
};

struct Report {
  pid_t pid = 0;
  int status = 0;
  rusage usage{};
};

Process* first_in(const List<Process>& children, auto matches) {
  for (Process& child : children) {
    if (matches(child)) return &child;
  }
  return nullptr;
}

// Sets `any` if there is a child that could be reported one day.
Process* find_report(const Wanted& wanted, bool& any) REQUIRES_JOB_LOCK {
  Process& me = process();
  const auto reports = [&](const Process& child) { return wanted.reports(child); };
  const auto names = [&](const Process& child) { return wanted.names(child); };
  if (wanted.pid) {
    Process* child = job().processes.find(wanted.pid);
    any = child && child->parent == &me && child->state != Process::State::reaped;
    return any && reports(*child) ? child : nullptr;
  }
  any = first_in(me.children, names) || first_in(me.zombies, names);
  Process* zombie = first_in(me.zombies, reports);
  return zombie || me.unreported_children == 0 ? zombie : first_in(me.children, reports);
}

long wait_for(const Wanted& wanted, Report& report) {
  bool reaped = false;
  const Position began = process().adopts_orphans ? job().journal.published() : 0;
  if (!(wanted.options & WNOHANG)) checkpoint_while_idle();
  AHEAD_PASS(with_job_lock([&]() REQUIRES_JOB_LOCK -> long {
    Process& me = process();
    bool any;
    Process* child = find_report(wanted, any);
    // An orphan may be on its way.
    if (!any && job().journal.released < std::min(began, job().processes.last_orphaning))
      return need_progress("adopting orphans");
    if (!child && any) return wanted.options & WNOHANG ? 0 : need_event(me.child_events);
    if (!child)
      return !me.reaps_automatically || me.child_exits.observe(actor()) ? -ECHILD
                                                                        : need_checkpoint();
    const bool keeps = wanted.options & WNOWAIT;
    if (child->state == Process::State::running) {
      // Taking the news of a stop is not undone, so it waits as input from outside does.
      if (actor().speculative()) return need_progress("a stopped child");
      actor().expire_checkpoint();
      report = {child->pid, child->job_status};
      if (!keeps) {
        child->job_status = 0;
        me.unreported_children--;
      }
      return 0;
    }
    if (!child->life.observe(actor())) return need_checkpoint();
    report = {child->pid, child->status, child->usage};
    add_usage(report.usage, child->children_usage);
    reaped = !keeps;
    if (reaped) job().processes.reap(actor(), *child);
    return 0;
  }));
  AHEAD_PASS(await_verdict());
  if (report.pid && process().owed_child_signal && program().caught & bit_of(SIGCHLD))
    await_child_signal(program().real_pid);
  if (reaped) {
    add_usage(program().children, report.usage);
    process().children_usage = program().children;
  }
  return 0;
}

}  // namespace

long sys_wait4(pid_t pid, int* status, int options, rusage* usage) {
  const pid_t group = pid == 0 ? process().group : pid < -1 ? -pid : 0;
  Report report;
  AHEAD_PASS(wait_for({std::max(pid, 0), group, options | WEXITED}, report));
  if (!report.pid) return 0;
  return give_if_wanted(status, report.status) ?: give_if_wanted(usage, report.usage) ?: report.pid;
}

long sys_waitid(int type, pid_t id, siginfo_t* info, int options, rusage* usage) {
  if (type == P_PIDFD) {
    const long pid = pid_of_pidfd(id);
    AHEAD_PASS(pid == -ESRCH ? -ECHILD : pid);
    const bool only_looks = descriptor(id).flags() & O_NONBLOCK && !(options & WNOHANG);
    siginfo_t got{};
    AHEAD_PASS(sys_waitid(P_PID, static_cast<pid_t>(pid), &got,
                          options | (only_looks ? WNOHANG : 0), usage));
    return only_looks && got.si_pid == 0 ? -EAGAIN : give_if_wanted(info, got);
  }
  if (type != P_ALL && type != P_PID && type != P_PGID) return -EINVAL;
  if (!(options & (WEXITED | WSTOPPED | WCONTINUED))) return -EINVAL;
  Report report;
  AHEAD_PASS(wait_for({type == P_PID ? id : 0,
                       type != P_PGID ? 0
                       : id           ? id
                                      : process().group,
                       options},
                      report));
  AHEAD_PASS(give_if_wanted(usage, report.usage));
  return give_if_wanted(info, report.pid ? describe_child(report.pid, report.status) : siginfo_t{});
}

}  // namespace ahead::run
