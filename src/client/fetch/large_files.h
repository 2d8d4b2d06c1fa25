// Prefetches whole files that are too large to come with their inodes, in the order given.
#pragma once

#include "client/fetch/read_ahead.h"

namespace ahead::client {

class LargeFiles {
 public:
  explicit LargeFiles(Fetcher& fetcher) : fetcher_(fetcher) {}

  // Of a still larger file, programs often read only a small part.
  static bool suits(const Inode& file);
  void add(const Inode& file);

 private:
  struct Rest {
    Content content;
    uint64_t offset = 0;
  };

  void pump();

  Fetcher& fetcher_;
  std::deque<Rest> queue_;  // their indexes have come
  size_t blocks_in_flight_ = 0;
};

}  // namespace ahead::client
