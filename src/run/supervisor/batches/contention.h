#pragma once

#include <unordered_map>

#include "run/state/job.h"

namespace ahead::run {

// Decides which facts are contended: those that fail again soon after failing. A contended fact is
// asked of the server instead of guessed, so a job makes progress however often it changes.
class Contention {
 public:
  void note_failure(Key key, Time now, Time round_trip);
  // After a while a contended fact is guessed once more.
  void cool(Time now);

 private:
  struct Fact {
    Time contended_until = 0;
    Time remembered_until = 0;
    int failures = 0;
  };

  std::unordered_map<Key, Fact> facts_;
};

}  // namespace ahead::run
