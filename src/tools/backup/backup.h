#pragma once

#include <absl/container/flat_hash_set.h>

#include "client/link/direct_link.h"
#include "fs/blocks.h"
#include "tools/backup/backup_chain.h"
#include "tools/transfer/progress.h"

namespace ahead::tools {

// Copies volumes into a backup file. See docs/operate/backups.md.
class BackupMaker {
 public:
  explicit BackupMaker(BackupWriter& writer) : writer_(writer) {}

  // The backup then has only the chunks that the chain lacks and, where the servers can tell, only
  // the inodes and listings that have changed. The chain's snapshots need not be there any more.
  Status build_on(const BackupChain& base);
  // `top` is a snapshot's root, or the live one. That shows one moment only within one answer, so
  // all its content is fetched, and what the chain has is dropped here.
  Status add_volume(client::DirectLink& servers, Ino top);

 private:
  // A user can make a file whose block is another's index chunk, so a root's hash alone does not
  // show that the chunks below it are held.
  using Tree = std::pair<decltype(Hash::bytes), int>;
  static Tree tree_of(const Inode& file) { return {file.content.bytes, height_for(file.size)}; }

  struct Wanted {
    Ino ino{};
    Hash root;
    uint64_t size = 0;
  };

  Status add_all_pieces();
  Status add_names(Reply reply, bool is_first);
  void want(const Inode& file);
  void add_chunk(BackupPiece& piece, const Hash& hash, const Chunk& chunk);
  Status fetch_chunks(Request::Question question,
                      std::unordered_map<Hash, std::string>* kept = nullptr);
  Status add_small_files(std::span<const Wanted> files);
  Status add_window(const Wanted& file, uint64_t& offset);

  BackupWriter& writer_;
  Progress progress_;
  bool is_incremental_ = false;
  absl::flat_hash_set<Hash, std::hash<Hash>> held_;
  absl::flat_hash_set<Tree> whole_trees_;
  std::vector<BackupMark> base_marks_;
  // Of the volume in hand.
  client::DirectLink* servers_ = nullptr;
  Ino top_{};
  bool fetches_content_later_ = false;
  std::vector<Wanted> small_, large_;
};

}  // namespace ahead::tools
