// The whole tree of a backup that holds only what has changed, put together in memory from its
// chain. See docs/operate/backups.md.
#pragma once

#include <unordered_map>

#include "tools/backup/backup_file.h"

namespace ahead::tools {

class MergedTree {
 public:
  // `files` begins with the newest, and each builds on the next. It checks no checksum.
  static Result<MergedTree> read(std::span<const BackupReader> files,
                                 std::span<const BackupVolume> volumes);

  // Pieces as a full backup would have them, but without chunks.
  using Take = std::function<Status(const BackupPiece&)>;
  Status each_piece(const Take& take) const { return each_piece_below(roots_, take); }
  Status each_piece_below(std::span<const Ino> roots, const Take& take) const;

 private:
  struct Node {
    Inode inode;
    size_t file = 0;  // the newest that has it. All else that is known of it comes from there too.
  };

  void add(const BackupPiece& piece, size_t file, std::span<const Ino> roots);
  Status tell(Ino ino, BackupPiece& piece) const;

  std::vector<Ino> roots_;
  BackupPiece left_out_;  // the newest file's account of the names that no backup holds
  std::unordered_map<Ino, Node> nodes_;
  std::unordered_map<Ino, std::vector<Name>> listings_;
  std::unordered_map<Ino, std::string> xattrs_;
  std::unordered_map<Ino, AccessLists> lists_;
};

}  // namespace ahead::tools
