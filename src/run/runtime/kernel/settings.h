// What the kernel keeps for each thread, and a thread that is made anew would take from its maker.
#pragma once

#include <sched.h>

namespace ahead::run {

class ThreadSettings {
 public:
  // Both are for the calling thread. Without save(), restore() does nothing and is false.
  void save();
  bool restore() const;
  // Whether a thread that starts with `maker`'s can get these back without privilege.
  bool are_within_reach_of(const ThreadSettings& maker) const;

 private:
  bool saved_ = false;
  char name_[16];
  int policy_;
  int nice_;
  sched_param priority_;
  long timer_slack_;
  long personality_;
  cpu_set_t processors_;
};

}  // namespace ahead::run
