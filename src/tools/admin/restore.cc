// A backup and the ranges of inode numbers that were leased for it determine one sequence of
// mutations. So a restore that was interrupted can be resumed by making the same sequence again,
// and skipping as many as were saved. The share itself records that, as names in a folder:
//
//   /.ahead-restore/backup-HASH   which backup this is
//                   lease-FIRST   each range of inode numbers that is in use
//                   saved-COUNT   how many mutations have been made
//
// Each batch ends by renaming saved-COUNT. A batch passes whole or not at all, so the count is
// exact, and a batch fails if another restore, or a late batch of an earlier one, has moved it.
//
// Volumes are restored one after another, each in that way. If there are several, the root volume's
// last batch leaves a file /.ahead-restore-HASH until they are all done. It tells a later run that
// a volume which is not empty is this restore's own work.
#include "tools/admin/restore.h"

#include <deque>
#include <iostream>

#include "base/log.h"
#include "tools/admin/restorer.h"
#include "tools/admin/volumes.h"

namespace ahead::tools {
namespace {

constexpr char kProgressFolder[] = ".ahead-restore";

// Ino::none if there is none.
Result<Ino> find_progress_folder(client::DirectLink& link) {
  const auto found = look_up(link, link.welcome().root.ino, kProgressFolder);
  AHEAD_TRY(found);
  // Where users may write to the root, one of them could plant such a name.
  return found->is_folder() && found->uid == 0 ? found->ino : Ino::none;
}

// Sends a restore's mutations, less those that an earlier run saved, and records how far it is.
class ResumableStream final : public MutationSink {
 public:
  explicit ResumableStream(client::DirectLink& link) : link_(link) {}

  Status begin(const Hash& fingerprint, bool has_snapshots) {
    const std::string backup_name = "backup-" + to_hex(fingerprint);
    const auto folder = find_progress_folder(link_);
    AHEAD_TRY(folder);
    if (*folder == Ino::none && link_.welcome().root.size > uint64_t{has_snapshots}) {
      return Error{ENOTEMPTY, "the share is not empty: restore into a new cluster, or give --path"};
    }
    const auto lease = link_.lease();
    AHEAD_TRY(lease);
    next_record_ino_ = static_cast<uint64_t>(*lease);
    if (*folder != Ino::none) return resume(*folder, backup_name);
    folder_ = in_volume(volume_of(root_), next_record_ino_++);
    // The share stays closed to users until finish() gives the root its own owner and mode.
    link_.add({.verb = Verb::set_attributes,
               .flags = Mutation::kSetUid | Mutation::kSetMode,
               .time = now(),
               .ino = root_,
               .mode = 0700,
               .uid = 0});
    link_.add({.verb = Verb::create,
               .time = now(),
               .ino = folder_,
               .folder = root_,
               .name = kProgressFolder,
               .mode = S_IFDIR | 0700});
    record(backup_name);
    link_.add(creation_of(count_name(0)));
    return link_.save();
  }

  Result<Ino> next_ino() override {
    if (next_ino_ % kLeaseInos != 0) return in_volume(volume_of(root_), next_ino_++);
    if (leases_.empty()) {
      const auto lease = link_.lease();
      AHEAD_TRY(lease);
      leases_.push_back(static_cast<uint64_t>(*lease));
      record(concat("lease-", leases_.back()));
    }
    next_ino_ = leases_.front();
    leases_.pop_front();
    return in_volume(volume_of(root_), next_ino_++);
  }

  Status make(const Mutation& mutation) override {
    if (++made_ <= recorded_) return {};
    link_.add(mutation);
    if (!link_.batch_is_full()) return {};
    record_count();
    return link_.send_batch();
  }

  // Removing the records changes the root's times, so `last` sets those in the same batch.
  Status finish(const Mutation& last, const std::string& marker) {
    if (!marker.empty()) {
      Mutation creation = creation_of(marker);
      creation.folder = root_;
      link_.add(creation);
    }
    record_count();
    records_.push_back(count_name(recorded_));
    for (const std::string& name : records_) {
      link_.add({.verb = Verb::remove, .time = now(), .folder = folder_, .name = name});
    }
    link_.add({.verb = Verb::remove,
               .flags = Mutation::kFolder,
               .time = now(),
               .folder = root_,
               .name = kProgressFolder});
    link_.add(last);
    return link_.save();
  }

