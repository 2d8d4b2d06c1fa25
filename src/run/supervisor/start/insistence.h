// Three of Ctrl-C or SIGTERM end a job that is stuck, for a user who will not wait even for the
// command to clean up, or for its output to be read. While all is well they are the command's own,
// as at the prompt of Python.
#pragma once

#include <atomic>
#include <csignal>
#include <utility>

#include "run/state/sys.h"

namespace ahead::run {

// In memory that `ahead run` shares with its supervisor, so it can judge one that is stuck too. It
// beats while the command runs and the job waits for no server that is in trouble.
class Pulse {
 public:
  void beat(Time now) { due_ = now + kLongestPause; }
  void stop() { due_ = 0; }
  bool has_stopped(Time now) const { return now > due_; }

  // The signal for which the supervisor has abandoned the job, or 0.
  std::atomic<int> given_up_for = 0;

 private:
  static constexpr Time kLongestPause = 3 * kSecond;
  std::atomic<Time> due_ = 0;
};

class Insistence {
 public:
  void hear(int signal, Time now) {
    if (signal != SIGINT && signal != SIGTERM) return;
    count_ = now - std::exchange(last_heard_, now) < kSecond ? count_ + 1 : 1;
    if (count_ >= kTimes) signal_ = signal, until_ = now + kLastsFor;
  }
  // 0 unless the user insists.
  int signal(Time now) const { return now < until_ ? signal_ : 0; }

 private:
  static constexpr int kTimes = 3;
  static constexpr Time kLastsFor =
      5 * kSecond;  // a link that has just been cut is noticed by then
  int count_ = 0, signal_ = 0;
  Time last_heard_ = 0, until_ = 0;
};

}  // namespace ahead::run
