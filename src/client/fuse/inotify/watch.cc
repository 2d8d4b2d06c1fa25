#include "client/fuse/inotify/watch.h"

#include <dirent.h>

namespace ahead::client::mount {

Result<Watch> Watch::on(Share& share, const Inode& inode) {
  Watch watch{.own = {inode.ino, inode.is_folder(), Versions::of(inode)}};
  const auto listing = inode.is_folder() ? share.listing(inode) : std::vector<char>();
  AHEAD_TRY(listing);
  for (size_t at = 0; at < listing->size();) {
    const auto& name = reinterpret_cast<const ListedName&>((*listing)[at]);
    Entry& entry = watch.entries[std::string(name.name())] = {name.ino, name.type == DT_DIR};
    if (Inode file; share.cache().find_inode(name.ino, file)) entry.versions = Versions::of(file);
    at += name.bytes();
  }
  return watch;
}

std::vector<SavedChange> Watch::changes_until(const Watch& now) const {
  using Kind = SavedChange::Kind;
  std::vector<SavedChange> names, others;
  const auto change_of = [&](Kind kind, const std::string& name, const Entry& entry) {
    return SavedChange{.kind = kind,
                       .folder = own.ino,
                       .ino = entry.ino,
                       .is_folder = entry.is_folder,
                       .versions = entry.versions,
                       .name = name};
  };
  const auto compare = [&](const std::string& name, const Entry& old, const Entry& entry) {
    if (!entry.versions || (entry.is_folder && !old.versions)) return;
    if (!entry.is_folder && (!old.versions || entry.versions->content > old.versions->content)) {
      others.push_back(change_of(Kind::content, name, entry));
    } else if (entry.versions->has_new_attributes(*old.versions)) {
      others.push_back(change_of(Kind::attributes, name, entry));
    }
  };
  compare("", own, now.own);
  for (const auto& [name, entry] : entries) {
    if (!now.entries.contains(name))
      names.push_back({.kind = Kind::name, .folder = own.ino, .name = name, .before = entry.ino});
  }
  for (const auto& [name, entry] : now.entries) {
    const auto old = entries.find(name);
    const bool is_new = old == entries.end() || old->second.ino != entry.ino;
    if (is_new)
      names.push_back(change_of(Kind::name, name, entry.is_folder ? entry : Entry{entry.ino}));
    compare(name, is_new ? Entry{} : old->second, entry);
  }
  join_renames(names);
  std::ranges::move(others, std::back_inserter(names));
  return names;
}

}  // namespace ahead::client::mount
