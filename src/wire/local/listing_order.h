// The order in which a job lists a folder of the share, for the mount to follow when the job shares
// a partly listed folder with a plain program. Freestanding.
#pragma once

#include <linux/ioctl.h>

#include <algorithm>
#include <cstdint>

#include "base/quick_hash.h"

namespace ahead::inline wire {

inline constexpr uint64_t kLastCookie = INT64_MAX;

// The offset that follows this name.
inline uint64_t cookie_of(std::string_view name, uint64_t seed) {
  if (name == "." || name == "..") return name.size();
  return std::clamp<uint64_t>(hash_text(name, seed) >> 1, 3, kLastCookie - 1);
}

// An ioctl, with the job's seed, after which an open folder's offsets are such cookies.
inline constexpr unsigned kListByCookies = _IOW(0xAF, 0xE2, uint64_t);

}  // namespace ahead::inline wire
