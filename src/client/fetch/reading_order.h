// Notices a program that goes through the subfolders of one folder in order, as a loop over run1 to
// run300 does. Where the tree does not fit in the cache, only what lies just ahead of such a reader
// is worth fetching.
#pragma once

#include <array>

#include "client/fetch/fetcher.h"

namespace ahead::client {

class ReadingOrder {
 public:
  // Content was missed below `subfolder` of `top`. If that continues a run of such misses, returns
  // the small files that come next and are lacking: more each time, up to about `most_bytes`.
  std::deque<Ino> missed(const Fetcher& fetcher, Ino top, Ino subfolder, uint64_t most_bytes);

 private:
  struct Folder {
    std::string name;
    Ino ino{};
  };
  using Order = bool (*)(const Folder&, const Folder&);
  static const std::array<Order, 3> kOrders;

  Folder last_;                      // to have had a miss
  size_t fetched_ = 0;               // how many after it were fetched, and so may have no miss
  std::array<int, 3> streaks_ = {};  // of misses in a row that fit each order
};

}  // namespace ahead::client
