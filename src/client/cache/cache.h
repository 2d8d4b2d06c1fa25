// The index and the segments together, and how they outlast a restart. docs/internals/client.md
// describes the folder.
#pragma once

#include <map>
#include <thread>

#include "client/cache/index.h"
#include "client/cache/segments.h"
#include "wire/protocol/lineage.h"

namespace ahead::client {

class Cache {
 public:
  // Empty until restore(). `capacity` bounds the content on disk. `reader` is one other user whose
  // jobs may read the content, as on a shared host. They may be running already.
  static Result<std::unique_ptr<Cache>> open(const std::string& folder, uint64_t capacity,
                                             uint64_t index_bytes = kMaxIndexLiveBytes,
                                             std::optional<uid_t> reader = {});

  // Which points of each volume's history the saved cache was filled from. Whoever restores it must
  // ask the servers whether they still have those, before any of it is used.
  std::map<VolumeId, LogPoints> saved_points() const {
    return saved_points_.value_or(std::map<VolumeId, LogPoints>());
  }
  // Takes up what an earlier run saved for the same `owner`, and deletes anything else. Call it
  // once, before any other use.
  void restore(std::string owner);
  // After restore(), hashes the content that it has left unchecked, on the thread that this
  // returns. `post` must have a call made on the index's writer's thread, or drop it.
  std::jthread check_in_background(std::function<void(std::function<void()>)> post);
  // For the index's writer. As CacheView::find_chunk, but it hashes an unchecked chunk at once.
  std::optional<ChunkPlace> find_checked(const Hash& hash);
  void set_owner(std::string owner) { owner_ = std::move(owner); }

  // Gives the segments' folder a second name, which only this run has, and takes away those of
  // earlier runs. Numbers come round again after a restart, and a job that was suspended meanwhile
  // must not find another file's bytes under the number that its old index has.
  Status name_this_run();
  const std::string& folder_for_jobs() const { return folder_for_jobs_; }

  // Unless the save is `final`, the content is not synced, and none of it is served after restore()
  // until it has been hashed. Only an office cache's is final, since its readers check each chunk
  // themselves.
  Status save(bool final, const std::map<VolumeId, LogPoints>& seen = {});

  CacheView view() const { return index_->view(); }
  Index& index() { return *index_; }
  Segments& segments() { return segments_; }

  // For any thread. ENOENT if it is not cached.
  Result<std::string> read_chunk(const Hash& hash);
  // For any thread. False if some chunk is not cached. The range lies within the file.
  bool read(const Inode& file, uint64_t offset, std::span<char> buffer);

 private:
  Cache(const std::string& folder, uint64_t capacity, std::unique_ptr<Index> index);

  void read_saved_points();
  bool is_sound(const layout::PlacedChunk& chunk, std::string& buffer);

  std::string snapshot_path_;
  std::string folder_for_jobs_;
  std::optional<std::map<VolumeId, LogPoints>> saved_points_;  // none if they could not be read
  std::string owner_;
  std::unique_ptr<Index> index_;
  Segments segments_;
  std::vector<layout::PlacedChunk> unchecked_;  // between restore() and check_in_background()
};

}  // namespace ahead::client
