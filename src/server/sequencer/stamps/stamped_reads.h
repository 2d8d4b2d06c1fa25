// The reads of guesses that a stamp has passed. Timestamps and Backdating must know of them, but
// only once somebody changes that directory, and a build changes few of those that it reads.
//
// So they wait here, in a list for each directory, and go into the tables of reads just before the
// first question about that directory or one of its files. The answer is then the same as if each
// had been noted at once. When a list is old, it is replaced by one read of the whole directory,
// which errs towards later times as those tables do when they forget.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "server/sequencer/fact_key.h"
#include "server/sequencer/state/state_cache.h"

namespace ahead::server {

class StampedReads {
 public:
  enum Table : uint8_t { reads, names_read, uses };
  using Tables = std::array<ReadTimes*, 3>;

  explicit StampedReads(StateCache& state) : state_(state) {}

  // Until the first call nothing is noted. `now` is by the steady clock.
  void set_clock(Time now, const Tables& tables);
  // Facts that are held for some time count, for dates, as used until then.
  void add(Ino folder, StreamId reader, std::vector<FactKey> reads, Time held_for = 0);
  // Notes the directory's reads in the tables.
  void flush(Ino folder);

  // Before a question about the names in this directory, or about this inode. These return the
  // last time at which any stream but `except` may have read it in a list that has been replaced.
  Time settle_names(Ino folder, StreamId except);
  Time settle_inode(Ino ino, StreamId except);
  // The file gains or loses a name, so its reads may no longer be found through its directories.
  void detach(Ino file);
  void expire();

 private:
  struct Run {
    StreamId reader{};
    Time at = 0, held_for = 0;
    std::vector<FactKey> reads;
  };
  struct List {
    std::vector<Run> runs;
    size_t reads = 0, bytes = 0;
    Time since = 0;
  };

  void retire_oldest();

  StateCache& state_;
  Tables tables_{};
  Time now_ = 0;
  absl::flat_hash_map<Ino, List> lists_;
  std::deque<std::pair<Time, Ino>> order_;  // by List::since; some have gone from `lists_`
  size_t bytes_ = 0;
  std::optional<ReadTimes> whole_folders_;  // once a list has been replaced
};

}  // namespace ahead::server
