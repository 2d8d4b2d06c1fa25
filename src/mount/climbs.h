// The kernel follows ".." without asking, to where it last saw the folder. So a call whose path
// climbs out of the folder that it starts in rests on guesses too.
#pragma once

#include "mount/places.h"
#include "mount/system_call.h"

namespace ahead::mount {

// One thread's.
class Climbs {
 public:
  Climbs(Share& share, Places& places, dev_t device, pid_t thread)
      : share_(share), places_(places), device_(device), thread_(thread) {}

  // `paths` are the call's, and then the targets of the symlinks on its way.
  std::vector<Guess> guess(const SystemCall& call, std::span<const CallPath> paths);
  // True once if one of those folders has just moved, perhaps after the kernel climbed out of it.
  bool take_doubt() { return std::exchange(doubtful_, false); }
  // After a batch has failed: has the kernel move the folders about which it was wrong.
  void correct();

 private:
  void guess_from(std::string folder, size_t climbs);

  Share& share_;
  Places& places_;
  const dev_t device_;
  const pid_t thread_;
  std::vector<Guess> guesses_;
  bool doubtful_ = false;
  Places::Clock::time_point corrected_at_;
};

}  // namespace ahead::mount
