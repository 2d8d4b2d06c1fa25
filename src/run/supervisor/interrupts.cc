#include "run/supervisor/interrupts.h"

#include <bit>
#include <cstring>

#include "run/supervisor/start/region.h"
#include "run/supervisor/undo/signal_harvest.h"

namespace ahead::run {
namespace {

// Long enough for all the processes of a pipeline to report the same key.
constexpr Time kGathering = 20 * kMillisecond;
// On a working link a killed process's guesses are answered sooner, and its last output is kept.
constexpr Time kOverdue = 400 * kMillisecond;
// A call that starts over, as for a signal, uses up one more.
constexpr int kFactsToAskFor = 4;

void add_to(Blame& blame, const Checkpoint& checkpoint, int signal) REQUIRES_JOB_LOCK {
  Process& process = *checkpoint.process;
  process.cancelled_by = signal;
  blame.wrong.push_back({.at = checkpoint.at, .process = &process});
  if (blame.causes.empty())
    blame.causes.push_back({process.name, std::string("was cancelled: ") + ::strsignal(signal)});
}

// If the signal was for a whole group, it would have found those still running that have ended on a
// guess. bash ignores a SIGINT that its child has outlived.
void cancel_ended_members(uint64_t signals, Blame& blame) REQUIRES_JOB_LOCK {
  job().processes.for_each([&](Process& process) REQUIRES_JOB_LOCK {
    if (process.state == Process::State::running || process.was_cancelled_after_end) return;
    const Checkpoint* target = process.first_in_doubt();
    if (!target) return;
    const uint64_t got = signals & (target->zygote ? target->zygote->signals_heard.load()
                                                   : pending_signals(target->pid));
    if (got) add_to(blame, *target, std::countr_zero(got) + 1);
    process.was_cancelled_after_end = got != 0;
  });
}

}  // namespace

void Interrupts::note_key(pid_t parked, int signal) {
  if (keys_.empty()) {
    pressed_at_ = job().journal.published();
    next_try_ = read_clock() + kGathering;
  }
  keys_[parked] = signal;
}

void Interrupts::advance(Time now) {
  if (keys_.empty() || now < next_try_) return;
  if (job().journal.confirmed >= pressed_at_) return keys_.clear();
  next_try_ = now + kGathering;
  if (!pipeline_.may_cancel()) return;
  {
    const JobLock lock;
    std::unordered_map<const Process*, int> interrupted;
    for (const Checkpoint& checkpoint : job().checkpoints) {
      const auto key = keys_.find(checkpoint.zygote ? checkpoint.zygote->pid : checkpoint.pid);
      if (key == keys_.end() || interrupted.contains(checkpoint.process)) continue;
      if (checkpoint.zygote || has_signal_from_key(key->first, key->second))
        interrupted[checkpoint.process] = key->second;
    }
    Blame blame;
    for (const auto& [process, signal] : interrupted) {
      const Checkpoint* target = process->first_in_doubt();
      if (target && target->at <= pressed_at_) add_to(blame, *target, signal);
    }
    pipeline_.cancel(std::move(blame));
  }
  keys_.clear();
}

void Interrupts::cancel_killed(Time now) {
  if (!pipeline_.is_waiting_since(now - kOverdue) || !pipeline_.may_cancel()) return;
  const JobLock lock;
  Blame blame;
  uint64_t signals = 0;
  for (const Checkpoint& checkpoint : job().checkpoints) {
    Process& process = *checkpoint.process;
    const uint64_t due = checkpoint.signals_due & kInterrupts & ~bit_of(SIGTSTP);
    // Once is enough: a process that has a handler there may well guess again, and then end again.
    if (!due || process.state == Process::State::running || process.was_cancelled_after_end)
      continue;
    const Checkpoint* target = process.first_in_doubt();
    if (target) add_to(blame, *target, std::countr_zero(due) + 1);
    process.was_cancelled_after_end = target != nullptr;
    if (target) signals |= due;
  }
  if (signals) cancel_ended_members(signals, blame);
  pipeline_.cancel(std::move(blame));
}

void Interrupts::make_guessers_wait() {
  if (!pipeline_.may_cancel()) return;
  const JobLock lock;
  Blame blame;
  for (const Checkpoint& checkpoint : job().checkpoints) {
    Process& process = *checkpoint.process;
    // One that guesses all the same, as a write to an open file may, is left alone.
    const Checkpoint* target = process.back_off_for == 0 ? process.first_in_doubt() : nullptr;
    if (!target) continue;
    process.back_off_for = kFactsToAskFor;
    blame.wrong.push_back({.at = target->at, .process = &process});
    blame.add_cause({process.name, "had to wait for the servers"});
  }
  pipeline_.cancel(std::move(blame));
}

}  // namespace ahead::run
