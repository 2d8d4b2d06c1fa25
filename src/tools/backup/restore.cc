#include "tools/backup/restore.h"

#include <atomic>
#include <iostream>
#include <map>

#include "base/log.h"
#include "base/units.h"
#include "tools/backup/ghosts.h"
#include "tools/backup/restore_marker.h"
#include "tools/backup/restore_plan.h"
#include "tools/backup/restorer.h"
#include "tools/backup/volume_fill.h"
#include "tools/backup/volume_tasks.h"
#include "tools/control/volume_root.h"
#include "tools/control/volumes.h"

namespace ahead::tools {
namespace {

Time now() { return wall_time().count(); }

class ShareRestore {
 public:
  ShareRestore(const Arguments& arguments, const BackupChain& backup, std::vector<Revoke> revoked)
      : arguments_(arguments), backup_(backup), revoked_(std::move(revoked)) {}

  Result<uint64_t> run(const std::vector<BackupVolume>& volumes) {
    has_several_ = volumes.size() > 1;
    if (!volumes.front().path.empty()) AHEAD_TRY(check_root_is_not_lost(volumes.front()));
    AHEAD_TRY(enter_emptied_groups(arguments_, volumes));
    AHEAD_TRY(find_lacking());
    const auto parallel = parallel_volumes(arguments_);
    AHEAD_TRY(parallel);
    VolumeTasks tasks(*parallel);
    size_t survivors = 0;
    for (const BackupVolume& volume : volumes) {
      AHEAD_TRY(tasks.await_turn(volume.path));
      const auto is_above = [&](const std::string& path) {
        return volume.path.starts_with(path + "/");
      };
      const auto id = std::ranges::any_of(passed_over_, is_above)
                          ? Error{EEXIST, "it lies in a volume that was passed over"}
                          : find_or_create(volume);
      if (id && *id != volume_of(volume.root)) {
        std::cerr << "/" << volume.path << " was volume " << uint32_t(volume_of(volume.root))
                  << ", and here it is volume " << uint32_t(*id)
                  << ": check what names it by number, such as `ahead host add --volumes`.\n";
      }
      const auto had_begun = id ? has_begun(*id, volume) : false;
      AHEAD_TRY(had_begun);
      if (id && has_several_ && !volume.path.empty() && !*had_begun) {
        const auto is_kept = has_survived(*id, volume);
        AHEAD_TRY(is_kept);
        if (*is_kept) {
          std::cerr << "/" << volume.path << " has survived, and is kept as it is.\n";
          survivors++;
          continue;
        }
      }
      const auto conclude =
          std::bind_front(&ShareRestore::conclude, this, std::cref(volumes), std::cref(volume), id);
      auto fill = id ? begin_to_fill(*id, volume, *had_begun) : id.error();
      if (!fill || !*fill) {
        AHEAD_TRY(conclude(fill ? Status() : fill.error()));
        continue;
      }
      auto work = [this, own = std::move(**fill)](const std::stop_token& stop) mutable -> Status {
        const auto names = own.run(stop);
        AHEAD_TRY(names);
        names_ += *names;
        return {};
      };
      tasks.start(volume.path, std::move(work), conclude);
    }
    AHEAD_TRY(tasks.await_all());
    AHEAD_TRY(retire_numbers(!arguments_.has("--volume")));
    // Not sooner, since a volume that holds a name is not empty, and its folders are pinned.
    AHEAD_TRY(name_volumes_in(volumes.front(), passed_over_));
    for (const auto& [id, volume] : done_) {
      if (id != VolumeId::root) AHEAD_TRY(set_as_in_backup(id, *volume));
    }
    if (!passed_over_.empty()) {
      return Error{EEXIST, format_count(passed_over_.size(), "volume") +
                               " could not be restored: clear the way, and run this again"};
    }
    if (has_several_) AHEAD_TRY(remove_marker());
    // Only now, or a schedule's first snapshot would have the marker, and `backup` would refuse it.
    if (done_.contains(VolumeId::root))
      AHEAD_TRY(set_as_in_backup(VolumeId::root, *done_.at(VolumeId::root)));
    if (survivors > 0) {
      return Error{EEXIST, format_count(survivors, "volume") +
                               " could not be restored, having survived. All the rest is done"};
    }
    return names_.load();
  }

