#pragma once

#include <unordered_map>

#include "tools/backup/merged_tree.h"

namespace ahead::tools {

// A backup, with the earlier ones from which it takes what has not changed, if it is incremental.
class BackupChain {
 public:
  using Take = std::function<Status(const BackupPiece&)>;

  // It fails if one of the earlier ones is missing, or has been replaced and not kept.
  static Result<BackupChain> open(const std::string& path);

  // The one that was named.
  const BackupReader& newest() const { return files_.front(); }
  // Each comes after the one above it.
  const std::vector<BackupVolume>& volumes() const { return volumes_; }
  // One for each of those, which are to be restored there.
  void set_paths(std::span<const std::string> paths) {
    for (size_t i = 0; i < paths.size(); i++) volumes_.at(i).path = paths[i];
  }
  const std::vector<BackupReader>& files() const { return files_; }

  // Pieces that have every name, inode and extended attribute of the newest backup, unchecked.
  Status read_tree(const Take& take) const;
  // Every piece of every file, unchecked, and so without reading the chunks from disk.
  Status skim(const Take& take) const;

  // Checks that each name has its inode, and that each file has all of its content. With
  // `checksums` it reads everything, and checks each piece's checksum and each chunk's hash too.
  Status verify(BackupReader::Check check = BackupReader::Check::checksums);
  // These are for a chain that has been verified.
  std::string_view chunk(const Hash& hash) const;
  // As read_tree(), for one volume alone. Several threads may call it at once.
  Status read_volume(VolumeId volume, const Take& take) const;
  const Hash& fingerprint() const { return fingerprint_; }  // of the newest
  // Fails if a folder has fewer names than it counts, as when a server could not read them all. The
  // rest of such a backup can be restored.
  Status check_listings() const;
  uint64_t names() const { return names_; }
  uint64_t content_bytes() const { return content_bytes_; }

 private:
  Status index_chunks(BackupReader::Check check);
  Status verify_tree();
  Status verify_content(const Inode& inode) const;

  std::vector<BackupReader> files_;
  std::vector<BackupVolume> volumes_;
  // From the first read_tree() on. Null if the newest file has the whole tree by itself.
  mutable std::optional<std::unique_ptr<MergedTree>> merged_;
  std::map<VolumeId, BackupReader::Places> trees_;  // in the newest file, unless it is merged
  Hash fingerprint_;
  std::unordered_map<Hash, std::string_view> chunks_;
  uint64_t names_ = 0, content_bytes_ = 0, short_listings_ = 0;
};

}  // namespace ahead::tools
