#include "tools/backup/resumable_stream.h"

#include <iostream>

#include "tools/control/look_up.h"

namespace ahead::tools {

Result<Ino> find_progress_folder(client::DirectLink& link, Ino root) {
  const auto found = look_up(link, root, kProgressFolder);
  AHEAD_TRY(found);
  // Where users may write to the root, one of them could plant such a name, or give it to a folder
  // of root's.
  if (!found->is_folder() || found->uid != 0 || (found->mode & 0777) != 0700) return Ino::none;
  const auto records = names_in(link, found->ino);
  AHEAD_TRY(records);
  const auto is_count = [](const Name& record) { return record.name.starts_with("saved-"); };
  return std::ranges::any_of(*records, is_count) ? found->ino : Ino::none;
}

Status ResumableStream::begin(const Hash& fingerprint, Ino folder) {
  const std::string backup_name = "backup-" + to_hex(fingerprint);
  const auto lease = link_.lease();
  AHEAD_TRY(lease);
  next_record_ino_ = static_cast<uint64_t>(*lease);
  if (folder != Ino::none) return resume(folder, backup_name);
  folder_ = in_volume(volume_of(root_), next_record_ino_++);
  // The share stays closed to users until finish() gives the root its own owner and mode.
  link_.add({.verb = Verb::set_attributes,
             .flags = Mutation::kSetUid | Mutation::kSetMode,
             .time = wall_time().count(),
             .ino = root_,
             .mode = 0700,
             .uid = 0});
  const Inode& root = link_.welcome().root;
  for (const ListKind kind : kListKinds) {
    if (root.has_list(kind)) link_.add(setting_of_list(root_, kind, ""));
  }
  if (root.has_xattrs)
    link_.add({.verb = Verb::set_xattrs, .time = wall_time().count(), .ino = root_});
  link_.add({.verb = Verb::create,
             .time = wall_time().count(),
             .ino = folder_,
             .folder = root_,
             .name = kProgressFolder,
             .mode = S_IFDIR | 0700});
  record(backup_name);
  link_.add(creation_of(count_name(0)));
  return link_.save();
}

Result<Ino> ResumableStream::next_ino() {
  if (next_ino_ % lease_size_in(volume_of(root_)) != 0)
    return in_volume(volume_of(root_), next_ino_++);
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

Status ResumableStream::make(const Mutation& mutation, const Inode& old) {
  if (++made_ <= recorded_) return {};
  link_.add(mutation, old);
  if (!link_.batch_is_full()) return {};
  record_count();
  return link_.send_batch();
}

Status ResumableStream::prepare(const Mutation& mutation, const Inode& old) {
  if (made_ >= recorded_) link_.add(mutation, old);
  return {};
}

Status ResumableStream::save() {
  record_count();
  return link_.save();
}

Status ResumableStream::finish(const std::vector<Mutation>& last, const std::string& marker) {
  if (!marker.empty()) {
    Mutation creation = creation_of(marker);
    creation.folder = root_;
    creation.mode = S_IFDIR | 0700;
    link_.add(creation);
    // A user could give an empty folder of root's that name.
    Mutation first_record = creation_of("begun-share");
    first_record.folder = creation.ino;
    link_.add(first_record);
  }
  record_count();
  records_.push_back(count_name(recorded_));
  for (const std::string& name : records_) {
    link_.add({.verb = Verb::remove, .time = wall_time().count(), .folder = folder_, .name = name});
  }
  link_.add({.verb = Verb::remove,
             .flags = Mutation::kFolder,
             .time = wall_time().count(),
             .folder = root_,
             .name = kProgressFolder});
  for (const Mutation& mutation : last) link_.add(mutation);
  return link_.save();
}

Status ResumableStream::resume(Ino folder, const std::string& backup_name) {
  folder_ = folder;
  const auto listing = names_in(link_, folder);
  AHEAD_TRY(listing);
  for (const Name& record : *listing) {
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

Mutation ResumableStream::creation_of(std::string_view name) {
  return {.verb = Verb::create,
          .time = wall_time().count(),
          .ino = in_volume(volume_of(root_), next_record_ino_++),
          .folder = folder_,
          .name = name,
          .mode = S_IFREG};
}

void ResumableStream::record_count() {
  const std::string from = count_name(std::exchange(recorded_, made_)), to = count_name(made_);
  link_.add({.verb = Verb::rename,
             .time = wall_time().count(),
             .folder = folder_,
             .name = from,
             .to_folder = folder_,
             .to_name = to});
}

}  // namespace ahead::tools
