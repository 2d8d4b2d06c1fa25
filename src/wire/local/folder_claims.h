// The ioctls on an open folder by which a job works with fuse/state/folder_locks.h. Freestanding.
#pragma once

#include <linux/ioctl.h>

#include <cstdint>

namespace ahead::inline wire {

// Returns once the kernel's flock of this open folder holds across machines, whoever makes it.
inline constexpr unsigned kClaimFolder = _IO(0xAF, 0xF0);
// Gives the number for is_of_machine(), in wire/protocol/locks.h.
inline constexpr unsigned kGetMachineOfLocks = _IOR(0xAF, 0xF1, uint64_t);

}  // namespace ahead::inline wire
