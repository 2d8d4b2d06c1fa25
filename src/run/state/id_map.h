#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <span>

namespace ahead::run {

// How a user namespace renumbers users, or groups. The share keeps the numbers that the client's
// daemon knows, and the kernel translates them for a program on the mount. A job must do the same,
// or under `unshare --map-root-user` its own files would seem to be a stranger's, which git
// refuses.
struct IdMap {
  // A line of /proc/self/uid_map.
  struct Range {
    uint32_t inside, outside, count;
  };
  static constexpr size_t kMostRanges = 340;  // as in the kernel
  static constexpr uint32_t kUnmapped = 65534;

  uint32_t to_inside(uint32_t id) const {
    return translate(id, &Range::outside, &Range::inside).value_or(kUnmapped);
  }
  // Empty for an id that does not exist in the namespace.
  std::optional<uint32_t> to_outside(uint32_t id) const {
    return translate(id, &Range::inside, &Range::outside);
  }

  size_t count;  // 0 if the job is in the daemon's namespace
  Range ranges[kMostRanges];

 private:
  std::optional<uint32_t> translate(uint32_t id, uint32_t Range::*from, uint32_t Range::*to) const {
    if (count == 0) return id;
    for (const Range& range : std::span(ranges, count)) {
      if (id - range.*from < range.count) return id - range.*from + range.*to;
    }
    return std::nullopt;
  }
};

}  // namespace ahead::run
