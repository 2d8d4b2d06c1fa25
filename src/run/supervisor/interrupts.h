// Ctrl-C on a slow or cut link.
//
// A command that has run ahead is further on than it could have got by waiting, and may even have
// exited. Killing it there does not help the user: the shell hears of its death, so comes to depend
// on its guesses, and its prompt is held until the link is back. What the command did is then
// saved, long after the user cancelled it.
//
// Had the command waited, the signal would have found it at its first open guess. So the supervisor
// cancels it: it rolls the process back to there, with all that depends on it, just as if the guess
// had been wrong, and the signal is delivered there. No guess is left for the prompt to wait for.
//
// This is done for the keys that send signals (Ctrl-C, Ctrl-\ and Ctrl-Z), which the checkpoints in
// the foreground group hear even if their process has gone, and for a process that a SIGTERM or its
// like has ended or found ended. A change that has been sent may have been saved and cannot be
// taken back, so while one is unanswered nothing is cancelled: see Pipeline::cancel().
#pragma once

#include <unordered_map>

#include "run/supervisor/batches/pipeline.h"

namespace ahead::run {

class Interrupts {
 public:
  explicit Interrupts(Pipeline& pipeline) : pipeline_(pipeline) {}

  // A zygote has got a signal from the terminal, or a checkpoint one that may be from there.
  void note_key(pid_t parked, int signal);
  // Cancels what is due, if the pipeline allows it by now.
  void advance(Time now);
  // When advance() must be called at the latest; 0 if it has nothing to do.
  Time deadline() const { return keys_.empty() ? 0 : next_try_; }
  // For the supervisor's housekeeping, which finds the processes that a signal has ended.
  void cancel_killed(Time now);
  // In an outage, a background command that has ended on a guess would hold the prompt of the shell
  // that has heard of its end. So all go back to their first open guesses, and wait there.
  void make_guessers_wait();

 private:
  Pipeline& pipeline_;
  std::unordered_map<pid_t, int> keys_;  // the signal that each parked process has heard
  Position pressed_at_ = 0;              // in the journal
  Time next_try_ = 0;
};

}  // namespace ahead::run
