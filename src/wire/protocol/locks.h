// The locks on one file, with the rules of flock(2) and fcntl(2).
#pragma once

#include <optional>
#include <vector>

#include "fs/mutation.h"
#include "wire/protocol/messages.h"

namespace ahead::inline wire {

// A mount may keep a lock on a whole file under this owner, and grant its programs' locks itself:
// see fuse/inode/kept_lock.h. Nobody is refused for it. They wait until it has been exchanged for
// the locks that those programs hold.
inline constexpr uint64_t kKeeper = UINT64_MAX;
inline bool is_kept(const Lock& lock) { return lock.owner == kKeeper && !lock.flock; }

// A flock has no range, so its `offset` may be the random number of a mount instead. Its owner then
// leaves it to that mount's kernel to keep others there out, and locks with one number do not
// conflict. To a server before this version they do. See fuse/state/folder_locks.h.
inline constexpr FormatVersion kMachineLocksVersion = 13;
inline bool is_of_machine(const Lock& lock) { return lock.flock && lock.offset != 0; }

Lock lock_of(SessionId session, StreamId stream, const Mutation& mutation);

std::optional<Lock> find_conflict(const std::vector<Lock>& locks, const Lock& wanted);
// For F_GETLK. Of one owner's locks that are in the way, Linux reports the lowest.
std::optional<Lock> find_lowest_conflict(const std::vector<Lock>& locks, const Lock& wanted);

// Then F_GETLK on another machine calls it exclusive, even if it is shared.
bool keeps_file_to_its_machine(const Lock& lock);
bool holds_any(const std::vector<Lock>& locks, StreamId stream);

// Takes `range` out of its owner's locks, which may split one.
void unlock(std::vector<Lock>& locks, const Lock& range);

// Replaces what its owner held there, and joins it to its like on either side.
void add_lock(std::vector<Lock>& locks, Lock lock);

// Gives all that one owner holds to another. ENOENT if that is nothing, and EEXIST if the other
// has locks already.
int change_owner(std::vector<Lock>& locks, const Lock& from, const Lock& to);

}  // namespace ahead::inline wire
