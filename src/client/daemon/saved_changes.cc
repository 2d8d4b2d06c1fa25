#include "client/daemon/saved_changes.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <dirent.h>

#include "client/cache/index.h"

namespace ahead::client {
namespace {

using Kind = SavedChange::Kind;

std::vector<SavedChange> changed_names(const Index& index, const Facts& facts,
                                       std::span<const Inode> inodes) {
  absl::flat_hash_set<Ino> removed(facts.gone.begin(), facts.gone.end());
  for (const Inode& inode : inodes) {
    if (inode.links == 0) removed.insert(inode.ino);
  }
  std::vector<SavedChange> changes;
  for (const Names& names : facts.names) {
    if (names.kind != Names::Kind::changes) continue;
    const std::optional<Inode> folder = index.last_known(names.folder);
    const bool is_overtaken = folder && folder->content_version >= names.version;  // by a fetch
    for (const auto& [name, ino, type] : names.names) {
      std::optional<Ino> before = index.view().find_name(names.folder, name);
      if (is_overtaken && before == ino) before.reset();
      const std::optional<Inode> old = before ? index.last_known(*before) : std::nullopt;
      changes.push_back({.kind = Kind::name,
                         .folder = names.folder,
                         .ino = ino,
                         .is_folder = type == DT_DIR,
                         .name = name,
                         .before = before,
                         .was_folder = old && old->is_folder(),
                         .was_last_name = before && removed.contains(*before),
                         .names_version = names.version});
    }
  }
  join_renames(changes);
  return changes;
}

}  // namespace

void join_renames(std::vector<SavedChange>& changes) {
  absl::flat_hash_map<std::pair<Ino, Ino>, SavedChange*> arrivals;
  for (SavedChange& change : changes) {
    if (change.ino != Ino::none) arrivals[{change.folder, change.ino}] = &change;
  }
  for (SavedChange& change : changes) {
    if (change.ino != Ino::none || !change.before) continue;
    if (const auto arrival = arrivals.extract(std::pair(change.folder, *change.before)))
      arrival.mapped()->former_name = std::exchange(change.name, {});
  }
  std::erase_if(changes, [](const SavedChange& change) { return change.name.empty(); });
}

std::vector<SavedChange> saved_changes(const Index& index, const Facts& facts,
                                       std::span<const Inode> inodes, bool is_by_mount) {
  std::vector<SavedChange> changes = changed_names(index, facts, inodes);
  absl::flat_hash_map<Ino, size_t> named;
  for (size_t i = 0; i < changes.size(); i++) named[changes[i].ino] = i;
  for (const Inode& inode : inodes) {
    if (inode.links == 0) continue;
    const std::optional<Inode> old = index.last_known(inode.ino);
    const auto naming = named.find(inode.ino);
    const bool is_named = naming != named.end();
    const Versions versions = Versions::of(inode);
    const bool is_written = inode.is_file() && (!old || old->version >= inode.version ||
                                                old->content_version != inode.content_version);
    // A new name changes its inode's attributes and its folder's, which is no news of its own.
    if (!is_written && is_named) {
      changes[naming->second].versions = versions;
      continue;
    }
    if (inode.is_folder() && (!old || !versions.has_new_attributes(Versions::of(*old)))) continue;
    changes.push_back(
        {.kind = is_written ? Kind::content : Kind::attributes,
         .folder = is_named ? changes[naming->second].folder : index.home_of(inode.ino),
         .ino = inode.ino,
         .is_folder = inode.is_folder(),
         .versions = versions});
  }
  for (SavedChange& change : changes) change.is_by_mount = is_by_mount;
  return changes;
}

std::vector<SavedChange> saved_closes(const Index& index, std::span<const ClosedFile> files) {
  std::vector<SavedChange> changes;
  for (const auto& [ino, content, folder, time] : files) {
    changes.push_back({.kind = Kind::close,
                       .folder = folder == Ino::none ? index.home_of(ino) : folder,
                       .ino = ino,
                       .versions = Versions{.content = content},
                       .closed_at = time,
                       .is_for_one_folder = folder != Ino::none});
  }
  return changes;
}

}  // namespace ahead::client
