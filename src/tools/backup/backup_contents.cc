#include "tools/backup/backup_contents.h"

#include "fs/content/chunk.h"

namespace ahead::tools {

BackupContents::BackupContents(BackupWriter& writer) : writer_(writer) {
  progress_.begin("backing up", {});
}

BackupContents::~BackupContents() { progress_.end(); }

Status BackupContents::build_on(const BackupChain& base) {
  is_incremental_ = true;
  const auto head = base.newest().first_piece();
  AHEAD_TRY(head);
  base_marks_ = head->marks;
  return base.skim([this](const BackupPiece& piece) {
    const MutexLock lock(mutex_);
    held_.insert(piece.hashes.begin(), piece.hashes.end());
    if (piece.hashes.empty()) {
      for (const std::string_view chunk : piece.chunks) held_.insert(hash_chunk(chunk));
    }
    for (const Inode& inode : piece.inodes) {
      if (inode.is_file() && inode.size > kBlockBytes)
        whole_trees_.insert(tree_of(inode.content, inode.size));
    }
    return Status();
  });
}

SnapshotMark BackupContents::base_mark(Ino root) const {
  const auto base = std::ranges::find(base_marks_, root, &BackupMark::root);
  return base == base_marks_.end() ? SnapshotMark() : base->snapshot;
}

bool BackupContents::has_chunk(const Hash& hash) {
  const MutexLock lock(mutex_);
  return held_.contains(hash);
}

bool BackupContents::has_content(const Inode& file) {
  const MutexLock lock(mutex_);
  return file.size > kBlockBytes ? whole_trees_.contains(tree_of(file.content, file.size))
                                 : held_.contains(file.content);
}

bool BackupContents::undertake_content(const Hash& root, uint64_t size) {
  const MutexLock lock(mutex_);
  return whole_trees_.insert(tree_of(root, size)).second;
}

Status BackupContents::add_chunks(std::span<const Chunk> chunks,
                                  std::unordered_map<Hash, std::string>* all) {
  BackupPiece piece;
  Amount amount;
  for (const Chunk& chunk : chunks) {
    const Hash hash = hash_chunk(chunk.bytes);
    if (all) all->emplace(hash, chunk.bytes);
    if (const MutexLock lock(mutex_); !held_.insert(hash).second) continue;
    piece.hashes.push_back(hash);
    piece.chunks.push_back(chunk.bytes);
    amount.bytes += chunk.bytes.size();
  }
  return piece.chunks.empty() ? Status() : write(record_of(piece), amount);
}

Status BackupContents::add_record(std::string_view record, uint64_t entries) {
  return write(record, {entries});
}

Status BackupContents::write(std::string_view record, Amount amount) {
  const MutexLock lock(writing_);
  progress_.advance(amount);
  return writer_.add_record(record);
}

}  // namespace ahead::tools
