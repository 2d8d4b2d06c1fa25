#include "run/state/family.h"

#include <sys/wait.h>
#include <algorithm>
#include <csignal>
#include <utility>

#include "run/state/handoff.h"
#include "run/state/job.h"
#include "run/state/pipe.h"

namespace ahead::run {
namespace {

using State = Process::State;

List<Process>& list_for(Process& parent, State state) {
  if (state == State::running) return parent.children;
  return state == State::exited ? parent.zombies : parent.former_children;
}

void tell_parent(const Process& child, int status,
                 ChildNews Process::*news = &Process::last_other_news) REQUIRES_JOB_LOCK {
  Process* parent = child.parent;
  if (!parent) return;
  parent->*news = {++parent->child_news_count, child.pid, status};
  parent->child_events.notify();
  parent->owed_child_signal = true;
  if (parent->real_pid) job().wakeups.signal_child_event(parent->real_pid);
}

void clear_job_status(Process& process) {
  if (process.job_status && process.parent) process.parent->unreported_children--;
  process.job_status = 0;
}

}  // namespace

pid_t IdPairs::translate(pid_t id, pid_t Name::*from, pid_t Name::*to) const {
  for (uint32_t age = 1; age <= std::min<size_t>(count_, std::size(names_)); age++) {
    const Name& name = names_[(count_ - age) % std::size(names_)];
    if (name.*from == id) return name.*to;
  }
  return id;
}

Process* Processes::find_real(pid_t real_pid) {
  // A signal that reaches a group during a fork comes to the child with 0 for its sender. That must
  // not match a newborn whose pid the kernel has yet to write.
  if (real_pid == 0) return nullptr;
  if (Process* process = by_real_pid_.find(real_pid)) return process;
  for (const Newborn& newborn : newborns_) {
    Process& process = *newborn.process;
    if (process.real_pid != real_pid) continue;
    name(process);
    return &process;
  }
  return nullptr;
}

pid_t Processes::known_pid(pid_t real_pid) {
  if (const Process* process = find_real(real_pid)) return process->pid;
  const pid_t known = resumed_.known(real_pid);
  return find(known) ? known : real_pid;
}

Birth& Processes::record_birth(Process* actor) {
  Process& child = job().heap.make<Process>();
  Newborn& newborn = job().heap.make<Newborn>();
  newborn.process = &child;
  newborns_.push(newborn);
  count_++;
  Birth& birth = job().journal.append<Birth>(actor);
  birth.child = &child;
  child.last_record = child.born_at = birth.at;
  return birth;
}

Process& Processes::create_first() { return *record_birth(nullptr).child; }

Process& Processes::create_child(Process& parent, Process& actor) {
  AHEAD_CHECK(parent.state == State::running);
  Birth& birth = record_birth(&actor);
  job().journal.charge(birth, kProcessCost);
  actor.note_effect(birth);
  Process& child = *birth.child;
  parent.children.push(child);
  child.parent = &parent;
  child.group = parent.group;
  child.session = parent.session;
  child.is_in_own_group = parent.is_in_own_group;

  std::ranges::copy(parent.name, child.name);
  child.runs = parent.runs;
  child.runs.is_inherited = true;
  child.limits = parent.limits;
  child.horizon = child.horizon_at_birth = actor.horizon;
  child.antecedents = actor.antecedents;
  child.anchor = actor.anchor;
  child.hear_from(actor);
  child.reaps_automatically = parent.reaps_automatically;
  child.ignores_stops = parent.ignores_stops;
  child.dispositions = parent.dispositions;
  child.open_files.reset(parent.open_files.all().size());
  for (const Ino file : parent.open_files.all()) child.open_files.add(file);
  for (const Hold& hold : parent.holds) {
    const Pipe* pipe = hold.description->pipe;
    child.has_real_pipes |= pipe && pipe->nature != Pipe::Nature::ours;
    if (hold.description->role != Description::Role::process_locks)
      hold.description->add_holder(child).adopted_at = hold.adopted_at;
  }
  return child;
}

void Processes::fork_failed(Process& child) {
  Process& parent = *child.parent;
  parent.children.remove(child);
  child.parent = nullptr;
  exit(child, 0);
}

bool Processes::finish_birth(Process& child) {
  child.being_born = false;
  const bool was_made = child.pid || child.real_pid;
  name(child);
  const bool goes = !was_made || (child.real_pid && child.is_misnamed);
  if (!goes) return true;
  if (child.real_pid) sys(SYS_kill, child.real_pid, SIGKILL);
  end_vfork(child);
  fork_failed(child);
  return false;
}

void Processes::keep_thread_id(const Process& process, pid_t id) {
  ThreadId& kept = job().heap.make<ThreadId>();
  kept.process = &process;
  kept.id = id;
  thread_ids_.push(kept);
}

bool Processes::is_in_use(pid_t id) const {
  for (const ThreadId& kept : thread_ids_) {
    if (kept.id == id) return true;
  }
  return find(id);
}

// A parent that is killed in the middle of a fork cannot say how that went. But the kernel has
// written the child's pid if it has made one.
void Processes::finish_births(Process& parent) {
  for (const State state : {State::running, State::exited, State::reaped}) {
    for (Process& child : list_for(parent, state)) {
      if (child.being_born) finish_birth(child);
    }
  }
}

void Processes::drop_newborn(const Process& process) {
  for (Newborn& newborn : newborns_) {
    if (newborn.process != &process) continue;
    newborns_.remove(newborn);
    return job().heap.destroy(newborn);
  }
}

bool Processes::has_newborn_in(pid_t group) const {
  for (const Newborn& newborn : newborns_) {
    if (newborn.process->group == group) return true;
  }
  return false;
}

void Processes::name(Process& newborn) {
  if (newborn.pid) return;
  drop_newborn(newborn);
  // The kernel may have reused the pid of a process that lives on under another real one.
  pid_t pid = newborn.real_pid ? newborn.real_pid : kPidLimit;
  while (is_in_use(pid)) pid = pid < kPidLimit ? pid + kPidLimit : pid + 1;
  newborn.pid = pid;
  newborn.is_misnamed = newborn.is_forked && pid != newborn.real_pid;
  by_pid_.add(pid, newborn);
  if (newborn.real_pid) by_real_pid_.add(newborn.real_pid, newborn);
}

void Processes::set_real_pid(Process& process, pid_t real_pid) {
  name(process);
  if (process.real_pid) by_real_pid_.remove(process);
  for (ThreadId& kept : thread_ids_) {
    if (kept.process != &process) continue;
    thread_ids_.remove(kept);
    job().heap.destroy(kept);
  }
  process.real_pid = real_pid;
  if (real_pid) by_real_pid_.add(real_pid, process);
  if (real_pid) resumed_.add(process.pid, real_pid);
}

void Processes::let_batch_close(Process& child) {
  if (!std::exchange(child.holds_up_boundary, false)) return;
  if (--holding_up_boundary == 0 && boundary_waits) job().wakeups.supervisor = true;
}

void Processes::end_vfork(Process& child) {
  if (!child.spawning) return;
  AHEAD_CHECK(spawning > 0 && child.lender);
  child.spawning = false;
  spawning--;
  let_batch_close(child);
  Process& parent = *child.lender;
  parent.expire_checkpoint(child, job().journal.tail());
  child.horizon = std::max(child.horizon, parent.horizon);
  child.antecedents.learn(parent.antecedents);
  if (parent.anchor.at > child.anchor.at) child.anchor = parent.anchor;
  child.hear_from(parent);
}

void Processes::leave_lender(Process& child) {
  Process* lender = std::exchange(child.lender, nullptr);
  if (lender) lender->borrowers--;
}

void Processes::leave_job(Process& process, pid_t launcher) {
  AHEAD_CHECK(!process.is_outside && !process.speculative());
  process.is_outside = true;
  have_left = true;
  LastSettings settings;
  settings.read_from(process.real_pid);
  relays.add(process, process.real_pid, settings).is_of_plain_program = true;
  set_real_pid(process, launcher);
  outside++;
}

void Processes::enter_state(Process& process, State state) {
  if (process.parent) {
    list_for(*process.parent, process.state).remove(process);
    list_for(*process.parent, state).push(process);
  }
  process.state = state;
}

void Processes::exit(Process& process, int status) {
  AHEAD_CHECK(process.state == State::running);
  end_vfork(process);
  leave_lender(process);
  finish_births(process);
  set_real_pid(process, 0);
  job().regions.leave(process);
  if (std::exchange(process.is_outside, false)) {
    outside--;
    job().unseen_writes++;  // it may have written any file
  }
  for (const Hold& hold : process.holds) hold.description->release(process, process);
  process.antecedents.finish_writes();
  Exit& record = job().journal.append<Exit>(&process);
  process.note_effect(record);
  if (!process.children.empty() || !process.zombies.empty()) last_orphaning = record.at;
  process.life.affect(record);
  process.status = status;
  process.is_stopped = false;
  process.came_to_rest.notify();
  if (process.is_watched) wake_pollers(Pipe::kProcessBit);
  clear_job_status(process);
  Process* parent = process.parent;
  enter_state(process, parent && parent->reaps_automatically ? State::reaped : State::exited);
  process.told_of_exit = {};
  if (parent) {
    parent->child_exits.affect(record);
    const ChildNews before = parent->last_exit;
    tell_parent(process, status, &Process::last_exit);
    process.told_of_exit = {parent, before, parent->last_exit};
  }
  if (&process == job().first_process) job().journal.ask_to_close_batch(Journal::Urgency::urgent);
}

void Processes::stop_or_continue(Process& process, int status) {
  clear_job_status(process);
  process.job_status = status;
  process.is_stopped = WIFSTOPPED(status);
  have_stopped = true;
  if (!process.parent) return;
  process.parent->unreported_children++;
  if (process.parent->ignores_stops) return process.parent->child_events.notify();
  tell_parent(process, status);
}

void Processes::reap(Process& parent, Process& child) {
  AHEAD_CHECK(child.state == State::exited && child.parent);
  Reap& record = job().journal.append<Reap>(&parent);
  record.child = &child;
  parent.note_effect(record);
  child.life.supersede(record);
  child.last_record = record.at;
  child.was_waited_for = true;
  enter_state(child, State::reaped);
}

Process* Processes::adopter_above(const Process& process) {
  Process* above = process.parent;
  while (above && !above->adopts_orphans) above = above->parent;
  return above;
}

void Processes::leave_orphans(Process& process) {
  AHEAD_CHECK(process.state != State::running);
  relays.end_session_keeper(process);
  process.adopts_orphans = false;
  Process* adopter = adopter_above(process);
  const auto is_shell_of = [](const Process* parent, const Process& child) {
    return parent && parent->group != child.group && parent->session == child.session;
  };
  if (have_stopped && is_shell_of(process.parent, process)) hang_up_if_orphaned(process.group);
  for (const Process& child : process.children) {
    if (have_stopped && is_shell_of(&process, child) && !is_shell_of(adopter, child))
      hang_up_if_orphaned(child.group);
  }
  for (const State state : {State::running, State::exited}) {
    List<Process>& orphans = list_for(process, state);
    for (Process& orphan : orphans) {
      if (orphan.death_signal) orphan.send(orphan.death_signal);
      if (!adopter) continue;
      clear_job_status(orphan);
      orphans.remove(orphan);
      list_for(*adopter, state).push(orphan);
      orphan.parent = adopter;
      orphan.has_own_dependencies = true;  // it does not share its new parent's fate
      if (state == State::exited) tell_parent(orphan, orphan.status);
    }
  }
}

bool Processes::try_to_forget(Process& process) {
  AHEAD_CHECK(process.state != State::running);
  AHEAD_CHECK(process.holds.empty());
  if (process.last_record > job().journal.released || process.checkpoint || process.borrowers > 0)
    return false;
  for (const State state : {State::running, State::exited, State::reaped}) {
    List<Process>& orphans = list_for(process, state);
    for (Process& orphan : orphans) {
      orphans.remove(orphan);
      orphan.parent = nullptr;
    }
  }
  if (process.parent && (process.state != State::reaped || process.being_born)) return false;
  if (process.parent) process.parent->former_children.remove(process);
  AHEAD_CHECK(!process.guessing && !process.real_pid);
  for (Relay& relay : process.relays) {
    sys(SYS_kill, relay.pid, SIGKILL);
    relays.remove(relay);
  }
  by_pid_.remove(process);
  process.free_buffers();
  process.open_files.reset(0);

  for (QueuedSignal& queued : process.queued) job().heap.destroy(queued);
  for (SentSignal& sent : process.sent_signals) sent.destroy();
  for (SettingsOfThread& one : process.last_settings_of_threads) job().heap.destroy(one);
  discard(process.handoff);
  job().heap.destroy(process);
  count_--;
  return true;
}

void Processes::undo_birth(Process& child) {
  spawning -= child.spawning;
  let_batch_close(child);
  child.spawning = child.being_born = false;
  leave_lender(child);
  child.came_to_rest.notify();
  set_real_pid(child, 0);
  for (const Hold& hold : child.holds) hold.description->remove_holder(child);
  clear_job_status(child);
  enter_state(child, State::reaped);
}

void Processes::undo_exit(Process& process) {
  AHEAD_CHECK(process.state != State::running);
  enter_state(process, State::running);
}

void Processes::undo_reap(Process& child) {
  AHEAD_CHECK(child.state == State::reaped);
  child.was_waited_for = false;
  enter_state(child, State::exited);
}

}  // namespace ahead::run