 private:
  // Fails unless the restore of the other volumes is to go on.
  Status conclude(const std::vector<BackupVolume>& volumes, const BackupVolume& volume,
                  const Result<VolumeId>& id, const Status& filled) {
    if (filled) {
      done_[*id] = &volume;
      // One that is over its quota could take no name for a volume within it, so those wait.
      const auto lies_in_it = [&](const BackupVolume& one) {
        return volume.path.empty() || one.path.starts_with(volume.path + "/");
      };
      if (has_several_ && std::ranges::none_of(volumes, lies_in_it))
        AHEAD_TRY(set_as_in_backup(*id, volume));
      return {};
    }
    // An earlier run may have filled it, and been interrupted before it had done the rest.
    if (id && (!has_several_ || volume.path.empty()) && filled.error().code == ENOTEMPTY) {
      const auto is_restored = seems_restored(*id, volume);
      AHEAD_TRY(is_restored);
      if (*is_restored && !has_several_) AHEAD_TRY(name_volumes_in(volume));
      if (*is_restored) AHEAD_TRY(set_as_in_backup(*id, volume));
    }
    if (volume.path.empty()) return filled.error();
    const Error why{filled.error().code, "/" + volume.path + ": " + filled.error().message};
    // What users have done in the place of one volume must not hold up the others.
    const bool is_occupied = std::ranges::count(std::array{ENOTEMPTY, EEXIST, ENOTDIR}, why.code);
    if (!has_several_ || !is_occupied) return why;
    std::cerr << why.message << std::endl;
    if (id && *id == volume_of(volume.root) && why.code == ENOTEMPTY)
      std::cerr << "If it has survived, give --same " << uint32_t(*id) << " to keep it.\n";
    passed_over_.push_back(volume.path);
    return {};
  }

  // One connection for the questions that come again with each volume. Its welcome() grows old, and
  // a batch needs a link of its own, whose stream has not been silent for hours.
  Result<client::DirectLink*> ask_root() const {
    if (!root_) AHEAD_TRY(assign(root_, reach_as_administrator(arguments_)));
    return root_.get();
  }

  VolumeId last_in_backup() const {
    return volume_of(std::ranges::max(backup_.volumes(), {}, &BackupVolume::root).root);
  }

  Status find_lacking() {
    const auto head = backup_.newest().first_piece();
    AHEAD_TRY(head);
    if (head->lacking.empty()) return {};
    const auto all = table();
    AHEAD_TRY(all);
    for (const BackupVolume& volume : head->lacking) {
      if (const auto found = volume_at(*all, volume.path)) lacking_.push_back(*found);
    }
    return {};
  }

  // A folder in the place of one of them would be pinned by `inner`, and would hide it for good.
  Status name_lacking_above(const BackupVolume& inner) const {
    for (const VolumeEntry& outer : lacking_) {
      if (!has_several_ || !inner.path.starts_with(outer.path + "/")) continue;
      const auto link = reach_within_seconds(arguments_, outer.id);
      if (!link || !(*link)->welcome().root.is_folder() ||
          awaits_restore((*link)->welcome().root)) {
        return Error{EEXIST, concat("it lies in /", outer.path, ", which this backup lacks: ",
                                    link ? "restore that from an older one" : "start its group")};
      }
      AHEAD_TRY(mend_volume(arguments_, outer));
    }
    return {};
  }

  Status check_root_is_not_lost(const BackupVolume& wanted) const {
    const auto root = reach_as_administrator(arguments_);
    AHEAD_TRY(root);
    if (const Status empty = check_empty(**root); !empty)
      return empty.error().code == ENOTEMPTY ? Status() : empty;
    auto all = table();
    AHEAD_TRY(all);
    if (!volume_at(*all, wanted.path)) {
      AHEAD_TRY(await_forgotten_groups(arguments_, **root));
      AHEAD_TRY(assign(*all, table()));
    }
    const Error lost{ENOENT, kRootIsLost};
    if (is_root_lost(arguments_, **root, *all)) return lost;
    // Somebody may have touched it since, but with its backup at hand there is a surer sign.
    const BackupVolume& top = backup_.volumes().front();
    if (!top.path.empty() || std::ranges::none_of(all->volumes, had_a_name)) return {};
    const auto is_restored = seems_restored(VolumeId::root, top);
    AHEAD_TRY(is_restored);
    return *is_restored ? Status() : lost;
  }

