#include "run/runtime/checkpoint/checkpoint.h"

#include <poll.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/signalfd.h>

#include <bit>

#include "run/policy/checkpoints.h"
#include "run/runtime/checkpoint/child_checkpoint.h"
#include "run/runtime/checkpoint/locked_pages.h"
#include "run/runtime/checkpoint/terminal_owner.h"
#include "run/runtime/checkpoint/timers.h"
#include "run/runtime/checkpoint/usage.h"
#include "run/runtime/kernel/huge_code.h"
#include "run/runtime/kernel/relay.h"
#include "run/runtime/kernel/shared_signals.h"
#include "run/runtime/kernel/signal_log.h"
#include "run/runtime/kernel/signals.h"
#include "run/runtime/kernel/spare_descriptors.h"
#include "run/runtime/kernel/stall.h"
#include "run/runtime/kernel/upcalls.h"
#include "run/runtime/kernel/waiting.h"
#include "run/runtime/mm/access.h"

namespace ahead::run {
namespace {

// The kernel hangs up a terminal when the leader of its session dies.
bool controls_a_terminal() {
  return program().leads_session && !process().has_session_keeper &&
         OwnedFd(open_own("/dev/tty", O_RDONLY | O_NONBLOCK)).get() >= 0;
}

CloneObstacle find_obstacle() {
  using enum CloneObstacle;
  const Program& mine = program();
  if (mine.unclonable != none) return mine.unclonable;
  if (mine.kept_by_kernel() != none) return mine.kept_by_kernel();
  if (holds_local_locks()) return lock_in_kernel;
  if (mine.borrows_memory) return vfork_child;
  if (mine.calls_outside > 0) return thread_in_outside_call;
  if (thread().cautious) return contended_call;
  if (controls_a_terminal()) return controlling_terminal;
  if (job().processes.are_pids_scarce()) return scarce_pids;
  if (!job().processes.relays.has_room_for(process())) return many_rollbacks;
  if (timer_signals_could_pile_up()) return timer;
  if (mapping_summary().has_real_share_files) return mapped_share_file;
  return mapping_summary().shows_stores && is_pinned() ? pinned_memory : none;
}

bool can_be_cloned() { return find_obstacle() == CloneObstacle::none; }

// What a clone does not inherit: timers, processor time, and what is kept in the job's memory.
class Uninherited {
 public:
  // Before the process's own pending signals are put back. One from outside that the clone has by
  // now would swallow its like, and must not pass for the process's own: a rollback that cannot use
  // ptrace would drop it. The supervisor sends a sibling's under this lock, and goes by `raised`.
  void restore_raised() const {
    constexpr uint64_t kMerging = (bit_of(kFirstRealTimeSignal) - 1) & ~kTimerSignals;
    job().lock.acquire(program().real_pid);  // as in PendingSignals::save()
    uint64_t pending = 0;
    sys(SYS_rt_sigpending, &pending, sizeof pending);
    process().raised = raised_ & ~(pending & kMerging);
    unlock_job();
  }

  void restore() {
    timers_.restore();
    plan_redelivery();
    program().used_before = process().past_usage.resources = used_;
    trap_processor_clocks();
    process().reaps_automatically = reaps_automatically_;
    publish_actions();
    own_terminal_if_no_relay();
  }

  bool is_current() const { return !timers_.may_have_rung(); }

