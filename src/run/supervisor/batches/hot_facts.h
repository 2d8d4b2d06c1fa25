#pragma once

#include <unordered_map>

#include "run/supervisor/batches/draft.h"
#include "wire/protocol/warnings.h"

namespace ahead::run {

// Finds the facts that many of the job's processes guess, such as the times of an include folder
// and the name of a common header. A change to one of those rolls back most of a build. A change to
// any other rolls back little, and is not worth holding its writer up for.
class HotFacts {
 public:
  void count(const std::vector<JournalStep>& steps);
  // Halves every count, so that what the job has finished with drops out.
  void fade();
  // The hottest, in an order that does not depend on their counts.
  std::vector<Subject> choose() const;

 private:
  struct Fact {
    Subject subject;
    pid_t last_user = 0;
    uint32_t users = 0;
  };

  std::unordered_map<Key, Fact> facts_;
};

}  // namespace ahead::run