  Status set_as_in_backup(VolumeId id, const BackupVolume& volume) {
    if (!with_settings_.insert(id).second) return {};
    const auto head = backup_.newest().first_piece();
    AHEAD_TRY(head);
    const auto saved = std::ranges::find(head->settings, volume.root, &VolumeSettings::root);
    if (saved == head->settings.end()) {
      if (!std::exchange(has_told_of_settings_, true))
        std::cerr << "An earlier release made this backup, so it has no quotas and no snapshot "
                     "schedules: set them again.\n";
      return {};
    }
    const bool may_lack_some = !saved->locks.empty() || saved->reserved_bytes > 0;
    if (saved->limits.empty() && saved->schedules.empty() && !may_lack_some) return {};
    const auto link = reach_as_administrator(arguments_, id);
    AHEAD_TRY(link);
    AHEAD_TRY(restore_settings(**link, *saved, volume.path));
    if (!may_lack_some) return {};
    const auto all = table();
    AHEAD_TRY(all);
    const bool has_reservation = all->find(id) && all->find(id)->reserved_bytes > 0;
    return tell_what_is_not_restored(**link, *saved, volume.path, has_reservation);
  }

  // A shared host's credentials may still name a volume that had been deleted, or that is not
  // restored yet.
  Status retire_numbers(bool are_all_restored) const {
    const auto head = backup_.newest().first_piece();
    AHEAD_TRY(head);
    const VolumeId last =
        are_all_restored ? head->last_retired : std::max(head->last_retired, last_in_backup());
    if (last == VolumeId::root) return {};
    const auto root = ask_root();
    AHEAD_TRY(root);
    AHEAD_TRY(change_volume_table(arguments_, **root, [&](VolumeTable& now) {
      if (are_all_restored) {
        add_vacancies(now, static_cast<size_t>(last) + 1);
      } else {
        now.last_reserved = std::max(now.last_reserved, last);
      }
      return Status();
    }));
    return {};
  }

  // Ino::none if there is none.
  Result<Ino> find_marker(client::DirectLink& root) const {
    const auto found = look_up(root, Ino::root, marker_);
    AHEAD_TRY(found);
    return found->is_folder() && found->uid == 0 ? found->ino : Ino::none;
  }
  // It says nothing of a volume that has taken the path of the one that was begun.
  static std::string record_of(VolumeId id, const BackupVolume& volume) {
    return concat("begun-", static_cast<uint64_t>(volume.root),
                  id == volume_of(volume.root) ? "" : concat("-as-", static_cast<uint32_t>(id)));
  }

  Result<bool> has_begun(VolumeId id, const BackupVolume& volume) const {
    const auto root = ask_root();
    AHEAD_TRY(root);
    const auto marker = find_marker(**root);
    AHEAD_TRY(marker);
    if (*marker == Ino::none || volume.path.empty()) return *marker != Ino::none;
    const auto record = look_up(**root, *marker, record_of(id, volume));
    AHEAD_TRY(record);
    const auto loss = look_up(**root, *marker, record_of_loss(id));
    AHEAD_TRY(loss);
    if (loss->ino != Ino::none) return false;
    if (record->ino != Ino::none) return true;
    return has_unnumbered_record(**root, *marker, id, volume);
  }

  // It may be of an earlier volume at that path, so an empty one is filled in any case.
  Result<bool> has_unnumbered_record(client::DirectLink& root, Ino marker, VolumeId id,
                                     const BackupVolume& volume) const {
    for (const std::string& name :
         {std::string("begun-root"), record_of(volume_of(volume.root), volume)}) {
      const auto record = look_up(root, marker, name);
      AHEAD_TRY(record);
      if (record->ino == Ino::none) return false;
    }
    const auto link = reach_as_administrator(arguments_, id);
    AHEAD_TRY(link);
    const Status empty = check_empty(**link);
    if (empty) return false;
    if (empty.error().code != ENOTEMPTY) return empty.error();
    std::cerr << "/" << volume.path
              << " is taken for the volume that an earlier release began to restore there.\n";
    return true;
  }

  // Also with --volume, which may be used to bring an urgent one forward.
  Status note_begun(VolumeId id, const BackupVolume& volume) const {
    const auto root = reach_as_administrator(arguments_);
    AHEAD_TRY(root);
    const auto marker = find_marker(**root);
    AHEAD_TRY(marker);
    if (*marker != Ino::none) AHEAD_TRY(set_record(**root, *marker, record_of(id, volume), true));
    // The marker may be another backup's.
    return id == VolumeId::root ? Status() : tell_restore_of_loss(**root, id, false);
  }

