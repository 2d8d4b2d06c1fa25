#include "tools/admin/restorer.h"

#include "fs/content/walk.h"
#include "wire/protocol/xattrs.h"

namespace ahead::tools {
namespace {

// Its pieces have been checked already.
constexpr auto kUnchecked = BackupReader::Check::nothing;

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
  AHEAD_TRY(read_xattrs());
  AHEAD_TRY(make_name(folder, name, top));
  return top.is_folder() ? make_all_below() : Status();
}

Result<Mutation> Restorer::fill_root(Ino root, Ino old_root,
                                     const std::vector<std::string>& taken) {
  taken_ = taken;
  root_.ino = old_root;
  made_.emplace(old_root, root);
  AHEAD_TRY(read_xattrs());
  AHEAD_TRY(make_all_below());
  AHEAD_TRY(set_xattrs(root, root_));
  return attributes_like(root, root_);
}

Status Restorer::read_xattrs() {
  progress_.begin("restoring", {});
  const auto take = [this](const BackupPiece& piece) {
    for (const XattrsOf& xattrs : piece.xattrs) xattrs_.emplace(xattrs.ino, xattrs.bytes);
    return Status();
  };
  return backup_.newest().each_piece(take, kUnchecked);
}

Status Restorer::make_all_below() {
  const Status made =
      backup_.newest().each_piece(std::bind_front(&Restorer::make_names, this), kUnchecked);
  progress_.end();
  AHEAD_TRY(made);
  // Filling a folder changes its times, so they are set last.
  for (const Inode& folder : folders_) AHEAD_TRY(set_attributes(made_.at(folder.ino), folder));
  return {};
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
      const bool in_the_way = page.folder == root_.ino && std::ranges::count(taken_, name.name) > 0;
      AHEAD_TRY(make_name(made_.at(page.folder), name.name + (in_the_way ? ".old" : ""), inode));
    }
  }
  return {};
}

Status Restorer::make_name(Ino folder, std::string_view name, const Inode& old) {
  names_++;
  progress_.advance({1});
  Mutation naming{.verb = Verb::link, .time = old.ctime, .folder = folder, .name = name};
  if (const auto made = made_.find(old.ino); made != made_.end()) {
    naming.ino = made->second;
    return sink_.make(naming);
  }
  const auto ino = sink_.next_ino();
  AHEAD_TRY(ino);
  naming.verb = Verb::create;
  naming.ino = *ino;
  naming.mode = old.mode & S_IFMT;  // closed to all until it has its owner
  if (old.is_symlink()) naming.data = target_of(old);
  AHEAD_TRY(sink_.make(naming));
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
  TreeWalk walk(old.content, old.size);
  while (const auto node = walk.next()) {
    const std::string_view chunk = backup_.chunk(node->hash);
    if (node->height > 0) {
      walk.enter(*node, chunk);
      continue;
    }
    progress_.advance({.bytes = chunk.size()});
    AHEAD_TRY(sink_.make({.verb = Verb::write, .ino = ino, .offset = node->offset, .data = chunk}));
  }
  return sink_.make({.verb = Verb::resize, .ino = ino, .offset = old.size});
}

// They also took any bytes as extended attributes. Clients read malformed ones as none.
Status Restorer::set_xattrs(Ino ino, const Inode& old) {
  if (!old.has_xattrs || (!old.is_file() && !old.is_folder())) return {};
  const Xattrs xattrs = only_valid(decode_xattrs(xattrs_[old.ino]));
  if (xattrs.empty()) return {};
  return sink_.make({.verb = Verb::set_xattrs, .ino = ino, .data = encode_xattrs(xattrs)});
}

Status Restorer::set_attributes(Ino ino, const Inode& old) {
  AHEAD_TRY(set_xattrs(ino, old));
  return sink_.make(attributes_like(ino, old));
}

}  // namespace ahead::tools
