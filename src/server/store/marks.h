// The set of chunks that a sweep has found to be live, in bounded memory however large the volume.
// It is an external merge sort: full buffers go to a nameless file as sorted runs, in blocks
// with checksums. That suits a sweep, which goes through the chunks in the order of their hashes.
//
// Only the first eight bytes of a hash are kept. A collision only keeps a dead chunk.
#pragma once

#include <queue>

#include "base/fd.h"
#include "fs/inode.h"

namespace ahead::server {

class Marks {
 public:
  // A run of 32 MiB stands for 256 GiB of content, and needs 4 KiB of memory while it is read.
  explicit Marks(std::string folder, size_t marks_per_run = 4 << 20)
      : folder_(std::move(folder)), marks_per_run_(marks_per_run) {}

  void add(const Hash& hash);
  // Call this after the last add(), and whenever the hashes that are asked about start again.
  void rewind();
  // For hashes in rising order. Once there has been an error, it is true of every hash.
  bool has(const Hash& hash);
  // How many different ones there are. Call rewind() before the next has().
  uint64_t count();
  const Status& status() const { return status_; }

 private:
  struct Run {
    uint64_t next = 0, end = 0;    // in the file, counted in marks and checksums
    std::vector<uint64_t> loaded;  // those before `next` that are yet to be used, last first
  };
  using Head = std::pair<uint64_t, size_t>;  // a run's least mark, and its index

  void spill();
  void skip_below(uint64_t mark);
  void advance(size_t run);

  const std::string folder_;
  const size_t marks_per_run_;
  Status status_;
  std::vector<uint64_t> buffer_;
  size_t used_of_buffer_ = 0;
  Fd file_;
  uint64_t spilled_ = 0;  // runs
  std::vector<Run> runs_;
  std::priority_queue<Head, std::vector<Head>, std::greater<>> heads_;
};

}  // namespace ahead::server