  // In one batch, so that no interruption leaves the root with the time of it.
  Status remove_marker() const {
    const auto root = reach_as_administrator(arguments_);
    AHEAD_TRY(root);
    client::DirectLink& link = **root;
    const auto marker = find_marker(link);
    AHEAD_TRY(marker);
    if (*marker == Ino::none) return {};
    const auto records = names_in(link, *marker);
    AHEAD_TRY(records);
    for (const Name& record : *records)
      link.add({.verb = Verb::remove, .time = now(), .folder = *marker, .name = record.name});
    link.add({.verb = Verb::remove,
              .flags = Mutation::kFolder,
              .time = now(),
              .folder = Ino::root,
              .name = marker_});
    link.add({.verb = Verb::set_attributes,
              .flags = Mutation::kSetMtime,
              .time = now(),
              .ino = Ino::root,
              .mtime = link.welcome().root.mtime});
    return link.save();
  }

  Result<VolumeTable> table() const {
    const auto link = ask_root();
    AHEAD_TRY(link);
    return read_volume_table(arguments_, **link);
  }

  // Those that have outlived it. One that is lost too gets its name when it is restored itself.
  // Nor is a name put in a volume that was passed over, which could then never be emptied.
  Status name_volumes_in(const BackupVolume& restored,
                         std::span<const std::string> passed_over = {}) const {
    const auto all = table();
    AHEAD_TRY(all);
    for (const VolumeEntry& volume : all->volumes) {
      const bool is_below = restored.path.empty() || volume.path.starts_with(restored.path + "/");
      if (volume.id == VolumeId::root || !is_below || done_.contains(volume.id)) continue;
      const auto is_above = [&](const std::string& path) {
        return volume.path.starts_with(path + "/");
      };
      const bool may_be_named = volume.is_attached && std::ranges::none_of(passed_over, is_above);
      if (volume.path.ends_with(kAbandoned)) continue;
      if (!may_be_named && !has_its_name(arguments_, volume)) {
        if (!volume.is_attached)
          std::cerr << "/" << volume.path
                    << " is half made, and may have files: `ahead volume create` finishes it.\n";
        continue;
      }
      const auto link = reach_as_administrator(arguments_, volume.id);
      if (link && !(*link)->welcome().root.is_folder()) continue;
      if (const Status mended = link ? mend_volume(arguments_, volume) : link.error(); !mended) {
        std::cerr << "/" << volume.path << " may be without its name (" << mended.error().message
                  << "): `ahead volume create` gives it that again.\n";
      }
    }
    return {};
  }

  // A new one goes on the group of the same number, if this cluster has one. It is closed to users.
  Result<VolumeId> find_or_create(const BackupVolume& volume) {
    AHEAD_TRY(name_lacking_above(volume));
    const auto root = ask_root();
    AHEAD_TRY(root);
    const auto before = read_volume_table(arguments_, **root);
    AHEAD_TRY(before);
    if (const auto found = volume_at(*before, volume.path)) {
      AHEAD_TRY(note_if_survivor(**root, found->id, volume));
      AHEAD_TRY(mend_volume(arguments_, *found));
      return found->id;
    }
    Arguments::Values order = {{"DIR", {arguments_.text("DIR")}},
                               {"--patience", {arguments_.text("--patience")}},
                               {"PATH", {volume.path}},
                               {"--owner", {"0:0"}},
                               {"--mode", {"700"}},
                               {"--empty", {}},
                               {"--group", {}}};
    // Another group than an earlier run chose would use up a volume's number.
    const auto begun = std::ranges::find(before->volumes, volume.path, &VolumeEntry::path);
    for (const GroupId group : {begun == before->volumes.end() ? 0 : begun->group, volume.group}) {
      if (order["--group"].empty() && before->find_group(group))
        order["--group"] = {std::to_string(group)};
    }
    const Status created =
        create_volume(Arguments(order), ParentTime::kept,
                      {volume_of(volume.root), static_cast<size_t>(last_in_backup()) + 1});
    const auto after = table();
    AHEAD_TRY(after);
    const auto made = volume_at(*after, volume.path);
    // Another group may have put it back in the table just now.
    const bool has_turned_up = !created && created.error().code == EEXIST && made;
    AHEAD_TRY(has_turned_up ? mend_volume(arguments_, *made) : created);
    AHEAD_TRY(made);
    if (volume.group != 0 && made->group != volume.group && !has_turned_up) {
      std::cerr << "/" << volume.path << " was on group " << volume.group
                << (before->find_group(volume.group) ? "" : ", which this cluster lacks")
                << ", and here it is on group " << made->group
                << ": `ahead volume move` can change that.\n";
    }
    return made->id;
  }

