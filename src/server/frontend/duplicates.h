// Puts back the blocks that a client has left out of a batch (wire/content/deduplicate.h). What it
// finds depends only on files that the user may read, so the outcome tells nothing about others.
#pragma once

#include <deque>

#include "base/clock.h"
#include "server/store/handles.h"

namespace ahead::server {

// One for each connection, on that connection's thread.
class DuplicateRestorer {
 public:
  // `state` is a snapshot of the store as it is now.
  Batch restore(const DeduplicatedBatch& deduplicated, const std::shared_ptr<const State>& state,
                const Identity& user, const Handles& handles, Clock::time_point now);
  // Lets go of the snapshots that have gone unused.
  void expire(Clock::time_point now);
  bool has_pins() const { return !pins_.empty(); }

 private:
  // A tool that writes a netlist again truncates it in one batch, and fills it in hundreds. Keeping
  // only the old root would not do: the sweep collects those of its blocks that nobody else has
  // stored, so finding one would tell that somebody has.
  struct Pin {
    Inode file;
    std::shared_ptr<const State> state;
    Clock::time_point used;
  };

  std::deque<Pin> pins_;  // oldest first
};

}  // namespace ahead::server