 private:
  static Time now() { return wall_time().count(); }
  static std::string count_name(uint64_t count) { return concat("saved-", count); }

  Status resume(Ino folder, const std::string& backup_name) {
    folder_ = folder;
    const auto listing = link_.ask(FetchListing{folder});
    AHEAD_TRY(listing);
    for (const Name& record : listing->facts.names.at(0).names) {
      const uint64_t number = std::strtoull(&record.name[record.name.find('-') + 1], nullptr, 10);
      if (record.name.starts_with("saved-")) {
        recorded_ = number;
        continue;
      }
      records_.push_back(record.name);
      if (record.name.starts_with("lease-")) leases_.push_back(number);
    }
    if (!std::ranges::count(records_, backup_name)) {
      return Error{EBUSY,
                   "the share is half restored from another backup: finish that one, "
                   "or restore into a new cluster"};
    }
    std::ranges::sort(leases_);  // later leases have higher numbers
    std::cout << "Resuming a restore that was interrupted.\n";
    return {};
  }

  Mutation creation_of(std::string_view name) {
    return {.verb = Verb::create,
            .time = now(),
            .ino = in_volume(volume_of(root_), next_record_ino_++),
            .folder = folder_,
            .name = name,
            .mode = S_IFREG};
  }

  void record(const std::string& name) { link_.add(creation_of(records_.emplace_back(name))); }

  void record_count() {
    const std::string from = count_name(std::exchange(recorded_, made_)), to = count_name(made_);
    link_.add({.verb = Verb::rename,
               .time = now(),
               .folder = folder_,
               .name = from,
               .to_folder = folder_,
               .to_name = to});
  }

  client::DirectLink& link_;
  const Ino root_ = link_.welcome().root.ino;
  Ino folder_{};
  std::vector<std::string> records_;  // the names in it, but for the count's
  uint64_t next_record_ino_ = 0;
  std::deque<uint64_t> leases_;  // recorded, and not yet begun in this run
  uint64_t next_ino_ = 0;
  uint64_t made_ = 0, recorded_ = 0;
};

class ShareRestore {
 public:
  ShareRestore(const Arguments& arguments, const BackupChain& backup, std::vector<Revoke> revoked)
      : arguments_(arguments), backup_(backup), revoked_(std::move(revoked)) {}

  Result<uint64_t> run(const std::vector<BackupVolume>& volumes) {
    if (volumes.size() > 1) {
      marker_ = concat(kProgressFolder, "-", to_hex(fingerprint_));
      const auto link = reach_as_administrator(arguments_);
      AHEAD_TRY(link);
      const auto marker = look_up(**link, Ino::root, marker_);
      AHEAD_TRY(marker);
      is_resuming_ = marker->is_file() && marker->uid == 0;
    }
    for (const BackupVolume& volume : volumes) {
      const auto id = find_or_create(volume);
      const Status filled = id ? fill(*id, volume) : id.error();
      if (filled) continue;
      if (volume.path.empty()) return filled.error();
      return Error{filled.error().code, "/" + volume.path + ": " + filled.error().message};
    }
    if (marker_.empty()) return names_;
    AHEAD_TRY(keeping_times_of({}, [&](client::DirectLink& link) {
      return link.make({.verb = Verb::remove, .folder = Ino::root, .name = marker_});
    }));
    return names_;
  }

 private:
  // For a change to the folder's names that is no part of what was backed up.
  Status keeping_times_of(std::span<const std::string> path,
                          const std::function<Status(client::DirectLink&)>& change) {
    const auto root = reach_as_administrator(arguments_);
    AHEAD_TRY(root);
    const auto folder = look_up_folder(**root, path);
    AHEAD_TRY(folder);
    const auto link = reach_as_administrator(arguments_, volume_of(folder->ino));
    AHEAD_TRY(link);
    AHEAD_TRY(change(**link));
    AHEAD_TRY((*link)->make({.verb = Verb::set_attributes,
                             .flags = Mutation::kSetMtime,
                             .ino = folder->ino,
                             .mtime = folder->mtime}));
    return (*link)->save();
  }

  Result<VolumeTable> table() const {
    const auto link = reach_as_administrator(arguments_);
    AHEAD_TRY(link);
    return read_volume_table(arguments_, **link);
  }

