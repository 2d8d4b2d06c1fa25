#include "supervisor/checkpoints.h"

#include <bit>
#include <csignal>

#include "supervisor/region.h"

namespace ahead {
namespace {

constexpr pid_t kDied = -1;

// Going back further than this would redo too much, and the clone's pages diverge meanwhile.
constexpr Time kLongestService = 2 * kSecond, kServiceWhenShortOfRoom = 20 * kMillisecond;

}  // namespace

void Checkpoints::collect(Time now) {
  const bool short_of_room = job().undo_bytes() > job().settings.max_undo / 2;
  const Time service = short_of_room ? kServiceWhenShortOfRoom : kLongestService;
  const uint64_t bytes_before = job().checkpoint_bytes;
  for (Checkpoint& checkpoint : job().checkpoints) {
    Process& process = *checkpoint.process;
    const bool being_made = checkpoint.kind == Checkpoint::Kind::clone && checkpoint.pid == 0;
    if (being_made && process.real_pid) continue;
    if (checkpoint.noticed == 0) checkpoint.noticed = now;
    if (&checkpoint == process.checkpoint) {
      if (process.guessing) continue;
      // One that keeps going back keeps its progress in ever smaller steps.
      if (now - checkpoint.noticed >= service >> 4 * process.setbacks ||
          process.state != Process::State::running)
        process.seal();
      if (process.may_guess() || process.may_hear_from()) continue;
    }
    if (checkpoint.last_dependency > job().journal.confirmed) continue;
    if (process.setbacks > 0) process.setbacks--;
    discard(checkpoint);
  }
  if (short_of_room && job().checkpoint_bytes < bytes_before) job().journal.progress.ring();
}

void Checkpoints::discard(Checkpoint& checkpoint) {
  if (checkpoint.pid > 0) dismiss(checkpoint.pid);
  if (checkpoint.pid > 0 && checkpoint.holds_outside) lingering_.push_back(checkpoint.pid);
  checkpoint.process->remove_checkpoint(checkpoint);
}

void Checkpoints::resume(Checkpoint& checkpoint, uint64_t signals) {
  Process& process = *checkpoint.process;
  const pid_t pid = checkpoint.pid;
  process.remove_checkpoint(checkpoint);
  // Whoever killed the clone meant to kill the process.
  if (pid == kDied) return job().processes.exit(process, SIGKILL);
  job().processes.set_real_pid(process, pid);
  job().processes.note_group(process);

  if (!process.zombies.empty()) signals |= uint64_t{1} << (SIGCHLD - 1);
  for (; signals; signals &= signals - 1) ::kill(pid, std::countr_zero(signals) + 1);
  job().wakeups.poke({pid, pid});
}

void Checkpoints::dismiss(pid_t pid) {
  dismissed_.insert(pid);
  doomed_.push_back(pid);
}

void Checkpoints::note_death(pid_t pid, bool by_signal) {
  if (dismissed_.erase(pid) || !by_signal) return;
  for (Checkpoint& checkpoint : job().checkpoints) {
    if (checkpoint.pid == pid) checkpoint.pid = kDied;
  }
}

}  // namespace ahead
