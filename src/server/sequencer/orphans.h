#pragma once

#include <deque>

#include "server/sequencer/sessions.h"

namespace ahead::server {

// Erases removed inodes once their grace period is over. The period is kept in log positions, and
// a new sequencer starts every period afresh, so no clock can cut one short.
class Orphans {
 public:
  Orphans(StateCache& state, Time grace) : state_(state), grace_(grace) {}

  void keep(const Caller& caller, const std::vector<Ino>& inos);
  // Does a bounded amount of work.
  void collect(Time now);

 private:
  struct Moment {
    Time time = 0;
    Position committed = 0;
  };

  // Returns for how many it counts.
  size_t erase(Position since, Ino ino);

  StateCache& state_;
  const Time grace_;
  std::deque<Moment> moments_;  // those of the last grace period
  Position due_ = 0;            // periods that began at or before this are over
  std::string cursor_;
};

}  // namespace ahead::server
