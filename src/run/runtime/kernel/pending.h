// The signals that a process has brought on itself and not yet taken. A clone does not inherit
// them, and only the thread that one waits for can see it or queue it as it was.
#pragma once

#include <csignal>
#include <cstddef>

namespace ahead::run {

class PendingSignals {
 public:
  // Each needs every signal blocked. One thread also saves those that are for the whole process.
  void save(bool with_shared);
  void restore();
  void forget();
  // Whether one is pending now whose number save() did not find.
  bool has_new_real_time_signal() const;
  void for_each_of_thread(auto visit) const {
    for (size_t i = 0; i < count_; i++) {
      if (saved_[i].for_thread) visit(saved_[i].info);
    }
  }

 private:
  struct Saved {
    siginfo_t info;
    bool for_thread;
  };

  Saved* saved_ = nullptr;
  size_t count_ = 0;
  pid_t saved_as_ = 0;  // the real pid
};

}  // namespace ahead::run
