#include "tools/backup/backup_replacing.h"

#include <sys/stat.h>

#include <iostream>

#include "base/units.h"
#include "tools/backup/backup_chain.h"
#include "tools/backup/backup_shelf.h"

namespace ahead::tools {
namespace {

// Those that `old` holds and `kept` does not. A number is another volume's if group 1 has gone back
// in time, so a different path must be explained by a renaming.
std::vector<BackupVolume> volumes_dropped(const BackupPiece& old,
                                          const std::vector<VolumeEntry>& kept,
                                          const VolumeTable& table) {
  std::vector<BackupVolume> dropped =
      old.volumes.empty() ? std::vector<BackupVolume>(1) : old.volumes;
  std::erase_if(dropped, [&](const BackupVolume& volume) {
    const auto same = std::ranges::find(kept, volume_of(volume.root), &VolumeEntry::id);
    const VolumeEntry* const entry = table.find(volume_of(volume.root));
    return same != kept.end() && (same->path == volume.path || (entry && entry->namings > 0));
  });
  return dropped;
}

struct Extent {
  uint64_t names = 0, content_bytes = 0;  // of the share, as the whole chain shows it
  std::optional<uint64_t> file_bytes;     // of a full backup
};

Result<Extent> check(const std::string& path) {
  auto chain = BackupChain::open(path);
  AHEAD_TRY(chain);
  AHEAD_TRY(chain->verify(BackupReader::Check::nothing));
  AHEAD_TRY(chain->check_listings());
  Extent extent{chain->names(), chain->content_bytes()};
  if (chain->files().size() == 1) extent.file_bytes = chain->newest().bytes();
  return extent;
}

// The size of an incremental backup says how busy its day was, and not what the share holds.
Result<bool> is_less_than_half(const Extent& now, const BackupReader& old) {
  const auto head = old.first_piece();
  if (now.file_bytes && head && head->base.empty()) return *now.file_bytes < old.bytes() / 2;
  const Result<Extent> before = check(old.path());
  AHEAD_TRY(before);
  return now.names < before->names / 2 || now.content_bytes < before->content_bytes / 2;
}

}  // namespace

void Replaced::note_lacking(const std::vector<BackupVolume>& lacking) {
  const auto held =
      std::ranges::find_first_of(volumes, lacking, {}, &BackupVolume::root, &BackupVolume::root);
  if (held != volumes.end()) lacking_volume = held->path;
}

// `backup` and `restore` take the same arguments, and after a disaster it is easy to type the first
// for the second. So only a backup of this same cluster is replaced, and of no other volumes.
Result<std::optional<Replaced>> check_what_would_be_replaced(
    const std::string& path, ClusterId cluster, const std::vector<VolumeEntry>& volumes,
    const VolumeTable& table) {
  struct stat status;
  const bool exists = ::stat(path.c_str(), &status) == 0;
  if (!exists && errno != ENOENT) return system_error(path);
  if (!exists || status.st_size == 0) return std::optional<Replaced>();
  const auto old = BackupReader::open(path);
  const auto first = old ? old->first_piece() : old.error();
  if (first && first->cluster == cluster) {
    Replaced replaced{*old, first->moment, first->volumes};
    for (const BackupVolume& dropped : volumes_dropped(*first, volumes, table)) {
      const VolumeEntry* const entry = table.find(volume_of(dropped.root));
      const bool has_successor = std::ranges::count(volumes, dropped.path, &VolumeEntry::path) > 0;
      if (!has_successor && (!entry || !entry->is_deleted())) {
        return Error{EEXIST, path + " holds the volume /" + dropped.path +
                                 ", which the new backup would not, and was left as it is: choose "
                                 "another name"};
      }
      replaced.deleted_volume = dropped.path;
    }
    return std::optional(replaced);
  }
  const std::string what = !first ? first.error().message
                           : first->cluster == ClusterId{}
                               ? path + " is a backup from 0.1, perhaps of another cluster"
                               : path + " is a backup of another cluster";
  return Error{EEXIST, what +
                           ", and was left as it is. Did you mean `ahead restore`? If not, "
                           "choose another name, or remove that file first"};
}

Status put_in_place(BackupWriter& writer, const std::string& path, Time moment,
                    const std::optional<Replaced>& old) {
  // A server that cannot read its disk must not cost the operator the last good backup.
  Extent written;
  AHEAD_TRY(assign(written, check(writer.partial_path())));
  // The nightly backup after a mistaken `rm -rf` must not destroy the one that is now needed.
  const Result<bool> is_less = old ? is_less_than_half(written, old->file) : false;
  const bool has_shrunk = !is_less || *is_less;
  const bool is_earlier = old && moment < old->moment;
  // The incremental backups of an earlier release know a padded base by another fingerprint.
  const bool is_padded =
      old && old->file.fingerprint() != old->file.fingerprint(BackupReader::Padding::counted);
  const bool keeps_old = has_shrunk || is_earlier || is_padded ||
                         (old && (old->deleted_volume || old->lacking_volume));
  const std::string kept = !old        ? ""
                           : keeps_old ? name_for_good(old->file)
                                       : name_while_needed(old->file);
  AHEAD_TRY(writer.finish(kept));
  std::cout << "Wrote " << format_size(writer.bytes()) << " to " << path << ".\n";
  if (const Status cleared = clear_shelf(path); !cleared)
    std::cerr << "Replaced backups could not be cleared away: " << cleared.error().message << ".\n";
  if (old && old->deleted_volume) {
    std::cerr << "The backup before it holds the former volume /" << *old->deleted_volume
              << ", and has been kept as " << kept << ".\n";
  } else if (old && old->lacking_volume) {
    std::cerr << "The backup before it holds /" << *old->lacking_volume << ", and has been kept as "
              << kept << ".\n";
  } else if (!is_less) {
    std::cerr << "The backup before it could not be compared (" << is_less.error().message
              << "), and has been kept as " << kept << ".\n";
  } else if (has_shrunk || is_earlier) {
    std::cerr << "That is " << (has_shrunk ? "less than half of" : "of an earlier moment than")
              << " the backup before it, which has been kept as " << kept << ".\n";
  } else if (is_padded) {
    std::cout << "The backup before it is padded with zeros, and has been kept as " << kept
              << ".\n";
  } else if (old && ::access(kept.c_str(), F_OK) == 0) {
    std::cout << "The backup before it stays as " << kept << " while incremental ones need it.\n";
  }
  return {};
}

}  // namespace ahead::tools