  static Status check_empty(client::DirectLink& link) {
    const Inode& root = link.welcome().root;
    const auto snapshots = look_up(link, root.ino, std::string(kSnapshotsFolder));
    AHEAD_TRY(snapshots);
    if (root.size <= uint64_t{is_snapshots_folder(snapshots->ino)}) return {};
    return Error{ENOTEMPTY,
                 root.ino == Ino::root
                     ? "the share is not empty: restore into a new cluster, or give --path"
                     : "the volume is not empty: move away what is in it, or give --path"};
  }

  // The table takes them to the volumes that are not restored, whenever those are up.
  Status revoke_in_rest_of_share() {
    if (revoked_.empty() || std::exchange(has_revoked_, true)) return {};
    const auto root = ask_root();
    AHEAD_TRY(root);
    for (const Revoke& order : revoked_) AHEAD_TRY((*root)->ask(order));
    AHEAD_TRY(revoke_in_table(arguments_, **root, revoked_));
    return {};
  }

  // For a volume that has begun, and has no folder of progress.
  Result<bool> has_been_finished(const Inode& root, const BackupVolume& volume) const {
    if (root.version == 0) return false;  // it has been lost since
    const auto is_closed = [](const Inode& one) {
      return one.uid == 0 && one.mode == (S_IFDIR | 0700);
    };
    if (root.ino == Ino::root || !is_closed(root)) return true;
    // The last batch opens the root, so the operator may have removed the folder by hand.
    const auto saved = root_in_backup(volume);
    AHEAD_TRY(saved);
    return is_closed(*saved) || root.mtime == saved->mtime;
  }

  // The last batch gives the root the backup's time. One that merely holds a stray file has
  // another.
  Result<bool> seems_restored(VolumeId id, const BackupVolume& volume) const {
    const auto saved = root_in_backup(volume);
    AHEAD_TRY(saved);
    const auto link = reach_as_administrator(arguments_, id);
    AHEAD_TRY(link);
    return (*link)->welcome().root.mtime == saved->mtime;
  }

  // It has the id of an earlier share only until it is mended. That need not be the backup's, if
  // the share has been restored before.
  Status note_if_survivor(client::DirectLink& root, VolumeId id, const BackupVolume& volume) const {
    if (!has_several_ || id == VolumeId::root || id != volume_of(volume.root)) return {};
    const auto marker = find_marker(root);
    AHEAD_TRY(marker);
    if (*marker == Ino::none) return {};
    const auto begun = look_up(root, *marker, record_of(id, volume));
    AHEAD_TRY(begun);
    if (begun->ino != Ino::none) return {};
    offer_table(arguments_, root, id);  // as in mend_volume()
    const auto link = reach_as_administrator(arguments_, id);
    AHEAD_TRY(link);
    const auto& own = (*link)->welcome();
    if (!own.root.is_folder() || awaits_restore(own.root)) return {};
    // An earlier restore may have made it, and lost its own root before it had begun to fill it.
    const auto head = backup_.newest().first_piece();
    AHEAD_TRY(head);
    if (own.root.version == 0 && own.cluster != head->cluster) return {};
    const bool is_vouched_for = names_number(arguments_, "--same", static_cast<uint32_t>(id));
    if (own.cluster == root.welcome().cluster && !is_vouched_for) return {};
    const auto is_half_restored = has_unfinished_restore(**link, own.root.ino);
    AHEAD_TRY(is_half_restored);
    const auto writer = reach_as_administrator(arguments_);
    AHEAD_TRY(writer);
    return set_record(**writer, *marker, record_of_survival(id), !*is_half_restored);
  }

  Result<bool> is_noted_survivor(VolumeId id) const {
    const auto root = ask_root();
    AHEAD_TRY(root);
    const auto marker = find_marker(**root);
    AHEAD_TRY(marker);
    if (*marker == Ino::none) return false;
    const auto survival = look_up(**root, *marker, record_of_survival(id));
    AHEAD_TRY(survival);
    const auto loss = look_up(**root, *marker, record_of_loss(id));
    AHEAD_TRY(loss);
    return survival->ino != Ino::none && loss->ino == Ino::none;
  }

