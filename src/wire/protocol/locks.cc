#include "wire/protocol/locks.h"

#include <fcntl.h>

#include <algorithm>

#include "fs/lock_rules.h"

namespace ahead::inline wire {
namespace {

LockedBytes bytes_of(const Lock& lock) { return LockedBytes::at(lock.offset, lock.length); }

LockClaim claim_of(const Lock& lock) { return {bytes_of(lock), lock.flock, lock.exclusive}; }

Lock moved_to(Lock lock, LockedBytes bytes) {
  lock.offset = bytes.start;
  lock.length = bytes.length();
  return lock;
}

bool same_owner(const Lock& a, const Lock& b) {
  return a.stream == b.stream && a.owner == b.owner && a.flock == b.flock;
}

// Mappings are saved in whole pages, and agree only on one machine. So their users cannot share a
// file between machines by locking parts of it, as SQLite's WAL mode does.
bool mapped_apart(const Lock& a, const Lock& b) {
  return a.mapped_on != SessionId{} && b.mapped_on != SessionId{} && a.mapped_on != b.mapped_on;
}

bool conflicts(const Lock& held, const Lock& wanted) {
  if (is_of_machine(held) && is_of_machine(wanted) && held.offset == wanted.offset) return false;
  return mapped_apart(held, wanted) ||
         (!same_owner(held, wanted) && claim_of(held).excludes(claim_of(wanted)));
}

}  // namespace

Lock lock_of(SessionId session, StreamId stream, const Mutation& mutation) {
  return {.stream = stream,
          .owner = mutation.owner,
          .flock = mutation.has(Mutation::kFlock),
          .exclusive = mutation.mode == F_WRLCK,
          .offset = mutation.offset,
          .length = mutation.length,
          .mapped_on = mutation.has(Mutation::kMapped) ? session : SessionId{}};
}

std::optional<Lock> find_conflict(const std::vector<Lock>& locks, const Lock& wanted) {
  for (const Lock& held : locks) {
    if (conflicts(held, wanted)) return held;
  }
  return std::nullopt;
}

std::optional<Lock> find_lowest_conflict(const std::vector<Lock>& locks, const Lock& wanted) {
  std::optional<Lock> lowest = find_conflict(locks, wanted);
  for (const Lock& held : locks) {
    if (lowest && same_owner(held, *lowest) && held.offset < lowest->offset &&
        conflicts(held, wanted))
      lowest = held;
  }
  return lowest;
}

// SQLite takes a shared lock on this byte of its index before it maps that, unless F_GETLK shows an
// exclusive one. If it finds none, it rebuilds the index. So one that is told of an exclusive lock
// waits with nothing held, and needs no fencing if the index's last stores are lost.
bool keeps_file_to_its_machine(const Lock& lock) {
  constexpr uint64_t kIndexInUseByte = 128;
  return lock.mapped_on != SessionId{} || (lock.offset == kIndexInUseByte && lock.length == 1);
}

// From the end, since a stream that is taking many locks has just added one there.
bool holds_any(const std::vector<Lock>& locks, StreamId stream) {
  return std::any_of(locks.rbegin(), locks.rend(),
                     [&](const Lock& lock) { return lock.stream == stream; });
}

void unlock(std::vector<Lock>& locks, const Lock& range) {
  std::vector<Lock> remnants;  // one owner's locks do not overlap, so there are two at most
  std::erase_if(locks, [&](const Lock& held) {
    const LockedBytes had = bytes_of(held), cut = bytes_of(range);
    if (!same_owner(held, range) || !had.overlaps(cut)) return false;
    for (const LockedBytes rest : {had.below(cut), had.above(cut)}) {
      if (!rest.is_empty()) remnants.push_back(moved_to(held, rest));
    }
    return true;
  });
  locks.insert(locks.end(), remnants.begin(), remnants.end());
}

void add_lock(std::vector<Lock>& locks, Lock lock) {
  for (Lock& held : locks) {
    if (same_owner(held, lock)) held.mapped_on = lock.mapped_on;
    if (same_owner(held, lock) && held.exclusive == lock.exclusive &&
        bytes_of(held).touches(bytes_of(lock)))
      lock = moved_to(lock, bytes_of(held).joined(bytes_of(lock)));
  }
  unlock(locks, lock);
  locks.push_back(lock);
}

int change_owner(std::vector<Lock>& locks, const Lock& from, const Lock& to) {
  const auto has_any = [&](const Lock& owner) {
    return std::ranges::any_of(locks, [&](const Lock& held) { return same_owner(held, owner); });
  };
  if (!has_any(from)) return ENOENT;
  if (has_any(to)) return EEXIST;
  for (Lock& held : locks) {
    if (same_owner(held, from)) held.stream = to.stream, held.owner = to.owner;
  }
  return 0;
}

}  // namespace ahead::inline wire
