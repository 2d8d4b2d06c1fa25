// The files that hold the cache's chunks. Each only grows, and is then deleted whole: the least
// recently used first. Anybody may delete them at any time.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "client/cache/index.h"
#include "wire/protocol/codec.h"

namespace ahead::client {

struct SegmentSize {
  uint32_t number = 0;
  uint64_t size = 0;

  AHEAD_FIELDS(number, size)
};

struct ChunkBytes {
  Hash hash;
  std::string_view bytes;
};

// read() and touch() are for any thread, the rest for the index's writer.
class Segments {
 public:
  // A segment that another thread may extend, once.
  struct Loan {
    void append(std::span<const ChunkBytes> chunks);

    uint32_t number = 0;
    std::shared_ptr<Fd> file;  // null if none could be made
    uint64_t size = 0;
    std::vector<layout::PlacedChunk> placed;  // empty unless all were written
  };

  Segments(std::string folder, uint64_t capacity, Index& index);

  // Takes up those of an earlier run's files that are whole, and deletes the others.
  void adopt(std::span<const SegmentSize> saved);

  // Writes those that are not cached yet, in order, and enters them in the index.
  Status store(std::span<const ChunkBytes> chunks);
  // Lends the segment of an `earlier` loan again, or else a new one.
  Loan lend(uint32_t earlier);
  // Enters the new chunks in the index. False if they have to be stored again.
  bool take_back(const Loan& loan);
  // Fills `buffer` from `offset` in the chunk on. False if that part cannot be read.
  bool read(const ChunkPlace& place, uint64_t offset, std::span<char> buffer);
  void touch(uint32_t number);
  // Evicts a segment whose file is gone, is cut short or has failed a read. False if it does so.
  bool check(uint32_t number);
  uint64_t lost() const { return lost_; }  // how many that has evicted
  bool sync();

  const std::string& folder() const { return folder_; }
  uint64_t bytes() const { return bytes_; }
  // Less than was asked for while the disk is nearly full.
  uint64_t capacity() const { return capacity_; }
  std::vector<SegmentSize> sizes() const;
  Status admit_reader(uid_t reader);
  // Unless it is there. A user may delete it at any time.
  Status make_folder() const;

 private:
  struct Segment {
    std::shared_ptr<Fd> file;
    uint64_t size = 0;
    uint64_t last_use = 0;
    bool is_lent = false;  // so its file may be longer than `size`
    bool is_unreadable = false;
  };

  std::string path_of(uint32_t number) const;
  uint64_t segment_bytes() const { return std::max(capacity_ / 64, 128 * kKiB); }
  void fit_to_disk();
  Result<uint32_t> start_segment();
  bool has_room(uint32_t number);
  void evict_excess();
  Status append(std::span<const ChunkBytes>& chunks);
  void evict(uint32_t number);
  bool evict_least_used();

  std::string folder_;
  uint64_t limit_;
  uint64_t capacity_;
  Index& index_;
  uint64_t bytes_ = 0;
  uint64_t lost_ = 0;
  uint32_t last_number_ = 0;
  uint32_t head_ = 0;  // the segment that is growing, if any
  std::string buffer_;

  std::mutex
      mutex_;  // held by the writer only to change segments_, or for a last_use or is_unreadable
  std::map<uint32_t, Segment> segments_;
  uint64_t clock_ = 0;
  std::optional<uid_t> reader_;
};

}  // namespace ahead::client
