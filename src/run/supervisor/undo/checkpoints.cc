#include "run/supervisor/undo/checkpoints.h"

#include <poll.h>

#include <bit>
#include <csignal>

#include "base/proc.h"
#include "run/policy/checkpoints.h"
#include "run/supervisor/command_news.h"
#include "run/supervisor/start/region.h"
#include "run/supervisor/stops.h"
#include "run/supervisor/threads.h"
#include "run/supervisor/undo/signal_harvest.h"

namespace ahead::run {
namespace {

struct Usage {
  uint64_t faults = 0, bytes = 0;
};

// Of a process that has ended, all has been freed.
Usage usage_of(pid_t pid) {
  const std::string folder = "/proc/" + std::to_string(living_thread_of(pid));
  const auto stat = ProcStat::read(folder);
  const auto memory = read_file(folder + "/statm");
  uint64_t resident = 0, shared = 0;
  if (!stat || !memory) return {};
  std::sscanf(memory->c_str(), "%*u %lu %lu", &resident, &shared);
  return {stat->faults, (resident - shared) * kPage};
}

// Even once the process has copied every page, a quarter of the cap will be left. A new checkpoint
// would then only have it copy them all again. Its earlier ones go with the verdicts that are due.
bool fits_whatever_it_copies(const Checkpoint& checkpoint) REQUIRES_JOB_LOCK {
  uint64_t most = job().undo_bytes() + std::max(checkpoint.metered_bytes, checkpoint.cost);
  for (const Checkpoint* one = &checkpoint; one; one = one->earlier) {
    if (one == &checkpoint || one->last_dependency <= job().journal.last_boundary())
      most -= one->cost;
  }
  return checkpoint.metered_bytes && most <= job().settings.max_undo / 4 * 3;
}

}  // namespace

// An older checkpoint shares with the next all that it still shared then, and so costs no more.
void Checkpoints::read_meters(Time now) {
  job().has_metered_checkpoints = false;
  for (Checkpoint& checkpoint : job().checkpoints) {
    if (!checkpoint.metered_bytes) continue;
    job().has_metered_checkpoints = true;
    Process& process = *checkpoint.process;
    const Checkpoint* newest = process.checkpoint;
    while (!newest->has_clone()) newest = newest->earlier;
    if (newest != &checkpoint || checkpoint.is_being_made()) continue;
    const Usage usage = usage_of(process.real_pid);
    checkpoint.meter(usage.faults, usage.bytes);
    const uint64_t used = job().undo_bytes(), cap = job().settings.max_undo;
    if (used <= cap / 2 || (used <= cap && fits_whatever_it_copies(checkpoint))) continue;
    job().journal.ask_to_close_batch(Journal::Urgency::urgent);
    if (used > cap) remind(process);
  }
  collect(now);
}

void Checkpoints::collect(Time now) {
  const bool short_of_room = job().is_short_of_room();
  const uint64_t bytes_before = job().checkpoint_bytes;
  for (Checkpoint& checkpoint : job().checkpoints) {
    Process& process = *checkpoint.process;
    const Process* maker =
        checkpoint.form == Checkpoint::Form::made_by_parent ? process.parent : &process;
    if (checkpoint.is_being_made() && maker && maker->real_pid) continue;
    if (checkpoint.noticed == 0) checkpoint.noticed = now;
    if (&checkpoint == process.checkpoint) {
      if (process.guessing) continue;
      const bool is_in_the_way = short_of_room && !fits_whatever_it_copies(checkpoint);
      if (now - checkpoint.noticed >= longest_service(is_in_the_way, process.rollback_count) ||
          process.state != Process::State::running)
        process.expire_checkpoint();
      if (process.may_guess() || process.may_hear_from()) continue;
    }
    if (checkpoint.last_dependency > job().journal.confirmed) continue;
    if (process.rollback_count > 0) process.rollback_count--;
    discard(checkpoint);
  }
  if (std::exchange(job().has_idle_zygotes, false)) end_idle_zygotes();
  if (short_of_room && job().checkpoint_bytes < bytes_before) job().journal.progress.notify();
}

void Checkpoints::end_idle_zygotes() {
  std::vector<Zygote*> idle;
  job().zygotes.for_each([&](Zygote& zygote) {
    if (zygote.users == 0) idle.push_back(&zygote);
  });
  for (Zygote* zygote : idle) {
    job().zygotes.remove(*zygote);
    job().checkpoint_bytes -= zygote->cost;
    if (zygote->pid > 0) {
      dismiss(zygote->pid);
      dying_zygotes_[zygote->pid] = zygote;
    } else {
      job().heap.destroy(*zygote, zygote->state_bytes);
    }
  }
}

void Checkpoints::discard(Checkpoint& checkpoint) {
  if (checkpoint.pid > 0) dismiss(checkpoint.pid);
  if (checkpoint.pid > 0 && checkpoint.holds_outside) lingering_.push_back(checkpoint.pid);
  Process& process = *checkpoint.process;
  process.remove_checkpoint(checkpoint);
  if (process.checkpoint || process.state == Process::State::running) return;
  for (Relay& relay : process.relays) {
    dismiss(relay.pid);
    dismissed_relays_.insert(relay.pid);
    job().processes.relays.remove(relay);
  }
}

void Checkpoints::resume(Checkpoint& checkpoint, uint64_t signals) {
  AHEAD_CHECK(checkpoint.has_clone() && checkpoint.pid != 0);
  AHEAD_CHECK(!checkpoint.process->real_pid);
  Process& process = *checkpoint.process;
  const pid_t pid = checkpoint.pid;
  process.handoff = std::exchange(checkpoint.start, nullptr);
  if (process.sent_child_signals != checkpoint.saved.sent_child_signals) {
    const pid_t sender = job().processes.known_pid(process.child_signal_sender);
    process.last_other_news = {++process.child_news_count, sender, kSentByProgram};
  }
  // The process drops it if it had taken that news by then.
  if (process.last_other_news.status == kSentByProgram) signals |= bit_of(SIGCHLD);
  process.remove_checkpoint(checkpoint);
  // Whoever killed the clone meant to kill the process.
  if (pid == Checkpoint::kDied) return job().processes.exit(process, SIGKILL);
  job().processes.set_real_pid(process, pid);
  process.awaiting_redelivery = 0;
  job().processes.note_group(process);
  publish_command();
  if (process.is_stopped) publish_stop_of(process);  // the reaper hears nothing of the clone's stop

  if (signals & bit_of(SIGSTOP)) drop_queued_stops(process);
  process.stops_again = process.is_stopped && signals & bit_of(SIGSTOP);
  if (!process.zombies.empty() || process.unreported_children > 0 || signals & bit_of(SIGCHLD))
    send_child_signal(pid);
  signals &= ~bit_of(SIGCHLD);
  for (; signals; signals &= signals - 1) ::kill(pid, std::countr_zero(signals) + 1);
  if (process.needs_attention || process.assigned_group || job().has_guessed_foreground)
    call_attention(process);
  job().wakeups.wake_thread({pid, pid});
}

void Checkpoints::dismiss(pid_t pid) {
  // The caller kills it, and kill() takes the rest for whole groups.
  AHEAD_CHECK(pid > 0);
  dismissed_.insert(pid);
  doomed_.push_back(pid);
}

std::vector<pid_t> Checkpoints::take_lingering(bool all) {
  if (all) lingering_.insert(lingering_.end(), dismissed_.begin(), dismissed_.end());
  std::erase_if(lingering_, [&](pid_t pid) { return dismissed_relays_.contains(pid); });
  return std::exchange(lingering_, {});
}

void Checkpoints::await_dismissed(pid_t pid) const {
  const auto is_stuck = [pid] {
    const JobLock lock;
    const Relay* const relay = job().processes.relays.find(pid);
    return relay && relay->is_stuck;
  };
  constexpr timespec kPause = to_span(20 * kMillisecond);
  if (is_dead(pid)) return;
  while (is_stuck()) ::nanosleep(&kPause, nullptr);
  Fd handle;
  {
    // It is not reaped while it is in this set.
    const JobLock lock;
    if (!dismissed_.contains(pid)) return;
    handle = Fd(static_cast<int>(std::max(sys(SYS_pidfd_open, pid, 0), -1L)));
  }
  if (!handle) return void(await_death(pid));
  for (pollfd end{.fd = handle.get(), .events = POLLIN};
       ::poll(&end, 1, -1) < 0 && errno == EINTR;) {
  }
}

void Checkpoints::note_death(pid_t pid, bool by_signal) {
  if (const auto dead = dying_zygotes_.extract(pid))
    job().heap.destroy(*dead.mapped(), dead.mapped()->state_bytes);
  dismissed_relays_.erase(pid);
  if (dismissed_.erase(pid) || !by_signal) return;
  job().zygotes.for_each([&](Zygote& zygote) {
    if (zygote.pid == pid) zygote.pid = Checkpoint::kDied;
  });
  for (Checkpoint& checkpoint : job().checkpoints) {
    const bool orphaned = checkpoint.zygote && checkpoint.zygote->pid == Checkpoint::kDied;
    if (checkpoint.pid == pid || (orphaned && checkpoint.pid == 0))
      checkpoint.pid = Checkpoint::kDied;
  }
}

}  // namespace ahead::run
