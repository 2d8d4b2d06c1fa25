// The index and the segments together, and how they outlast a restart. docs/client.md describes
// the folder.
#pragma once

#include "client/cache/index.h"
#include "client/cache/segments.h"

namespace ahead::client {

class Cache {
 public:
  // Empty until restore(). `capacity` bounds the content on disk.
  static Result<std::unique_ptr<Cache>> open(const std::string& folder, uint64_t capacity,
                                             uint64_t index_bytes = kMaxIndexLiveBytes);

  // Takes up what an earlier run saved for the same `owner`, and deletes anything else. Call it
  // once, before any other use.
  void restore(std::string owner);
  void set_owner(std::string owner) { owner_ = std::move(owner); }
  // Lets one other user's jobs read the content, as on a shared host.
  Status admit_reader(uid_t reader) { return segments_.admit_reader(reader); }

  // Unless the save is `final`, the content is not synced, and restore() hashes all of it.
  Status save(bool final);

  CacheView view() const { return index_->view(); }
  Index& index() { return *index_; }
  Segments& segments() { return segments_; }

  // For any thread. ENOENT if it is not cached.
  Result<std::string> read_chunk(const Hash& hash);
  // For any thread. False if some chunk is not cached. The range lies within the file.
  bool read(const Inode& file, uint64_t offset, std::span<char> buffer);

 private:
  Cache(const std::string& folder, uint64_t capacity, std::unique_ptr<Index> index);

  void verify_chunks();

  std::string snapshot_path_;
  std::string owner_;
  std::unique_ptr<Index> index_;
  Segments segments_;
};

}  // namespace ahead::client
