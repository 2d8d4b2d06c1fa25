#include "tools/backup/restore_marker.h"

#include "base/log.h"
#include "tools/backup/resumable_stream.h"

namespace ahead::tools {

std::string marker_for(const BackupChain& backup) {
  return concat(kProgressFolder, "-", to_hex(backup.newest().fingerprint()));
}

std::string record_of_loss(VolumeId id) { return concat("begun-lost-", static_cast<uint32_t>(id)); }
std::string record_of_survival(VolumeId id) {
  return concat("begun-kept-", static_cast<uint32_t>(id));
}

Status set_record(client::DirectLink& root, Ino marker, const std::string& name, bool is_present) {
  const auto found = look_up(root, marker, name);
  AHEAD_TRY(found);
  if ((found->ino != Ino::none) == is_present) return {};
  const Result<Ino> ino = is_present ? root.lease() : Ino::none;
  AHEAD_TRY(ino);
  root.add({.verb = is_present ? Verb::create : Verb::remove,
            .time = wall_time().count(),
            .ino = *ino,
            .folder = marker,
            .name = name,
            .mode = is_present ? S_IFREG : 0u});
  return root.save();
}

Result<std::string> marker_of_unfinished_restore(client::DirectLink& link, Ino root) {
  const auto names = names_in(link, root);
  AHEAD_TRY(names);
  const std::string start = concat(kProgressFolder, "-");
  for (const Name& name : *names) {
    if (!name.name.starts_with(start) || name.name.size() != start.size() + to_hex(Hash{}).size())
      continue;
    const auto found = look_up(link, root, name.name);
    AHEAD_TRY(found);
    // A user must not be able to stop the backups by planting such a name.
    if (!found->is_folder() || found->uid != 0 || (found->mode & 0777) != 0700) continue;
    const auto records = names_in(link, found->ino);
    AHEAD_TRY(records);
    const auto is_record = [](const Name& one) { return one.name.starts_with("begun-"); };
    if (!records->empty() && std::ranges::all_of(*records, is_record)) return name.name;
  }
  return std::string();
}

Status tell_restore_of_loss(client::DirectLink& root, VolumeId id, bool is_lost) {
  const auto name = marker_of_unfinished_restore(root, Ino::root);
  AHEAD_TRY(name);
  if (name->empty()) return {};
  const auto marker = look_up(root, Ino::root, *name);
  AHEAD_TRY(marker);
  return set_record(root, marker->ino, record_of_loss(id), is_lost);
}

Result<bool> has_restore_met(client::DirectLink& root, const BackupChain& backup, VolumeId id) {
  const auto name = marker_of_unfinished_restore(root, Ino::root);
  AHEAD_TRY(name);
  if (*name != marker_for(backup)) return false;
  const auto marker = look_up(root, Ino::root, *name);
  AHEAD_TRY(marker);
  const auto records = names_in(root, marker->ino);
  AHEAD_TRY(records);
  const auto has = [&](const std::string& record) {
    return std::ranges::count(*records, record, &Name::name) > 0;
  };
  // Release 0.3.0 wrote the same record for a volume to which it had given another number.
  return has(record_of_survival(id)) ||
         (has(concat("begun-", static_cast<uint64_t>(root_of(id)))) && !has("begun-root"));
}

}  // namespace ahead::tools
