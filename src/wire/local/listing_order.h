// The order in which jobs and the mount list a folder of the share. Freestanding.
#pragma once

#include <linux/ioctl.h>

#include <algorithm>
#include <cstdint>

#include "base/quick_hash.h"

namespace ahead::inline wire {

inline constexpr uint64_t kLastCookie = INT64_MAX;
// It is the same for all, so that `find` and `tar` give one order in every run.
inline constexpr uint64_t kCookieSeed = 0;

// The offset that follows this name.
inline uint64_t cookie_of(std::string_view name, uint64_t seed) {
  if (name == "." || name == "..") return name.size();
  return std::clamp<uint64_t>(hash_text(name, seed) >> 1, 3, kLastCookie - UINT32_MAX);
}

// An ioctl, with the seed, after which an open folder's offsets are such cookies.
inline constexpr unsigned kListByCookies = _IOW(0xAF, 0xE2, uint64_t);

}  // namespace ahead::inline wire
