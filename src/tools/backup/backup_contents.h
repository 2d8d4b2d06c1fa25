// What a backup that is being made holds so far. The threads that copy its volumes share it.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "base/mutex.h"
#include "fs/blocks.h"
#include "tools/backup/backup_chain.h"
#include "tools/transfer/progress.h"

namespace ahead::tools {

// A chunk or a tree counts as held once one thread has undertaken to write it. If that thread
// fails, so does the whole backup.
class BackupContents {
 public:
  explicit BackupContents(BackupWriter& writer);
  BackupContents(const BackupContents&) = delete;
  ~BackupContents();

  // The backup then has only the chunks that the chain lacks and, where the servers can tell, only
  // the inodes and listings that have changed. The chain's snapshots need not be there any more.
  // This comes before any other call.
  Status build_on(const BackupChain& base);
  bool is_incremental() const { return is_incremental_; }
  // The snapshot from which the backup before this one read that volume, if it read one.
  SnapshotMark base_mark(Ino root) const;

  bool has_chunk(const Hash& hash);
  bool has_content(const Inode& file);
  // For a file of several blocks. False if somebody else has undertaken to add them.
  bool undertake_content(const Hash& root, uint64_t size);

  // Writes those that are new, and puts all of them in `all` unless that is null.
  Status add_chunks(std::span<const Chunk> chunks,
                    std::unordered_map<Hash, std::string>* all = nullptr);
  Status add_record(std::string_view record, uint64_t entries);

 private:
  // A user can make a file whose block is another's index chunk, so a root's hash alone does not
  // show that the chunks below it are held.
  using Tree = std::pair<decltype(Hash::bytes), int>;
  static Tree tree_of(const Hash& root, uint64_t size) { return {root.bytes, height_for(size)}; }

  Status write(std::string_view record, Amount amount);

  bool is_incremental_ = false;
  std::vector<BackupMark> base_marks_;

  Mutex mutex_;
  absl::flat_hash_set<Hash, std::hash<Hash>> held_ AHEAD_GUARDED_BY(mutex_);
  absl::flat_hash_set<Tree> whole_trees_ AHEAD_GUARDED_BY(mutex_);

  Mutex writing_;
  BackupWriter& writer_ AHEAD_GUARDED_BY(writing_);
  Progress progress_ AHEAD_GUARDED_BY(writing_);
};

}  // namespace ahead::tools
