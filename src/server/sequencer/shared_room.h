// Counts who has filled a table that all users share. Nobody gets more of it than they leave free,
// so a user who takes all that they can still leaves half for the others.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/result.h"

namespace ahead::server {

class SharedRoom {
 public:
  explicit SharedRoom(size_t capacity) : capacity_(capacity) {}

  bool may_take(uint32_t uid, size_t entries) const {
    const auto own = taken_by_.find(uid);
    return taken_ + (own == taken_by_.end() ? 0 : own->second) + 2 * entries <= capacity_;
  }
  void take(uint32_t uid, size_t entries) {
    taken_by_[uid] += entries;
    taken_ += entries;
  }
  void give_back(uint32_t uid, size_t entries) {
    size_t& own = taken_by_[uid];
    AHEAD_CHECK(entries <= own);
    own -= entries;
    taken_ -= entries;
  }
  size_t taken() const { return taken_; }

 private:
  const size_t capacity_;
  size_t taken_ = 0;
  absl::flat_hash_map<uint32_t, size_t> taken_by_;  // an administrator issues each, so they are few
};

}  // namespace ahead::server
