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
#include "tools/admin/restore.h"

#include <deque>
#include <iostream>

#include "base/log.h"
#include "tools/admin/restorer.h"

namespace ahead::tools {
namespace {

constexpr char kProgressFolder[] = ".ahead-restore";

// Ino::none if there is none.
Result<Ino> find_progress_folder(client::DirectLink& link) {
  const auto reply = link.ask(FetchPath{link.welcome().root.ino, {kProgressFolder}});
  AHEAD_TRY(reply);
  const Ino found = reply->facts.names.at(0).names.at(0).ino;
  // Where users may write to the root, one of them could plant such a name.
  const auto inode = std::ranges::find(reply->facts.inodes, found, &Inode::ino);
  const bool ours = inode != reply->facts.inodes.end() && inode->is_folder() && inode->uid == 0;
  return ours ? found : Ino::none;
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
  Status finish(const Mutation& last) {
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
      return Error{ENOTEMPTY,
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

}  // namespace

Result<uint64_t> restore(BackupChain& backup, const std::vector<Revoke>& also_revoked,
                         client::DirectLink& link) {
  AHEAD_TRY(backup.verify());
  const Ino root = link.welcome().root.ino;
  std::vector<std::string> taken = {kProgressFolder};
  const auto snapshots = link.ask(FetchPath{root, {std::string(kSnapshotsFolder)}});
  AHEAD_TRY(snapshots);
  const bool has_snapshots = is_snapshots_folder(snapshots->facts.names.at(0).names.at(0).ino);
  if (has_snapshots) taken.emplace_back(kSnapshotsFolder);

  ResumableStream stream(link);
  AHEAD_TRY(stream.begin(backup.newest().fingerprint(), has_snapshots));
  const auto first = backup.newest().first_piece();
  AHEAD_TRY(first);
  for (const std::vector<Revoke>* orders : {&first->revocations, &also_revoked}) {
    for (const Revoke& order : *orders) AHEAD_TRY(link.ask(order));
  }
  Restorer restorer(backup, stream);
  const auto last = restorer.fill_root(root, taken);
  AHEAD_TRY(last);
  AHEAD_TRY(stream.finish(*last));
  return restorer.names();
}

Result<bool> has_unfinished_restore(client::DirectLink& link) {
  const auto folder = find_progress_folder(link);
  AHEAD_TRY(folder);
  return *folder != Ino::none;
}

}  // namespace ahead::tools
