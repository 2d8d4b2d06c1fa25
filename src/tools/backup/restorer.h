// Turns a backup's tree into mutations. The same backup and numbers always give the same sequence.
#pragma once

#include <map>

#include "fs/mutation.h"
#include "tools/backup/backup_chain.h"
#include "tools/transfer/progress.h"

namespace ahead::tools {

class MutationSink {
 public:
  virtual Result<Ino> next_ino() = 0;
  // `old` is the backup's inode of the file that it concerns.
  virtual Status make(const Mutation& mutation, const Inode& old) = 0;
  // For one that is made whenever the next is, and takes no place of its own in the sequence.
  virtual Status prepare(const Mutation& mutation, const Inode& old) { return make(mutation, old); }

 protected:
  ~MutationSink() = default;
};

// Volumes' copies of the folders above them, by path in the share, with a slash in front.
using Ghosts = std::multimap<std::string, Ancestor>;

class Restorer {
 public:
  // The backup has been verified.
  Restorer(const BackupChain& backup, MutationSink& sink) : backup_(backup), sink_(sink) {}

  // Makes `top`, which is from the backup, and all below it, as `name` in `folder`.
  Status make_tree(Ino folder, std::string_view name, const Inode& top);
  // Makes in `root` all that the backup's `volume` holds, and clears the way for the volumes below
  // it. A name in the root that is one of `reserved` is made as set_aside() says. It returns the
  // mutation that gives the root its own attributes, for the caller to make. No folder lets
  // more people through than its `ghosts` do. `others` are volumes that only the share has.
  Result<Mutation> fill_root(Ino root, const BackupVolume& volume,
                             std::span<const std::string> reserved, Ghosts ghosts,
                             std::span<const VolumeEntry> others);
  // No user can have chosen such a name, since it depends on the backup that would hold it.
  std::string set_aside(const std::string& name) const;
  uint64_t names() const { return names_; }

 private:
  Status read_xattrs();
  Status make_all_below();
  Inode as_wall(const Inode& saved);
  // `list` is the access list of `later`, or null if that is unknown.
  Inode closed_like(Inode folder, const Inode& later, const std::string* list);
  Status make_names(const BackupPiece& piece);
  std::string name_for(Ino folder, const std::string& name, const Inode& old);
  Status make_missing_way();
  Status make_name(Ino folder, std::string_view name, const Inode& old);
  std::string_view target_of(const Inode& symlink) const;
  Status write_content(Ino ino, const Inode& old);
  Status set_xattrs(Ino ino, const Inode& old);
  Status set_lists(Ino ino, const Inode& old);
  Status set_attributes(Ino ino, const Inode& old);

  const BackupChain& backup_;
  MutationSink& sink_;
  VolumeId volume_{};  // in the backup
  Progress progress_;
  std::unordered_map<Ino, std::string> xattrs_;
  std::unordered_map<Ino, AccessLists> lists_;
  // The new number of each folder, and of each file that has several names.
  std::unordered_map<Ino, Ino> made_;
  std::span<const std::string> reserved_;
  // Volumes are read from snapshots of different ages, so the path to one may be missing from the
  // one above it, or be something else there.
  struct Step {
    bool is_volume = false;
    Inode like;  // for a folder that has to be made; without a mode if the backup does not say
    Ino found{};
  };
  std::map<std::string, Step> way_;  // by path in the share, with a slash in front
  Ghosts ghosts_;
  std::unordered_map<Ino, std::string> paths_on_way_;  // of the folders in either
  // As they were when the backup ran. One of format version 11 or earlier has neither.
  std::unordered_map<Ino, AccessLists> lists_above_;
  std::unordered_map<Ino, std::string> xattrs_above_;
  Inode root_;
  std::vector<Inode> folders_;  // that it has made
  uint64_t names_ = 0;
};

}  // namespace ahead::tools
