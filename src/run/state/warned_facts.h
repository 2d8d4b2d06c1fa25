// The facts that a colleague is about to change. The supervisor fills this in, and
// run/supervisor/batches/warnings.h tells the whole story.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <bitset>

#include "run/state/keys.h"
#include "run/state/lock_annotations.h"

namespace ahead::run {

class WarnedFacts {
 public:
  // A folder as it is going to be. The slot is free while `warning` is 0.
  struct Foretold {
    Position warning = 0;  // when that came. The batch that was open then may have the old times
    Position first_use = 0;
    Inode folder;
  };

  // Needs no lock, and is nearly always false.
  bool might_have(Key key) const { return (filter_ & filter_bit(key)) != 0; }
  // A process that wants such a fact waits for its new value.
  bool is_paused(Key key) const REQUIRES_JOB_LOCK {
    return std::count(paused_.begin(), paused_.begin() + paused_count_, key) > 0;
  }
  Foretold* find_foretold(Ino ino) REQUIRES_JOB_LOCK {
    for (Foretold& slot : foretold_) {
      if (slot.folder.ino == ino) return &slot;
    }
    return nullptr;
  }
  auto& foretold() REQUIRES_JOB_LOCK { return foretold_; }

  // Follows any change of foretold(). Facts that find no room are guessed as ever.
  void set_paused(const auto& keys) REQUIRES_JOB_LOCK {
    uint64_t filter = 0;
    paused_count_ = 0;
    for (const Key key : keys) {
      if (paused_count_ == paused_.size()) break;
      paused_[paused_count_++] = key;
      filter |= filter_bit(key);
    }
    for (const Foretold& slot : foretold_) {
      if (slot.warning != 0) filter |= filter_bit(key_of(slot.folder.ino, Aspect::attributes));
    }
    filter_ = filter;
  }

  // While colleagues are changing what the job uses, it keeps out of their way: it has at most one
  // turn waiting, and asks for no hold on the *contested* facts.
  bool is_giving_way() const REQUIRES_JOB_LOCK { return is_giving_way_; }
  bool may_be_contested(Key key) const REQUIRES_JOB_LOCK {
    return is_giving_way_ && contested_[key % contested_.size()];
  }
  void add_contested(Key key) REQUIRES_JOB_LOCK {
    is_giving_way_ = contested_[key % contested_.size()] = true;
  }
  void stop_giving_way() REQUIRES_JOB_LOCK { is_giving_way_ = false, contested_.reset(); }

 private:
  static uint64_t filter_bit(Key key) { return uint64_t{1} << (key % 64); }

  alignas(64) std::atomic<uint64_t> filter_;
  size_t paused_count_;
  bool is_giving_way_;
  std::array<Key, 256> paused_;
  std::array<Foretold, 16> foretold_;
  std::bitset<1 << 17> contested_;
};

}  // namespace ahead::run
