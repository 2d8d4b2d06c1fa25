// A group that comes back may have gone back in time, and then knows less than the other groups do:
// where a volume has moved to, and which inode numbers have been leased. So a server of the first
// group asks all the others when it starts, before it serves anything.
//
// One that is silent is not waited for, but asked again until it answers. Only after "Most disks
// are lost for good" (docs/operate/recovery.md), when a loss is to be expected, must every group be
// heard first. A later group that has been founded again likewise waits for the first, and for any
// that holds a folder above its volumes.
//
// A single server has no peers to tell it that its disk is old. Whatever it saved in a volume that
// has moved away would be lost, so it holds the volumes on its disk back until it has heard. In the
// first group it always does. In a later one, which must be able to restart without the first, it
// does if its files are copies.
#pragma once

#include <map>
#include <set>

#include "server/volumes/resident.h"

namespace ahead::server::volumes {

class Inquiry {
 public:
  // `adopt` gives this server a newer table.
  Inquiry(const Premises& premises, std::function<void(const VolumeTable&)> adopt)
      : premises_(premises), adopt_(std::move(adopt)) {}

  // Returns once there is nothing more to find out. `base` serves the group's own log.
  void run(const Resident& base, std::stop_token stop);

  // These are safe on any thread.
  bool may_serve() const { return may_serve_; }
  bool may_serve_stored_volumes() const { return may_serve_stored_volumes_; }
  uint64_t highest_lease() const { return highest_lease_; }
  bool has_heard_every_group() const { return has_heard_every_group_; }
  bool has_heard_every_volume() const { return has_heard_every_volume_; }
  bool rests_on_operators_word() const { return was_vouched_for_ && !has_heard_every_group_; }
  // The disk is no longer a mere copy. Call it once all that was heard has been saved.
  Status note_birth() const;

 private:
  void ask(cluster::Caller& caller, const VolumeTable& table);
  bool take_operators_word() const;
  bool doubts_its_disk() const;
  bool needs_its_table_checked() const;
  // The first group that should have answered and has not, or 0.
  GroupId silent_group(const VolumeTable& table) const;

  const Premises& premises_;
  const std::function<void(const VolumeTable&)> adopt_;
  const std::string folder_ = premises_.config.data + "/volumes", birth_file_ = folder_ + "/birth";
  const std::string vouch_file_ = premises_.config.data + "/" + cluster::kVouchFile;
  std::map<GroupId, uint64_t> versions_heard_;  // of their tables
  std::set<VolumeId> volumes_heard_;            // from their sequencers
  std::atomic<bool> may_serve_ = false, may_serve_stored_volumes_ = false;
  std::atomic<bool> has_heard_every_group_ = false, has_heard_every_volume_ = false;
  std::atomic<bool> was_vouched_for_ = false;
  std::atomic<uint64_t> highest_lease_ = 0;
};

}  // namespace ahead::server::volumes
