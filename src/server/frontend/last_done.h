// When a chore was last done for a store, and how large that was then. It is kept in a file, so
// that a server which is restarted every night still does what is due once a day.
#pragma once

#include "base/clock.h"
#include "server/store/store.h"

namespace ahead::server {

class LastDone {
 public:
  // Without a readable file, the chore counts as done now.
  LastDone(const Store& store, const std::string& name);

  Clock::duration age() const { return Clock::now() - at_; }
  // Before this process began.
  uint64_t bytes_grown() const { return grown_; }
  void note(Clock::time_point at = Clock::now());

 private:
  const Store& store_;
  const std::string path_;
  Clock::time_point at_;
  uint64_t grown_ = 0;
};

}  // namespace ahead::server
