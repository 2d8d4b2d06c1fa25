// The locks on one file, with the rules of flock(2) and fcntl(2).
#pragma once

#include <optional>
#include <vector>

#include "fs/mutation.h"
#include "wire/protocol/messages.h"

namespace ahead::server {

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

}  // namespace ahead::server
