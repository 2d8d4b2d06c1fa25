#include "tools/backup/restorer.h"

#include "base/log.h"
#include "fs/blocks.h"
#include "fs/content/walk.h"
#include "tools/transfer/lists.h"
#include "wire/protocol/xattrs.h"

namespace ahead::tools {
namespace {

Mutation attributes_like(Ino ino, const Inode& old) {
  return {.verb = Verb::set_attributes,
          .flags = Mutation::kSetAll,
          .time = old.ctime,
          .ino = ino,
          .mode = old.mode & 07777,
          .uid = old.uid,
          .gid = old.gid,
          .atime = old.atime,
          .mtime = old.mtime};
}

}  // namespace

Status Restorer::make_tree(Ino folder, std::string_view name, const Inode& top) {
  volume_ = volume_of(top.ino);
  progress_.begin("restoring", {});
  AHEAD_TRY(read_xattrs());
  AHEAD_TRY(make_name(folder, name, top));
  return top.is_folder() ? make_all_below() : Status();
}

Result<Mutation> Restorer::fill_root(Ino root, const BackupVolume& volume,
                                     std::span<const std::string> reserved, Ghosts ghosts,
                                     std::span<const VolumeEntry> others) {
  volume_ = volume_of(volume.root);
  progress_.begin(volume.path.empty() ? "restoring" : "restoring /" + volume.path, {});
  reserved_ = reserved;
  ghosts_ = std::move(ghosts);
  root_.ino = volume.root;
  made_.emplace(volume.root, root);
  const std::string top = volume.path.empty() ? "" : "/" + volume.path;
  paths_on_way_[volume.root] = top;
  way_[top].found = volume.root;
  for (const BackupVolume& below : backup_.volumes()) {
    const std::string path = "/" + below.path;
    if (below.path.empty() || !path.starts_with(top + "/")) continue;
    for (const ListsOf& of : below.lists_above) lists_above_[of.ino] = of.lists;
    for (const XattrsOf& of : below.xattrs_above) xattrs_above_[of.ino] = of.bytes;
    size_t depth = std::ranges::count(top, '/');
    if (depth == 0 && below.share_root) way_[top].like = *below.share_root;
    if (depth > 0 && depth <= below.above.size()) way_[top].like = below.above[depth - 1];
    for (size_t end = top.size(); end != path.npos; depth++) {
      end = path.find('/', end + 1);
      Step& step = way_[path.substr(0, end)];
      step.is_volume |= end == path.npos ||
                        std::ranges::count(others, path.substr(1, end - 1), &VolumeEntry::path) > 0;
      if (step.is_volume) break;
      if (depth < below.above.size()) step.like = below.above[depth];
    }
  }
  AHEAD_TRY(read_xattrs());
  AHEAD_TRY(make_all_below());
  AHEAD_TRY(set_xattrs(root, root_));
  AHEAD_TRY(set_lists(root, root_));
  return attributes_like(root, as_wall(root_));
}

std::string Restorer::set_aside(const std::string& name) const {
  return concat(name, ".", to_hex(backup_.fingerprint()).substr(0, 16));
}

Status Restorer::read_xattrs() {
  const auto take = [this](const BackupPiece& piece) {
    for (const XattrsOf& xattrs : piece.xattrs) xattrs_.emplace(xattrs.ino, xattrs.bytes);
    for (const ListsOf& of : piece.lists) lists_.emplace(of.ino, of.lists);
    return Status();
  };
  return backup_.read_volume(volume_, take);
}

Status Restorer::make_all_below() {
  const Status made = backup_.read_volume(volume_, std::bind_front(&Restorer::make_names, this));
  progress_.end();
  AHEAD_TRY(made);
  AHEAD_TRY(make_missing_way());
  // Filling a folder changes its times, so they are set last.
  for (const Inode& folder : folders_)
    AHEAD_TRY(set_attributes(made_.at(folder.ino), as_wall(folder)));
  return {};
}

// A volume below may be from a later moment, at which this folder let fewer people through.
Inode Restorer::as_wall(const Inode& saved) {
  const auto found = paths_on_way_.find(saved.ino);
  if (found == paths_on_way_.end()) return saved;
  const std::string& path = found->second;
  Inode folder = saved;
  if (const auto step = way_.find(path); step != way_.end()) {
    const auto lists = lists_above_.find(step->second.like.ino);
    folder = closed_like(folder, step->second.like,
                         lists == lists_above_.end() ? nullptr : &lists->second.access);
  }
  for (auto [ghost, end] = ghosts_.equal_range(path); ghost != end; ++ghost)
    folder = closed_like(folder, ghost->second.inode, &ghost->second.lists.access);
  if (folder.mode == saved.mode && folder.uid == saved.uid) return saved;
  progress_.warn(
      (path.empty() ? "/" : path) +
      " had been closed since its snapshot, so it is closed here too, for the volumes below it.");
  return folder;
}

Inode Restorer::closed_like(Inode folder, const Inode& later, const std::string* list) {
  if (!later.is_folder()) return folder;
  constexpr uint32_t kPassers = S_IXGRP | S_IXOTH;
  const bool has_same_list =
      list ? *list == lists_[folder.ino].access
           : later.ctime == folder.ctime ||
                 (!later.has_list(ListKind::access) && !folder.has_list(ListKind::access));
  const bool is_alike = has_same_list && later.uid == folder.uid && later.gid == folder.gid;
  const uint32_t passers = (is_alike ? later.mode : later.mode_without_list()) & kPassers;
  if (passers == kPassers || (is_alike && !(folder.mode & kPassers & ~passers))) return folder;
  if (list && later.uid == folder.uid && later.gid == folder.gid &&
      !may_grant_more(list_under(folder.mode, lists_[folder.ino].access),
                      list_under(later.mode, *list)))
    return folder;
  folder.mode &= ~(S_IRWXG | S_IRWXO) | (has_same_list && later.gid == folder.gid ? later.mode : 0);
  if (later.uid != folder.uid) folder.uid = 0;
  return folder;
}

Status Restorer::make_names(const BackupPiece& piece) {
  std::unordered_map<Ino, const Inode*> inodes;
  for (const Inode& inode : piece.inodes) inodes.emplace(inode.ino, &inode);
  if (inodes.contains(root_.ino)) root_ = *inodes.at(root_.ino);
  for (const Names& page : piece.pages) {
    if (!made_.contains(page.folder)) continue;  // it is outside the tree that is wanted
    for (const Name& name : page.names) {
      const Inode& inode = *inodes.at(name.ino);
      if (inode.is_symlink() && target_of(inode).empty()) {
        progress_.warn("Left out the symlink '" + name.name + "', whose target is only a NUL.");
        continue;
      }
      AHEAD_TRY(make_name(made_.at(page.folder), name_for(page.folder, name.name, inode), inode));
    }
  }
  return {};
}

std::string Restorer::name_for(Ino folder, const std::string& name, const Inode& old) {
  const auto above = paths_on_way_.find(folder);
  const bool is_on_way = above != paths_on_way_.end();
  const std::string path = is_on_way ? above->second + "/" + name : "";
  const auto step = is_on_way ? way_.find(path) : way_.end();
  if (step != way_.end()) {
    const bool fits = old.is_folder() && (!step->second.is_volume || old.size == 0);
    if (!fits) {
      constexpr size_t kMostKept = 200;
      const std::string other =
          set_aside(concat(name.substr(0, kMostKept), ".old-", std::distance(way_.begin(), step)));
      progress_.warn("What was at " + step->first + " before a volume was made there is now " +
                     other + ".");
      return other;
    }
    step->second.found = old.ino;
  }
  if (step != way_.end() || (is_on_way && old.is_folder() && ghosts_.contains(path)))
    paths_on_way_[old.ino] = path;
  return folder == root_.ino && std::ranges::count(reserved_, name) > 0 ? set_aside(name) : name;
}

Status Restorer::make_missing_way() {
  // They stand for folders that the backup lacks, and no inode of a share has such a number.
  uint64_t stand_in = UINT64_MAX;
  for (auto& [path, step] : way_) {
    if (step.found != Ino::none || step.is_volume) continue;
    Inode folder = step.like;
    if (!lists_above_.contains(folder.ino)) folder.mode = folder.mode_without_list();
    if (!folder.is_folder()) {
      const Time now = wall_time().count();
      folder = {.mode = S_IFDIR | 0700, .links = 2, .atime = now, .mtime = now, .ctime = now};
      progress_.warn("The backup lacks the folder " + path + ", which is now root's alone.");
    }
    folder.ino = step.found = Ino{stand_in--};
    lists_[folder.ino] = lists_above_[step.like.ino];
    xattrs_[folder.ino] = xattrs_above_[step.like.ino];
    if (ghosts_.contains(path)) paths_on_way_[folder.ino] = path;
    const size_t slash = path.rfind('/');
    AHEAD_TRY(
        make_name(made_.at(way_.at(path.substr(0, slash)).found), path.substr(slash + 1), folder));
  }
  return {};
}

Status Restorer::make_name(Ino folder, std::string_view name, const Inode& old) {
  names_++;
  progress_.advance({1});
  Mutation naming{.verb = Verb::link, .time = old.ctime, .folder = folder, .name = name};
  if (const auto made = made_.find(old.ino); made != made_.end()) {
    naming.ino = made->second;
    return sink_.make(naming, old);
  }
  const auto ino = sink_.next_ino();
  AHEAD_TRY(ino);
  naming.verb = Verb::create;
  naming.flags = Mutation::kInheritsNoList;
  naming.ino = *ino;
  naming.mode = old.mode & S_IFMT;  // closed to all until it has its owner
  if (old.is_symlink()) naming.data = target_of(old);
  AHEAD_TRY(sink_.make(naming, old));
  if (old.links > 1) made_.emplace(old.ino, naming.ino);
  if (old.is_folder()) {
    folders_.push_back(old);
    return {};
  }
  if (old.is_file()) AHEAD_TRY(write_content(naming.ino, old));
  return set_attributes(naming.ino, old);
}

// The servers of 0.1 took targets that hold a NUL. No program could see past it.
std::string_view Restorer::target_of(const Inode& symlink) const {
  const std::string_view target = backup_.chunk(symlink.content);
  return target.substr(0, target.find('\0'));
}

Status Restorer::write_content(Ino ino, const Inode& old) {
  // A write of no bytes lengthens a file without leaving a hole.
  const bool is_dense = old.hole_blocks == 0;
  uint64_t end = 0;
  TreeWalk walk(old.content, old.size);
  while (const auto node = walk.next()) {
    const std::string_view chunk = backup_.chunk(node->hash);
    if (node->height > 0) {
      walk.enter(*node, chunk);
      continue;
    }
    progress_.advance({.bytes = chunk.size()});
    if (is_dense && node->offset >= end + kBlockBytes)
      AHEAD_TRY(sink_.prepare({.verb = Verb::write, .ino = ino, .offset = node->offset}, old));
    end = node->offset + chunk.size();
    AHEAD_TRY(
        sink_.make({.verb = Verb::write, .ino = ino, .offset = node->offset, .data = chunk}, old));
  }
  const Verb growth = is_dense && end < old.size ? Verb::write : Verb::resize;
  return sink_.make({.verb = growth, .ino = ino, .offset = old.size}, old);
}

// They also took any bytes as extended attributes. Clients read malformed ones as none.
Status Restorer::set_xattrs(Ino ino, const Inode& old) {
  if (!old.has_xattrs || (!old.is_file() && !old.is_folder())) return {};
  const Xattrs xattrs = only_valid(decode_xattrs(xattrs_[old.ino]));
  if (xattrs.empty()) return {};
  return sink_.make({.verb = Verb::set_xattrs, .ino = ino, .data = encode_xattrs(xattrs)}, old);
}

// The access list stays closed until the mode is set, with the owner.
Status Restorer::set_lists(Ino ino, const Inode& old) {
  const auto found = lists_.find(old.ino);
  if (found == lists_.end()) return {};
  AccessLists lists = found->second;
  if (!lists.access.empty()) give_mode(lists.access, S_IRWXU);
  for (const ListKind kind : kListKinds) {
    if (!lists[kind].empty()) AHEAD_TRY(sink_.make(setting_of_list(ino, kind, lists[kind]), old));
  }
  return {};
}

Status Restorer::set_attributes(Ino ino, const Inode& old) {
  AHEAD_TRY(set_xattrs(ino, old));
  AHEAD_TRY(set_lists(ino, old));
  return sink_.make(attributes_like(ino, old), old);
}

}  // namespace ahead::tools
