// Free space as a fact that a job can guess. `rm -r` and `find` call fstatfs only for the type of
// the file system, but nobody can tell that, and the exact figure changes with every colleague's
// write. So statfs shows it rounded down, in a job and on the mount alike. Freestanding.
#pragma once

#include <algorithm>
#include <bit>

#include "base/limits.h"
#include "fs/guess.h"

namespace ahead::inline fs {

// Such a guess names the root of its volume, and its value is a SpaceFigure's.
inline constexpr Aspect kFreeSpace{4};
inline constexpr uint32_t kFreeSpaceGuessVersion = 13;

// All that statfs shows of a volume to one user.
class SpaceFigure {
 public:
  static constexpr uint64_t kUnitBytes = 4 * kKiB;

  constexpr explicit SpaceFigure(uint64_t value) : value_(value) {}
  constexpr SpaceFigure(uint64_t total_bytes, uint64_t free_bytes) {
    const uint64_t free = free_bytes / kUnitBytes, shift = std::bit_width(free >> kKeptBits);
    const uint64_t total = std::min(total_bytes / kUnitBytes, UINT64_MAX >> kFreeBits);
    value_ = total << kFreeBits | shift << kKeptBits | free >> shift;
  }

  constexpr uint64_t value() const { return value_; }
  constexpr uint64_t total_units() const { return value_ >> kFreeBits; }
  // Less than 1 part in 64 below the truth.
  constexpr uint64_t free_units() const {
    return value_ % (1 << kKeptBits) << (value_ % (1 << kFreeBits) >> kKeptBits);
  }
  // Below this, a job's own writes would keep changing it.
  constexpr bool is_worth_guessing() const { return free_units() * kUnitBytes >= kGiB; }

  // Fills in a struct statfs or statvfs. Only the disks limit the number of files.
  void describe(auto& report) const {
    report.f_bsize = report.f_frsize = kUnitBytes;
    report.f_blocks = report.f_files = total_units();
    report.f_bfree = report.f_bavail = report.f_ffree = free_units();
  }

  bool operator==(const SpaceFigure&) const = default;

 private:
  static constexpr int kKeptBits = 7, kFreeBits = kKeptBits + 6;

  uint64_t value_ = 0;
};

constexpr uint64_t rounded_free_units(uint64_t bytes) { return SpaceFigure(0, bytes).free_units(); }

}  // namespace ahead::inline fs
