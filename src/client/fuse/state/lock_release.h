// What must be saved before a lock goes, for the lock's operations and for FolderLocks.
#pragma once

#include "client/fuse/state/mount_state.h"

namespace ahead::client::mount {

// A lock is released, or weakened, only after its holder's writes. They are in other streams, and
// could otherwise be missed by the next holder, or land on top of that one's.
//
// A mapping that is shared under locks on its parts is an index of other files, as a rule. So such
// a lock stands for all that is open: the writes and then the pages are saved. If the pages cannot
// be, the lock is lost, since SQLite ignores an error from its unlock.
Status save_guarded(MountState& mount, const OpenInode::LockTurn* turn, Handle& handle,
                    LockOwner owner, pid_t releaser, bool is_mapped,
                    uint64_t last_jobs_batch = UINT64_MAX);
void stop_guarding_if_last(MountState& mount, const OpenInode::LockTurn& turn, OpenInode& inode,
                           const Mutation& request);
Status release_all_of(MountState& mount, const OpenInode::LockTurn& turn, Handle& handle,
                      LockOwner owner, pid_t releaser, bool is_mapped,
                      uint64_t last_jobs_batch = UINT64_MAX);
// Waits for the writes to all the files that a mapping of this one may be an index of.
void drain_for_mapping(MountState& mount, const Handle& handle);
// Those of one owner, or else all that were taken through the handle. See announce_release().
Status release_locks(MountState& mount, Handle& handle, std::optional<LockOwner> owner);

}  // namespace ahead::client::mount
