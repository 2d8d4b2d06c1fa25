// How a job keeps the pages of a mapped file to itself (run/state/claimed_files.h), and how others
// on its machine have them back (client/mount_state/claims.h). A claim takes no round trip: it is a
// read lock on a byte of the cache's index, like an AdvisoryLock, and so ends with its job.
#pragma once

#include "fs/advisory_locks.h"

namespace ahead::inline fs {

enum class Claim : uint8_t {
  none,
  shared,  // the job only loads, so nobody else may open the file for writing
  sole,    // it stores or writes too, so nobody else may open or map the file at all
};

// Snapshots' files are never claimed, so these use the bytes of the first three slots.
enum class ClaimLock : uint8_t {
  any = 1,   // until no process of the job can touch the pages
  sole,      // until then, and until its changes to the file are saved
  claimant,  // beside the last: see claimant_lock()
};

// F_RDLCK makes it and F_UNLCK ends it. F_WRLCK, with F_OFD_GETLK, looks for those of others.
inline struct flock claim_lock(ClaimLock kind, Ino ino, short type) {
  const uint64_t slot = static_cast<uint64_t>(kind) << kSnapshotSlotShift;
  return lock_for(AdvisoryLock::leased, Ino{static_cast<uint64_t>(ino) | slot}, type);
}

// F_OFD_GETLK does not say whose a lock is. By this one the daemon knows that a sole claim is that
// of the job whose batch it has.
inline struct flock claimant_lock(Ino ino, uint64_t stream, short type) {
  const uint64_t tag = stream * 0x9e3779b97f4a7c15 >> (64 - kSnapshotSlotShift);
  return claim_lock(ClaimLock::claimant, Ino{static_cast<uint64_t>(ino) ^ tag}, type);
}

}  // namespace ahead::inline fs
