// Lets a change with Batch::alive_at reach a file that others change more often than once a round
// trip. Its date is always older than their last change, and without one it could land on a save
// that was made after its sender's death.
//
// So such a batch joins a line for its files, and comes again with a new date. Batches that come
// later and would change those files are deferred, as in long_writes.h, until it has its verdict or
// would have expired. They get places too, so that they wait only for those before them, but keep
// nobody else waiting. Nothing is stored.
//
// A turn lasts at most 15 s at first. A batch that comes too late for it gets a longer one.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <span>

#include "server/sequencer/shared_room.h"
#include "wire/protocol/batch.h"

namespace ahead::server {

// Its times are those of a Date.
class ChangeTurns {
 public:
  static constexpr size_t kMostFiles = 1 << 20;  // in all the places
  static constexpr Time kLongestTurn = 120 * kSecond;

  // A batch was made before this, and so not because of a later death. Those in one line therefore
  // do not overtake each other, and can all pass within one round trip.
  Time first_arrival(const Batch& batch, Time now) const;
  // For an overtaken batch. It does not lengthen a turn that the stream has already. False if its
  // user has no more room, so that it must fail after all.
  bool line_up(uint32_t uid, const Batch& batch, std::span<const Ino> files, Time now);
  // False if the batch must be deferred.
  bool admit(const Batch& batch, std::span<const Ino> files, Time now);
  void leave(StreamId stream);
  void sweep(Time now);

 private:
  struct Place {
    uint64_t number = 0;
    Time until = 0;
    std::vector<Ino> files;  // that it keeps from later places
    uint32_t uid = 0;
    std::pair<uint64_t, uint32_t> batch;  // its id and attempt
    Time since = 0;
  };

  Place& place_of(const Batch& batch, Time now);
  void end_turn(Place& place);

  uint64_t last_number_ = 0;
  SharedRoom room_{kMostFiles};
  std::map<StreamId, Place> places_;
  absl::flat_hash_map<Ino, std::map<uint64_t, Time>> lines_;  // each place's number and end
};

}  // namespace ahead::server
