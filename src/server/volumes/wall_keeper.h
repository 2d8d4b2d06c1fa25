// Takes the servers' steps of each WallChange (wire/protocol/volumes.h), for the volumes whose
// sequencer this server is. Every step can be repeated, so a successor just carries on. It also
// logs in those volumes the revocations that they have missed.
#pragma once

#include <set>

#include <map>

#include "server/volumes/resident.h"

namespace ahead::server::volumes {

// What the volume's sequencer has of that folder, be it a ghost or the folder itself. The latter
// comes with the change that loosens its ghosts, while one is under way.
Result<UpdateGhost> sequencers_view_of(const Resident& volume, const cluster::AskGhost& ask);

class WallKeeper {
 public:
  // Null unless this server holds that volume.
  using FindResident = std::function<std::shared_ptr<const Resident>(VolumeId)>;

  explicit WallKeeper(const Premises& premises) : premises_(premises) {}

  // Returns whether the volume has a change under way.
  bool turn(const Resident& volume);

  // A volume that goes back in time, or is restored, can lose its side of a WallChange. So this
  // asks for each ghost of the volume's folders, and has one that differs brought up to date.
  void compare_ghosts(const Resident& volume, std::stop_token stop);

  // From below: whether this server's ghost of that folder is as the folder is now. So it is in a
  // volume that is lost, which has nothing to keep anybody from.
  bool is_ghost_true(const VolumeEntry& below, Ino folder, const FindResident& find_resident);

  // From below: has the volume erase its copies of names that were changed in a time that it has
  // lost. Returns whether this server has none of those left.
  bool erase_outdated_names(const VolumeTable& table, const VolumeEntry& below,
                            const FindResident& find_resident);

  // From below: has ShareRow::is_nameless set or cleared. Returns whether this server's is right.
  bool knows_if_nameless(const VolumeTable& table, const Resident& volume);

  // Asks which volumes are awake. compare_ghosts() then passes over the others.
  void note_sleepers();

  void catch_up_with_revocations(const Resident& volume);

 private:
  static constexpr std::chrono::milliseconds kAnswerWithin{1100};

  // Empty if a volume above it does not answer.
  std::optional<bool> has_name(const VolumeTable& table, const VolumeEntry& volume);
  cluster::Caller& caller();
  // Returns whether the volume below has answered, or did not have to.
  bool compare_ghost(const Resident& volume, Ino folder, const std::vector<std::string>& below);
  // Returns whether every volume below the folder has taken it.
  bool tell_volumes_below(const InodeRow& folder, const UpdateGhost& update);

  struct Seen {
    WallChange change;
    Clock::time_point since;
  };

  const Premises& premises_;
  std::optional<cluster::Caller> caller_;
  uint64_t moves_ = 0;        // the sum of all volumes' generations, when that was made
  std::set<VolumeId> asked_;  // since then
  std::map<GroupId, std::set<VolumeId>> awake_;  // of the groups that have said
  std::map<VolumeId, Seen> seen_;
  std::map<VolumeId, size_t> revocations_found_;  // how many of the table's, which only grow
};

}  // namespace ahead::server::volumes
