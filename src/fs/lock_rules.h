// The rules of flock(2) and fcntl(2) for two locks on one file. The servers, the mount and a job
// each keep their locks in a table of their own, and all decide by these.
#pragma once

#include <fcntl.h>

#include <algorithm>
#include <cstdint>

#include "fs/mutation.h"

namespace ahead::inline fs {

struct LockedBytes {
  static constexpr uint64_t kEndless = UINT64_MAX;
  uint64_t start = 0, end = 0;

  // A length of 0 covers the rest of the file, however it grows.
  static constexpr LockedBytes at(uint64_t offset, uint64_t length) {
    return {offset, length == 0 || length > kEndless - offset ? kEndless : offset + length};
  }
  constexpr uint64_t length() const { return end == kEndless ? 0 : end - start; }

  constexpr bool is_empty() const { return start >= end; }
  constexpr bool overlaps(LockedBytes other) const {
    return start < other.end && other.start < end;
  }
  // An owner's locks of one type are joined if they overlap or merely touch.
  constexpr bool touches(LockedBytes other) const {
    return start <= other.end && other.start <= end;
  }
  constexpr bool covers(LockedBytes other) const {
    return start <= other.start && other.end <= end;
  }
  constexpr LockedBytes joined(LockedBytes other) const {
    return {std::min(start, other.start), std::max(end, other.end)};
  }
  // What is left on either side when an overlapping `cut` is taken out. Either may be empty.
  constexpr LockedBytes below(LockedBytes cut) const { return {start, cut.start}; }
  constexpr LockedBytes above(LockedBytes cut) const { return {cut.end, end}; }
};

// What a lock claims, whoever owns it.
struct LockClaim {
  LockedBytes bytes;
  bool is_flock = false;
  bool exclusive = false;

  static LockClaim of(const Mutation& lock) {
    return {LockedBytes::at(lock.offset, lock.length), lock.has(Mutation::kFlock),
            lock.mode == F_WRLCK};
  }
  // Locks by flock and by fcntl never meet.
  constexpr bool overlaps(const LockClaim& other) const {
    return is_flock == other.is_flock && bytes.overlaps(other.bytes);
  }
  // Whether two owners cannot have these at once.
  constexpr bool excludes(const LockClaim& other) const {
    return overlaps(other) && (exclusive || other.exclusive);
  }
};

}  // namespace ahead::inline fs
