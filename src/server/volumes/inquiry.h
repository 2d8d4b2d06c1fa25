// A group that comes back may have gone back in time, and then knows less than the others do: where
// a volume has moved to, which numbers are in use, and who may pass the folders above its volumes.
// Silence is no proof that nothing was lost, so whatever rests on such knowledge waits.
//
// A server is *in doubt* after a new founding on an old store, and after any start if it is a
// single server, which has no peers to tell it that its disk is old. It then takes two steps:
//
//  1. It opens no volume until its table is proven. The first group must hear from a majority of
//     every other, and a later group from the root volume's sequencer. Only a single server's root
//     volume is served meanwhile, since that never moves.
//  2. It keeps users out of each volume until the volume's ghosts match the folders above it.
//     Servers are answered meanwhile, or two groups whose volumes nest both ways would wait for
//     each other.
//
// The operator can end both waits. But no word lets the first group give out the number of a volume
// or a group before it has heard from all the others since it started, in doubt or not.
#pragma once

#include <array>
#include <map>
#include <set>

#include "server/volumes/wall_keeper.h"

namespace ahead::server::volumes {

class Inquiry {
 public:
  // `adopt` gives this server a newer table.
  Inquiry(const Premises& premises, std::function<void(const VolumeTable&)> adopt,
          WallKeeper::FindResident find_resident)
      : premises_(premises), adopt_(std::move(adopt)), find_resident_(std::move(find_resident)) {}

  // Returns once there is nothing more to find out. `base` serves the group's own log.
  void run(const Resident& base, std::stop_token stop);

  // These are safe on any thread.
  bool may_serve_root() const { return may_serve_root_; }
  bool may_open_volumes() const { return may_open_volumes_; }
  bool doubts_ghosts_of(VolumeId id) const { return doubted_[static_cast<size_t>(id)]; }
  bool is_in_doubt() const { return is_in_doubt_; }
  // True too until that is known.
  bool is_founding() const { return is_founding_; }
  uint64_t highest_lease() const { return highest_lease_; }
  bool has_heard_every_group() const {
    return has_heard_every_group_ || (began_without_table_ && !was_offered_table_);
  }
  bool has_heard_every_volume() const { return has_heard_every_volume_; }
  // A server that had no table has been sent one, so its group may have forgotten the others.
  void note_offered_table() { was_offered_table_ = true; }

 private:
  bool await_table(const Resident& base, std::stop_token stop);
  void ask(cluster::Caller& caller, const VolumeTable& table, std::chrono::milliseconds patience);
  // The first group that should have answered and has not, or 0.
  GroupId silent_group(const VolumeTable& table) const;
  // Each returns what it still waits for, or "".
  std::string prove_table(const VolumeTable& table, GroupId silent);
  std::string prove_ghosts(const VolumeTable& table, WallKeeper& keeper);
  void take_operators_word();

  const Premises& premises_;
  const std::function<void(const VolumeTable&)> adopt_;
  const WallKeeper::FindResident find_resident_;
  const bool is_first_ = premises_.config.group == kFirstGroup;
  const std::string vouch_file_ = premises_.config.data + "/" + cluster::kVouchFile;

  std::map<std::string, uint64_t> versions_heard_;  // of each server's table
  std::map<VolumeId, VolumeStatus> sequencers_heard_;
  bool has_heard_root_ = false;  // its table, after it had said that it admits users

  std::atomic<bool> is_founding_ = true, is_in_doubt_ = true;
  std::atomic<bool> may_serve_root_ = false, may_open_volumes_ = false;
  std::array<std::atomic<bool>, kMaxVolumes> doubted_{};
  std::atomic<bool> began_without_table_ = false, was_offered_table_ = false;
  std::atomic<bool> has_heard_every_group_ = false, has_heard_every_volume_ = false;
  std::atomic<uint64_t> highest_lease_ = 0;
};

}  // namespace ahead::server::volumes
