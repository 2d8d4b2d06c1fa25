// Room that the supervisor has set aside on local disks, so that held writes to the job's temporary
// folder and to its log are sure to fit. Such writes then need no checkpoints,
// which is what keeps gcc's temporary files and `make > log` quick.
//
// The room is an unnamed file on the same disk, which the supervisor empties if a write meets
// ENOSPC: see run/supervisor/output/reserves.h. A process takes from it as it writes, and the room
// comes back when the batch is released.
#pragma once

#include "run/state/lock.h"

namespace ahead::run {

// For the temporary folder, standard output and standard error, and two disks with private folders.
inline constexpr size_t kMaxDiskReserves = 5;

struct DiskReserve {
  uint64_t in_use() const { return taken - returned; }

  uint64_t device = 0;  // 0 if this one is not used
  uint64_t reserved = 0;
  std::atomic<uint64_t> wanted = 0;  // by processes; the supervisor sets it back to 0
  bool cannot_grow = false;          // the disk is nearly full, or takes no unnamed files
  // These only rise. A batch boundary notes `taken`, which is `returned` once it is released.
  uint64_t taken = 0, returned = 0;
  uint64_t last_inode = 0, last_end = 0;  // of the last write
};

struct DiskReserves {
  DiskReserve* find(uint64_t device) {
    for (DiskReserve& reserve : each) {
      if (reserve.device == device) return &reserve;
    }
    return nullptr;
  }

  DiskReserve each[kMaxDiskReserves];
  uint64_t memory_device;            // that of every memfd, which has no size to run out of
  std::atomic<bool> are_in_the_way;  // a process has found a disk full
  EventCount changes;                // notified when the supervisor has answered what was wanted
};

}  // namespace ahead::run
