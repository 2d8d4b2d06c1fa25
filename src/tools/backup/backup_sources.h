// Chooses the snapshots from which a backup reads its volumes. See docs/operate/backups.md.
#pragma once

#include <list>

#include "tools/backup/backup.h"
#include "tools/control/cluster_folder.h"

namespace ahead::tools {

// The snapshot from which one volume is backed up, or else the live volume. A link that lay idle
// while another volume was being copied would have lapsed, so each step makes its own.
class BackupSource {
 public:
  BackupSource(const Arguments& arguments, VolumeEntry volume)
      : arguments_(arguments), volume_(std::move(volume)) {}
  BackupSource(const BackupSource&) = delete;
  ~BackupSource();

  // Fails if the volume is lost or half restored.
  Status check(client::DirectLink& servers);
  // A cut has given it a snapshot of this name, which is to be deleted afterwards.
  void own(const std::string& name) { own_name_ = name; }
  // Without a snapshot from a cut it takes one, if it can. With a backup's credentials it prefers a
  // scheduled one that has `token`.
  Status choose(uint64_t token);
  Status add_to(BackupContents& contents, const std::stop_token& stop) const;

  const VolumeEntry& volume() const { return volume_; }
  bool is_live() const { return snapshot_.slot == SnapshotSlot::none; }
  const VolumeSnapshot& snapshot() const { return snapshot_; }
  Time moment() const { return snapshot_.taken; }
  BackupMark mark() const { return {root_of(volume_.id), snapshot_.mark()}; }
  const SnapshotReport& report() const { return report_; }  // as of check()

 private:
  Result<VolumeSnapshot> find_or_take(client::DirectLink& servers, uint64_t token);
  Status check_snapshot_stands(client::DirectLink& servers) const;
  Result<std::string> sign_of_restore(client::DirectLink& servers) const;

  const Arguments& arguments_;
  const VolumeEntry volume_;
  SnapshotReport report_;
  VolumeSnapshot snapshot_{.taken = wall_time().count()};  // without a slot, the live volume
  std::string own_name_;
};

struct BackupSources {
  std::list<BackupSource> all;
  std::vector<VolumeEntry> lacking;  // still down when --patience was over
};

// They are of one moment, or else it says that they are not. It fails if all are down, or the root
// volume is.
Result<BackupSources> choose_sources(const Arguments& arguments, const VolumeTable& table,
                                     const std::vector<VolumeEntry>& volumes);

}  // namespace ahead::tools