  // One that something else has mended has no record. But no read moves a root's time of access, so
  // that tells when it was made, unless a program has set it.
  Result<bool> has_survived(VolumeId id, const BackupVolume& volume) const {
    if (id != volume_of(volume.root)) return false;
    if (auto is_noted = is_noted_survivor(id); !is_noted || *is_noted) return is_noted;
    const auto saved = root_in_backup(volume);
    AHEAD_TRY(saved);
    const auto link = reach_as_administrator(arguments_, id);
    AHEAD_TRY(link);
    const Inode& root = (*link)->welcome().root;
    return root.version != 0 && root.atime == saved->atime && root.ctime >= saved->ctime;
  }

  Result<Inode> root_in_backup(const BackupVolume& volume) const {
    Inode saved;
    const auto take = [&](const BackupPiece& piece) {
      const auto found = std::ranges::find(piece.inodes, volume.root, &Inode::ino);
      if (found != piece.inodes.end()) saved = *found;
      return Status();
    };
    AHEAD_TRY(backup_.read_volume(volume_of(volume.root), take));
    return saved;
  }

  // Empty if an earlier run has finished it.
  Result<std::optional<VolumeFill>> begin_to_fill(VolumeId id, const BackupVolume& volume,
                                                  bool had_begun) {
    auto opened = reach_as_administrator(arguments_, id);
    AHEAD_TRY(opened);
    client::DirectLink& link = **opened;
    const auto progress = find_progress_folder(link, root_of(id));
    AHEAD_TRY(progress);
    if (*progress == Ino::none && had_begun && has_several_) {
      const auto is_done = has_been_finished(link.welcome().root, volume);
      AHEAD_TRY(is_done);
      if (*is_done) return std::optional<VolumeFill>();
      if (!check_empty(link))
        return Error{ENOTEMPTY,
                     "its root is closed, as during a restore: open it if the volume is whole, or "
                     "else empty it"};
    }
    if (*progress == Ino::none) AHEAD_TRY(check_empty(link));

    const auto patience = arguments_.duration("--patience");
    AHEAD_TRY(patience);
    // One volume alone needs no other group, so it is not held up for long by one that is down.
    auto ghosts = ghosts_of_folders_in(
        arguments_, id,
        has_several_ ? *patience : std::min<Clock::duration>(*patience, std::chrono::seconds(5)));
    AHEAD_TRY(ghosts);
    auto stream = std::make_unique<ResumableStream>(link);
    AHEAD_TRY(stream->begin(backup_.fingerprint(), *progress));
    if (!had_begun) AHEAD_TRY(note_begun(id, volume));
    for (const Revoke& order : revoked_) AHEAD_TRY(link.ask(order));
    AHEAD_TRY(revoke_in_rest_of_share());
    return std::optional(VolumeFill{backup_, volume, std::move(*opened), std::move(stream),
                                    std::move(*ghosts), lacking_,
                                    id == VolumeId::root && has_several_ ? marker_ : ""});
  }

  const Arguments& arguments_;
  const BackupChain& backup_;
  mutable std::unique_ptr<client::DirectLink> root_;
  const std::vector<Revoke> revoked_;
  const std::string marker_ = marker_for(backup_);
  bool has_several_ = false, has_revoked_ = false, has_told_of_settings_ = false;
  std::atomic<uint64_t> names_ = 0;
  std::vector<std::string> passed_over_;
  std::map<VolumeId, const BackupVolume*> done_;
  std::set<VolumeId> with_settings_;
  std::vector<VolumeEntry> lacking_;  // that the share has, and the backup does not
};

}  // namespace

Result<uint64_t> restore(const Arguments& arguments, BackupChain& backup,
                         const std::vector<Revoke>& revoked) {
  const auto volumes = plan_restore(arguments, backup);
  AHEAD_TRY(volumes);
  AHEAD_TRY(backup.verify());
  return ShareRestore(arguments, backup, revoked).run(*volumes);
}

Result<bool> has_unfinished_restore(client::DirectLink& link, Ino root) {
  const auto folder = find_progress_folder(link, root);
  AHEAD_TRY(folder);
  return *folder != Ino::none;
}

}  // namespace ahead::tools
