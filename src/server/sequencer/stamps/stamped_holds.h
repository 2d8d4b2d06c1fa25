// The holds of guesses that a stamp has passed. A build at a terminal has nearly all its guesses
// held, and hardly any of those holds ever meets a writer.
//
// So they stay in lists, one for each directory, which are searched only when somebody changes a
// name or a file there. Nobody has checked that a guess is about the directory whose stamp it
// bears. But a false one is in the wrong list, so it holds up only writers of files that the user
// reaches.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <span>

#include "base/clock.h"
#include "server/sequencer/fact_key.h"
#include "server/sequencer/shared_room.h"

namespace ahead::server {

// When the holds of one fact end. A hold binds only other streams than its own.
struct HoldEnds {
  Clock::time_point end_for(StreamId writer) const {
    return writer == holder ? others_until : until;
  }
  void add(const HoldEnds& more);

  Clock::time_point until;
  StreamId holder{};  // of the one that ends last
  uint32_t uid = 0;   // likewise
  Clock::time_point others_until;
};

// What one directory's stamp has passed.
struct StampedFacts {
  Ino folder{};
  std::span<const FactKey> facts;
};

class StampedHolds {
 public:
  bool may_take(uint32_t uid, std::span<const StampedFacts> all) const;
  void add(const StampedFacts& held, const HoldEnds& ends);
  bool any_in(Ino folder) const { return lists_.contains(folder); }
  // Perhaps in the past. Null if there is none.
  const HoldEnds* find(Ino folder, FactKey fact);
  void expire(Clock::time_point now);

 private:
  static constexpr size_t kMostFacts = 1 << 22;

  struct Run {
    HoldEnds ends;
    std::vector<FactKey> facts;
  };
  struct List {
    std::deque<Run> runs;
    size_t facts = 0;
    absl::flat_hash_map<FactKey, HoldEnds> index;
    size_t indexed = 0;  // of the first runs
  };

  absl::flat_hash_map<Ino, List> lists_;
  std::deque<Ino> order_;  // the directory of each run
  SharedRoom room_{kMostFacts};
};

}  // namespace ahead::server
