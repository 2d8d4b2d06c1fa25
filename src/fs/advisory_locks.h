// How the users of one client tell each other that they may map a file of the share for writing. A
// job leases such a file only while nobody else on the machine could share its pages: see
// run/state/regions.h. Each advisory lock is a read lock on one byte of the cache's index,
// so it ends with its maker. Both sides lock first and look afterwards. A program that runs on the
// mount has that lock too, so that a job knows when to ask the kernel about ETXTBSY.
#pragma once

#include <fcntl.h>

#include "fs/inode.h"
#include "fs/snapshot.h"

namespace ahead::inline fs {

// `written`: a job has unsaved writes to it that no checkpoint can take back, so that the daemon
// must wait for them rather than refuse them. See client/daemon/mapped_files.h.
enum class AdvisoryLock : uint8_t { leased, open_on_mount, written };

// F_RDLCK makes it and F_UNLCK ends it. F_WRLCK, with F_OFD_GETLK, looks for those of others.
inline struct flock lock_for(AdvisoryLock kind, Ino ino, short type) {
  // Offsets have room for two kinds. The third takes the place of a lease on a snapshot's file.
  const uint64_t file =
      static_cast<uint64_t>(ino) | (kind == AdvisoryLock::written ? kSnapshotSlotBits : 0);
  const uint64_t byte = (file << 2 >> 1) + (kind == AdvisoryLock::open_on_mount);
  return {.l_type = type, .l_start = static_cast<off_t>(byte), .l_len = 1};
}

}  // namespace ahead::inline fs
