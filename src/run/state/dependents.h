// Works out exactly what a wrong guess takes with it. This runs only when a guess has failed, so
// that the right ones cost no more than an entry in the journal.
#pragma once

#include <map>
#include <unordered_map>
#include <vector>

#include "run/state/keys.h"

namespace ahead::run {

enum class ProcessId : uint64_t {};

class Dependents {
 public:
  // Where a process goes back to if it should never have been born.
  static constexpr Position kUnborn = 0;

  // The unconfirmed history, in any order. A process that depends on a key at some position
  // depends on everything that affected the key at or before that position.
  void add_checkpoint(ProcessId process, Position at);
  void add_birth(ProcessId parent, Position at, ProcessId child);
  void add_effect(ProcessId process, Position at, Key key);
  void add_dependency(ProcessId process, Position at, Key key);

  // What the process learned at this position was wrong.
  void fail(ProcessId process, Position at);

  // Each process that must go back, and the checkpoint that it goes back to.
  const std::map<ProcessId, Position>& rewinds() const { return rewinds_; }
  // True if a dependent had no checkpoint to go back to.
  bool stranded() const { return stranded_; }

 private:
  struct Deed {
    Position at;
    Key key;          // of an effect
    ProcessId child;  // of a birth
  };
  struct History {
    std::vector<Position> checkpoints;
    std::vector<Deed> deeds;
  };
  struct Moment {
    ProcessId process;
    Position at;
  };

  void go_back(Moment wrong, std::vector<Moment>& also_wrong);

  std::unordered_map<ProcessId, History> histories_;
  std::unordered_map<Key, std::vector<Moment>> dependencies_;
  std::map<ProcessId, Position> rewinds_;
  bool stranded_ = false;
};

}  // namespace ahead::run
