// How a job and the mount tell each other what they are doing to a file of the share. Each advisory
// lock is a read lock on one byte of the cache's index, so it ends with its maker.
#pragma once

#include <fcntl.h>

#include "fs/inode.h"
#include "fs/snapshot.h"

namespace ahead::inline fs {

// `open_on_mount`: it runs there, or is open for reading and writing, so a job must ask the kernel
// about ETXTBSY.
// `written`: a job has unsaved writes to it that no checkpoint can take back, so that the daemon
// must wait for them rather than refuse them. See client/mount_state/mapped_files.h.
// `leased`: a job of 0.3.0, which may outlast an upgrade, keeps stores to it in memory of its own.
// It saves them and lets go once it sees `open_on_mount`.
enum class AdvisoryLock : uint8_t { open_on_mount, written, leased };

// F_RDLCK makes it and F_UNLCK ends it. F_WRLCK, with F_OFD_GETLK, looks for those of others.
inline struct flock lock_for(AdvisoryLock kind, Ino ino, short type) {
  const uint64_t file =
      static_cast<uint64_t>(ino) | (kind == AdvisoryLock::written ? kSnapshotSlotBits : 0);
  const uint64_t byte = (file << 2 >> 1) + (kind == AdvisoryLock::open_on_mount);
  return {.l_type = type, .l_start = static_cast<off_t>(byte), .l_len = 1};
}

}  // namespace ahead::inline fs
