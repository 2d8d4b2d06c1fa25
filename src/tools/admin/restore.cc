#include "tools/admin/restore.h"

#include <unordered_map>

#include "fs/content/walk.h"

namespace ahead::tools {
namespace {

const Error kInconsistent = {EIO, "the backup refers to something that it does not hold"};

class Restorer {
 public:
  explicit Restorer(client::DirectLink& link) : link_(link) {}

  Status index(const BackupPiece& piece) {
    for (const std::string_view chunk : piece.chunks) chunks_.emplace(hash_chunk(chunk), chunk);
    for (const XattrsOf& xattrs : piece.xattrs) xattrs_.emplace(xattrs.ino, xattrs.bytes);
    return {};
  }

  Status make_names(const BackupPiece& piece) {
    std::unordered_map<Ino, const Inode*> inodes;
    for (const Inode& inode : piece.inodes) inodes.emplace(inode.ino, &inode);
    if (inodes.contains(Ino::root)) folders_.push_back(*inodes.at(Ino::root));
    for (const Names& page : piece.pages) {
      for (const Name& name : page.names) {
        if (!made_.contains(page.folder) || !inodes.contains(name.ino)) return kInconsistent;
        AHEAD_TRY(make_name(made_.at(page.folder), name.name, *inodes.at(name.ino)));
        names_++;
      }
    }
    return {};
  }

  // Filling a folder changes its times, so they are set last.
  Result<uint64_t> finish() {
    for (const Inode& folder : folders_) AHEAD_TRY(set_attributes(made_.at(folder.ino), folder));
    AHEAD_TRY(link_.save());
    return names_;
  }

 private:
  Status make_name(Ino folder, std::string_view name, const Inode& old) {
    Mutation naming{.verb = Verb::link, .time = old.ctime, .folder = folder, .name = name};
    if (const auto made = made_.find(old.ino); made != made_.end()) {
      naming.ino = made->second;
      return link_.make(naming);
    }
    if (next_ino_ % kLeaseInos == 0) {
      const auto lease = link_.lease();
      AHEAD_TRY(lease);
      next_ino_ = static_cast<uint64_t>(*lease);
    }
    naming.verb = Verb::create;
    naming.ino = Ino{next_ino_++};
    naming.mode = old.mode & S_IFMT;  // closed to all until it has its owner
    if (old.is_symlink() && chunks_.contains(old.content)) naming.data = chunks_.at(old.content);
    AHEAD_TRY(link_.make(naming));
    if (old.links > 1) made_.emplace(old.ino, naming.ino);
    if (old.is_folder()) {
      folders_.push_back(old);
      return {};
    }
    if (old.is_file()) AHEAD_TRY(write_content(naming.ino, old));
    return set_attributes(naming.ino, old);
  }

  Status write_content(Ino ino, const Inode& old) {
    TreeWalk walk(old.content, old.size);
    while (const auto node = walk.next()) {
      const auto chunk = chunks_.find(node->hash);
      if (chunk == chunks_.end()) return kInconsistent;
      if (node->height > 0) {
        walk.enter(*node, chunk->second);
      } else {
        AHEAD_TRY(link_.make(
            {.verb = Verb::write, .ino = ino, .offset = node->offset, .data = chunk->second}));
      }
    }
    return link_.make({.verb = Verb::resize, .ino = ino, .offset = old.size});
  }

  Status set_attributes(Ino ino, const Inode& old) {
    if (old.has_xattrs) {
      AHEAD_TRY(link_.make({.verb = Verb::set_xattrs, .ino = ino, .data = xattrs_[old.ino]}));
    }
    return link_.make({.verb = Verb::set_attributes,
                       .flags = Mutation::kSetAll,
                       .time = old.ctime,
                       .ino = ino,
                       .mode = old.mode & 07777,
                       .uid = old.uid,
                       .gid = old.gid,
                       .atime = old.atime,
                       .mtime = old.mtime});
  }

  client::DirectLink& link_;
  std::unordered_map<Hash, std::string_view> chunks_;
  std::unordered_map<Ino, std::string> xattrs_;
  // The new number of each folder, and of each file that has several names.
  std::unordered_map<Ino, Ino> made_{{Ino::root, Ino::root}};
  std::vector<Inode> folders_;
  uint64_t next_ino_ = 0;
  uint64_t names_ = 0;
};

}  // namespace

Result<uint64_t> restore(const BackupReader& backup, client::DirectLink& link) {
  Restorer restorer(link);
  AHEAD_TRY(backup.each_piece([&](const BackupPiece& piece) { return restorer.index(piece); }));
  AHEAD_TRY(backup.each_piece([&](const auto& piece) { return restorer.make_names(piece); }));
  return restorer.finish();
}

}  // namespace ahead::tools
