// The last of each disk that a server writes to is its reserve. Users' writes stop there. Work that
// copies before it removes may borrow part of it, and the rest is for removals and for a start.
#pragma once

#include <algorithm>
#include <cstdint>
#include <string>

namespace ahead::server {

struct DiskRoom {
  // Of the disk that holds `path`. One that cannot be asked counts as empty: whoever writes to it
  // will hear what is wrong.
  static DiskRoom at(const std::string& path);

  uint64_t for_users() const { return above(reserve); }
  // `is_repaid` says that the old copies will go at once, since no reader has a view of them.
  uint64_t for_collection(bool is_repaid) const { return above(reserve / 8 * (is_repaid ? 3 : 4)); }
  uint64_t for_compaction() const { return above(reserve / 4); }
  // Whatever is under way in the background stops here.
  bool is_exhausted() const { return free < reserve / 4; }
  bool has_spent_reserve() const { return free < reserve / 2; }

  uint64_t free = 0, reserve = 0;
  bool lacks_inodes = false;  // they have a reserve too

 private:
  uint64_t above(uint64_t floor) const { return free - std::min(free, floor); }
};

// `more_bytes` are about to be written.
bool is_nearly_full(const std::string& path, uint64_t more_bytes = 0);

}  // namespace ahead::server
