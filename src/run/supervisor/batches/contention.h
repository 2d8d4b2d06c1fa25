#pragma once

#include <unordered_map>

#include "run/supervisor/batches/draft.h"

namespace ahead::run {

// Decides which facts are contended: those whose guesses keep failing, with none passing in
// between. A contended fact is asked of the server instead of guessed, so a job makes progress
// however often it changes. That takes two round trips at each use. So a header that a colleague
// saves once a second is still guessed: each save costs one rollback, and hundreds of compiles pass
// between two.
class Contention {
 public:
  // One save can be two changes to a folder, a new file and its rename, and each may fail a guess.
  static constexpr int kFailuresInARow = 3;

  void note_failure(Key key, Time now, Time round_trip);
  // It is contended for a moment longer, however few of its guesses have failed.
  void keep_contended(Key key, Time now);
  void note_pass(Key key);
  void note_pass(const BatchRange& batch);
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
