// What kind of mount this daemon serves. Each is set before the first request that depends on it.
#pragma once

#include <atomic>

namespace ahead::client::mount {

struct MountTraits {
  static inline std::atomic<bool> can_map_direct_files = false;  // from Linux 6.6 on
  static inline std::atomic<bool> is_exported = false;           // see gateway/export.h
  static inline std::atomic<bool> does_kernel_check = false;  // a shared host: see kernel_checks.h
};

}  // namespace ahead::client::mount
