// The set of chunks that a sweep has found to be live, in bounded memory however large the volume.
// They are sorted, which suits a sweep: it goes through the chunks in the order of their hashes.
//
// Only the first eight bytes of a hash are kept. A collision only keeps a dead chunk.
#pragma once

#include "fs/inode.h"
#include "server/store/sorted_runs.h"

namespace ahead::server {

class Marks {
 public:
  // A run of 32 MiB stands for 256 GiB of content.
  explicit Marks(std::string folder, size_t marks_per_run = 4 << 20)
      : marks_(std::move(folder), marks_per_run) {}

  void add(const Hash& hash);
  // Call this after the last add(), and whenever the hashes that are asked about start again.
  void rewind() { marks_.rewind(); }
  // For hashes in rising order. Once there has been an error, it is true of every hash.
  bool has(const Hash& hash);
  // How many different ones there are. Call rewind() before the next has().
  uint64_t count();
  const Status& status() const { return marks_.status(); }

 private:
  SortedRuns<uint64_t> marks_;
};

}  // namespace ahead::server
