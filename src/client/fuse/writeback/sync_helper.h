// The process that raises the barriers of sync_barriers.h. It is this program, under another name.
//
// The daemon cannot map their pages itself. A process that is killed writes back its mappings
// before it closes its descriptors, so it would wait for ever for an answer from its own /dev/fuse.
#pragma once

#include <cstddef>

#include "base/limits.h"

namespace ahead::client::mount {

inline constexpr char kSyncHelperName[] = "ahead-syncfs";
// Its first and last pages are too far apart to be written back together.
inline constexpr size_t kBarrierFileBytes = 8 * kMiB;

// The first byte of each packet on the helper's standard input. A barrier's path follows.
enum class SyncTask : char {
  // The two kinds of barrier.
  hold_inode = 'i',
  hold_page = 'p',
  // These are answered on the same socket, by that byte and then 1 or 0. A second answer is void.
  can_hold_page = 'c',
  awaits_pages = 'w',    // does the page count as being written until its WRITE is answered?
  reports_errors = 'e',  // does syncfs fail if that WRITE has failed?
};

// It ends with its input.
[[noreturn]] void run_sync_helper();

}  // namespace ahead::client::mount