  // A new one goes on the group of the same number, if this cluster has one. It is closed to users.
  Result<VolumeId> find_or_create(const BackupVolume& volume) {
    const auto before = table();
    AHEAD_TRY(before);
    if (const auto found = volume_at(*before, volume.path)) return found->id;
    Arguments::Values order = {{"DIR", {arguments_.text("DIR")}},
                               {"--patience", {arguments_.text("--patience")}},
                               {"PATH", {volume.path}},
                               {"--owner", {"0:0"}},
                               {"--mode", {"700"}},
                               {"--group", {}}};
    if (before->find_group(volume.group)) order["--group"] = {std::to_string(volume.group)};
    auto above = names_on(volume.path);
    AHEAD_TRY(above);
    above->pop_back();
    AHEAD_TRY(keeping_times_of(
        *above, [&](client::DirectLink&) { return create_volume(Arguments(order)); }));
    const auto after = table();
    AHEAD_TRY(after);
    const auto made = volume_at(*after, volume.path);
    AHEAD_TRY(made);
    return made->id;
  }

  Status fill(VolumeId id, const BackupVolume& volume) {
    const auto opened = reach_as_administrator(arguments_, id);
    AHEAD_TRY(opened);
    client::DirectLink& link = **opened;
    const auto snapshots = look_up(link, root_of(id), std::string(kSnapshotsFolder));
    AHEAD_TRY(snapshots);
    const bool has_snapshots = is_snapshots_folder(snapshots->ino);
    std::vector<std::string> taken = {kProgressFolder};
    if (has_snapshots) taken.emplace_back(kSnapshotsFolder);

    ResumableStream stream(link);
    const Status begun = stream.begin(fingerprint_, has_snapshots);
    if (!begun) return is_resuming_ && begun.error().code == ENOTEMPTY ? Status() : begun;
    for (const Revoke& order : revoked_) AHEAD_TRY(link.ask(order));
    Restorer restorer(backup_, stream);
    const auto last = restorer.fill_root(root_of(id), volume.root, taken);
    AHEAD_TRY(last);
    AHEAD_TRY(stream.finish(*last, id == VolumeId::root ? marker_ : ""));
    names_ += restorer.names();
    return {};
  }

  const Arguments& arguments_;
  const BackupChain& backup_;
  const Hash fingerprint_ = backup_.newest().fingerprint();
  const std::vector<Revoke> revoked_;
  std::string marker_;
  bool is_resuming_ = false;
  uint64_t names_ = 0;
};

}  // namespace

Result<uint64_t> restore(const Arguments& arguments, BackupChain& backup,
                         const std::vector<Revoke>& also_revoked) {
  std::vector<BackupVolume> volumes = backup.volumes();
  if (arguments.has("--volume")) {
    const auto names = names_on(arguments.text("--volume"));
    AHEAD_TRY(names);
    std::erase_if(volumes, [&](const BackupVolume& one) { return one.path != joined(*names); });
    if (volumes.empty()) return Error{ENOENT, "the backup holds no volume /" + joined(*names)};
  }
  AHEAD_TRY(backup.verify());
  auto first = backup.newest().first_piece();
  AHEAD_TRY(first);
  std::ranges::copy(also_revoked, std::back_inserter(first->revocations));
  return ShareRestore(arguments, backup, std::move(first->revocations)).run(volumes);
}

Result<Inode> look_up(client::DirectLink& link, Ino folder, const std::string& name) {
  Inode found;
  AHEAD_TRY(link.ask(FetchPath{folder, {name}}, [&](const Reply& reply, bool) {
    for (const Names& step : reply.facts.names) found.ino = step.names.at(0).ino;
    const auto inode = std::ranges::find(reply.facts.inodes, found.ino, &Inode::ino);
    if (inode != reply.facts.inodes.end()) found = *inode;
    return Status();
  }));
  return found;
}

Result<Inode> look_up_folder(client::DirectLink& link, std::span<const std::string> names) {
  Inode folder = link.welcome().root;
  for (size_t depth = 0; depth < names.size(); depth++) {
    const auto found = look_up(link, folder.ino, names[depth]);
    AHEAD_TRY(found);
    if (!found->is_folder())
      return Error{ENOTDIR, "the share has no folder /" + joined(names.first(depth + 1))};
    folder = *found;
  }
  return folder;
}

Result<bool> has_unfinished_restore(client::DirectLink& link) {
  const auto folder = find_progress_folder(link);
  AHEAD_TRY(folder);
  return *folder != Ino::none;
}

}  // namespace ahead::tools