 private:
  SavedTimers timers_;
  const rusage used_ = own_usage();
  const uint64_t raised_ = process().raised;
  const bool reaps_automatically_ = process().reaps_automatically;
};

// The threads that a clone makes anew start with the priority of the one that was cloned. So a
// thread that has a lower one than another waits instead. The others must be frozen.
bool could_revive_threads() {
  if (!program().is_threaded()) return true;
  ThreadSettings own;
  own.save();
  for (const Thread& other : program().threads) {
    if (&other != &thread() && !other.frozen.settings.are_within_reach_of(own)) return false;
  }
  return true;
}

void keep_thread_ids() {
  if (!program().is_threaded()) return;
  const JobLock lock;
  for (const Thread& one : program().threads) job().processes.keep_thread_id(process(), one.tid);
}

bool clone_into(Checkpoint& checkpoint) {
  AHEAD_CHECK(checkpoint.pid == 0 && checkpoint.process == &actor());
  block_signals();
  Uninherited state;
  // Freezing looks at the pending signals, and may find one that forbids a clone.
  const bool is_frozen = freeze_other_threads();
  if (is_frozen) forget_socket_without_owner();
  const bool may_clone = is_frozen && program().kept_by_kernel() == CloneObstacle::none &&
                         could_revive_threads() && state.is_current();
  forget_unlocked_pages();
  const long pid = may_clone ? clone_for(checkpoint.pid) : -EAGAIN;
  if (pid == 0) {
    const pid_t before = program().real_pid;
    lock_pages_again();
    park();
    state.restore_raised();
    forget_grants();
    resume_shared_signals(before);
    revive_threads();
    keep_thread_ids();
    state.restore();
    thaw_other_threads();
    start_redelivery();
  } else {
    if (pid > 0 && thread().frozen.signals.has_new_real_time_signal()) {
      const JobLock lock;  // the clone may have no copy of it: see stop_cloning_if_sent_by_kill()
      actor().expire_checkpoint();
    }
    thaw_other_threads();
  }
  return pid >= 0;
}

// Signals to the clone's group stay pending, for the day that it is resumed. It must not take one
// even to look at it: a SIGTSTP that it put back would discard a SIGCONT that had come in between.
// A signalfd tells of a key's signal and leaves it in the kernel.
void await_resumption() {
  const uint64_t wake = bit_of(kWakeSignal);
  uint64_t watched = wake | kKeySignals;
  const OwnedFd signals(
      open_own([&] { return sys(SYS_signalfd4, -1, &watched, sizeof watched, SFD_CLOEXEC); }));
  const timespec at_once{};
  for (;;) {
    pollfd source{.fd = static_cast<int>(signals.get()), .events = POLLIN};
    const bool is_watching = source.fd >= 0 && sys(SYS_poll, &source, 1, -1) > 0;
    if (sys(SYS_rt_sigtimedwait, &wake, 0, is_watching ? &at_once : nullptr, sizeof wake) > 0 &&
        process().real_pid == sys(SYS_getpid))
      return;
    uint64_t pending = 0;
    sys(SYS_rt_sigpending, &pending, sizeof pending);
    const uint64_t keys = pending & watched & kKeySignals;
    if (!keys) continue;
    watched &= ~keys;
    sys(SYS_signalfd4, source.fd, &watched, sizeof watched, 0);
    for (uint64_t left = keys; left; left &= left - 1) report_key(std::countr_zero(left) + 1);
  }
}

uint64_t count_guesses() {
  uint64_t count = 0;
  for (const Thread& one : program().threads) count += one.guesses;
  for (const Thread& one : program().ended_threads) count += one.guesses;
  return count;
}

uint64_t page_tables_of(const Footprint& memory) {
  return std::max(memory.page_tables, page_table_bytes(memory.bytes));
}

bool fits_under_cap(const Footprint& memory) {
  const uint64_t cap = job().settings.max_undo;
  return is_metered(memory.bytes, cap) ? page_tables_of(memory) <= cap / 4
                                       : memory.whole_cost() <= cap / 2;
}

Time copying_time(const Footprint& memory) {
  return program().fork_history.copying_time(memory.bytes, memory.faults, memory.system_time);
}

// Whether the process's size allows a clone, and one is better than a wait.
bool is_worth_cloning(const Footprint& memory) {
  constexpr Time kLull = 2 * kSecond;
  const uint64_t cap = job().settings.max_undo;
  if (!fits_under_cap(memory)) return false;
  if (!is_metered(memory.bytes, cap)) return true;
  ForkHistory& history = program().fork_history;
  const Time now = read_clock();
  const uint64_t guesses = count_guesses();
  if (now - std::exchange(history.last_asked, now) > kLull + job().round_trip ||
      guesses < history.guesses)
    history.guesses = guesses, history.waits = 0, history.fruitless_forks = 0;
  return history.fork_pays(memory.bytes, copying_time(memory), guesses, job().round_trip);
}

bool had_better_await_supervisor(const Footprint& memory) {
  if (!has_policy(Policy::await_supervisor)) return false;
  const uint64_t weight = checkpoint_weight(memory.bytes, program().is_threaded());
  if (weight <= kCheapCheckpointBytes) return false;
  const JobLock lock;
  const Journal& journal = job().journal;
  const Position last_sent = std::max<Position>(journal.last_guess, journal.last_change);
  return last_sent <= journal.confirmed &&
         program().forks_without_servers.have_cost_enough(last_sent, weight, job().round_trip);
}

Checkpoint* reserve_metered_clone(const Footprint& memory) REQUIRES_JOB_LOCK {
  Checkpoint* added = reserve_checkpoint(actor(), page_tables_of(memory) + kProcessCost);
  if (!added) return nullptr;
  const rusage& before = program().used_before;
  added->metered_bytes = memory.bytes;
  added->real_faults = memory.faults - before.ru_minflt - before.ru_majflt;
  if (Checkpoint* last = added->earlier; last && last->metered_bytes)
    last->meter(added->real_faults, memory.bytes);
  job().dearest_checkpoint = std::max(job().dearest_checkpoint, memory.bytes);
  job().has_metered_checkpoints = job().wakeups.supervisor = true;
  ForkHistory& history = program().fork_history;
  const Time copying = copying_time(memory);
  job().statistics.copy_time += copying;
  job().dearest_fork = std::max(job().dearest_fork, history.next_cost(memory.bytes, copying));
  history.note_fork(memory.faults, memory.system_time, count_guesses());
  return added;
}

// A clone shares with the next one every page that was neither written nor freed in between.
Checkpoint* reserve_clone(const Footprint& memory) REQUIRES_JOB_LOCK {
  if (is_metered(memory.bytes, job().settings.max_undo)) return reserve_metered_clone(memory);
  const uint64_t cost = memory.whole_cost();
  Checkpoint* added = reserve_checkpoint(actor(), cost);
  if (!added) return nullptr;
  added->faults = memory.faults;
  if (Checkpoint* last = added->earlier; last && last->faults) {
    const uint64_t copied = (memory.faults - last->faults) * kPage;
    const uint64_t freed = last->cost - std::min(last->cost, cost);
    const uint64_t page_tables = std::max(last->cost / 256, memory.sparse_page_tables());
    last->set_cost(std::min(last->cost, copied + freed + page_tables + 2 * kProcessCost));
  }
  return added;
}

bool has_most_checkpoints() REQUIRES_JOB_LOCK {
  return !job().may_keep_checkpoints(job().checkpoint_count + job().processes.relays.later_count() +
                                     1);
}

bool complete(Checkpoint& checkpoint) {
  const Time start = checkpoint.metered_bytes ? read_clock(CLOCK_THREAD_CPUTIME_ID) : 0;
  const Time began = read_clock();
  const pid_t before = program().real_pid;
  if (clone_into(checkpoint)) {
    if (program().real_pid != before) return true;
    job().statistics.fork_time += read_clock() - began;
    if (start) program().fork_history.fork_time = read_clock(CLOCK_THREAD_CPUTIME_ID) - start;
    return true;
  }
  const JobLock lock;
  actor().remove_checkpoint(checkpoint);
  return false;
}

}  // namespace

Checkpoint* reserve_checkpoint(Process& owner, uint64_t cost) {
  if (job().undo_bytes() + cost > job().settings.max_undo || has_most_checkpoints()) return nullptr;
  Checkpoint& checkpoint = owner.add_checkpoint(Checkpoint::Form::clone, cost);
  checkpoint.holds_outside = touches_outside();
  checkpoint.of_threads = program().is_threaded();
  if (checkpoint.of_threads)
    job().dearest_checkpoint = std::max(job().dearest_checkpoint, checkpoint_weight(cost, true));
  job().statistics.checkpoints++;
  return &checkpoint;
}

long clone_for(pid_t& pid) {
  AHEAD_CHECK(!thread().catches_faults);
  use_huge_code();
  return sys(SYS_clone, CLONE_PARENT | CLONE_PARENT_SETTID | SIGCHLD, 0, &pid);
}

void report_key(int signal) {
  const auto me = static_cast<pid_t>(sys(SYS_getpid));
  deliver_note({.kind = Note::Kind::key, .child = me, .signal = signal});
}

void park() {
  end_with_supervisor();
  char name[sizeof Process::name];
  sys(SYS_prctl, PR_GET_NAME, name);
  sys(SYS_prctl, PR_SET_NAME, kParkedName);
  await_resumption();
  program().real_pid = process().real_pid;
  sys(SYS_prctl, PR_SET_NAME, name);
  // A zygote's clone has yet to start its program.
  if (std::string_view(name) != kParkedName) process().named_pid = program().real_pid;
}

long take_checkpoint() {
  AHEAD_PASS(await_verdict());
  if (await_checkpoint_from_parent()) return 0;
  if (yield_to_outside_calls()) return kRestart;
  stop_lock_free_stats();
  const bool is_closed = close_for_checkpoint();
  auto& without = thread().stall.without_checkpoint = {find_obstacle()};
  if (without.obstacle == CloneObstacle::none && !is_closed)
    without.obstacle = CloneObstacle::pinned_memory;
  for (const Mapping& mapping : all_mappings()) {
    if (mapping.is_on_mount()) without.mapped = mapping.ino;
  }
  if (without.obstacle == CloneObstacle::none) {
    const Footprint memory = footprint();
    without = {fits_under_cap(memory) ? CloneObstacle::fork_is_dearer : CloneObstacle::over_the_cap,
               memory.bytes};
    Checkpoint* checkpoint = nullptr;
    if (!had_better_await_supervisor(memory) && is_worth_cloning(memory)) {
      AHEAD_PASS(with_job_lock([&]() REQUIRES_JOB_LOCK {
        checkpoint = reserve_clone(memory);
        if (checkpoint) return 0L;
        return need_progress(has_most_checkpoints() ? "the limit on processes"
                                                    : "the cap on unconfirmed state");
      }));
      const pid_t before = program().real_pid;
      without.obstacle = CloneObstacle::fork_failed;
      // What the call had found out so far, such as that a fact was not contended, may be why we
      // are back.
      if (complete(*checkpoint)) return program().real_pid == before ? 0 : kRestart;
    }
  }
  program().fork_history.waits++;
  const JobLock lock;
  actor().add_checkpoint(Checkpoint::Form::call, 0);
  begin_guessing_unprotected();
  return 0;
}

void keep_to_the_cap() {
  const auto is_over = [] {
    const JobLock lock;
    return job().undo_bytes() > job().settings.max_undo && process().has_metered_checkpoint();
  };
  if (!job().has_metered_checkpoints || !is_over()) return;
  freeze_other_threads();
  retry_on_restart([] { return wait_until_committed("the cap on unconfirmed state"); });
  thaw_other_threads();
}

bool checkpoint_is_cheap() {
  return can_be_cloned() && is_cheap_to_checkpoint(footprint().bytes, program().is_threaded());
}

bool checkpoint_beats_waiting() { return can_be_cloned() && is_worth_cloning(footprint()); }

void checkpoint_while_idle() {
  program().forked_lately = false;
  if (!actor().speculative() || program().is_threaded() || thread().waits_at_end) return;
  if (const JobLock lock;
      actor().may_guess() || process().children.empty() ||
      !checkpoints_while_idle(job().settings.policies,
                              {.can_hear_from_child = actor().may_hear_from() != nullptr,
                               .has_spare_cores = job().has_spare_cores,
                               .spawns = program().spawns}))
    return;
  checkpoint_in_advance(false);
}

void checkpoint_before_growing(uint64_t bytes) {
  if (actor().first_effect == 0 || thread().waits_at_end) return;
  const auto measure = [] { return footprint().bytes; };
  if (!checkpoints_before_growing(job().settings.policies, bytes, measure) || !can_be_cloned())
    return;
  {
    const JobLock lock;
    actor().expire_checkpoint();
  }
  checkpoint_in_advance(false);
}

void outlast_all_checkpoints(const char* reason) {
  {
    const JobLock lock;
    for (Checkpoint& checkpoint : job().checkpoints) {
      checkpoint.holds_outside = true;
      checkpoint.process->expire_checkpoint();
    }
    Remark& remark = job().journal.append<Remark>(&actor());
    remark.awaits_clones = true;
    actor().horizon = remark.at;
  }
  retry_on_restart([&] { return wait_until_committed(reason); });
}

void leave_session_keeper() {
  Process& me = process();
  me.has_session_keeper = true;  // without which it could not be cloned
  Checkpoint* clone = nullptr;
  if (!program().is_threaded() && can_be_cloned() && close_for_checkpoint()) {
    const Footprint memory = footprint();
    const JobLock lock;
    if (is_worth_cloning(memory)) clone = reserve_clone(memory);
  }
  const pid_t leader = program().real_pid;
  const bool is_cloned = clone && complete(*clone);
  if (program().real_pid != leader) return;
  LastSettings settings;
  settings.read_from(0);
  {
    const JobLock lock;
    me.has_session_keeper = is_cloned && me.checkpoint == clone && clone->pid > 0;
    if (!me.has_session_keeper) return;
    job().processes.relays.add(me, leader, settings);
    const pid_t successor = clone->pid;
    me.remove_checkpoint(*clone);
    job().processes.set_real_pid(me, successor);
    me.reminded = false;
    if (me.needs_attention) call_attention(me);
    job().wakeups.wake_thread({successor, successor});
  }
  relay_entry(RelayStart::exited, program().supervisor);
}

void checkpoint_in_advance(bool before_loading) {
  if (!can_be_cloned() || !close_for_checkpoint()) return;
  const Footprint memory = before_loading ? Footprint{kProcessCost} : footprint();
  if (had_better_await_supervisor(memory) || !is_worth_cloning(memory)) return;
  Checkpoint* checkpoint;
  stop_lock_free_stats();
  {
    const JobLock lock;
    checkpoint = actor().may_guess() ? nullptr : reserve_clone(memory);
  }
  if (checkpoint) complete(*checkpoint);
}

}  // namespace ahead::run
