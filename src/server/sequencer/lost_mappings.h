// The files whose mapper has just lost its locks, and with them its unsaved stores.
//
// A program that waits for a shared lock before it maps a file takes it that the holder has left
// the file in order, as LMDB does. After a loss that wait must fail, so that the program starts
// again. The loss is marked in the file's LocksRow until one sequencer has refused such waits for
// long enough, so an election can lengthen that time but never cut it short.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "server/sequencer/state/state_cache.h"

namespace ahead::server {

class LostMappings {
 public:
  explicit LostMappings(StateCache& state) : state_(state) {}

  // `row` is the file's, and is being changed.
  void note(Ino file, LocksRow& row);
  // Whether `wanted` must be refused, though no lock is in its way.
  bool refuses(const Mutation& request, const Lock& wanted, const LocksRow& row);
  void tick(Time now);

 private:
  void begin_refusing(Ino file);

  StateCache& state_;
  Time now_ = 0;
  absl::flat_hash_map<Ino, Time> refused_until_;
  std::deque<std::pair<Time, Ino>> ends_;  // the earliest first
};

}  // namespace ahead::server
