#include "run/state/own_locks.h"

#include <fcntl.h>

#include "run/state/job.h"

namespace ahead::run {
namespace {

bool conflicts(const OwnLocks::Held& held, const Mutation& lock) {
  return held.ino == lock.ino && held.owner != lock.owner &&
         held.claim.excludes(LockClaim::of(lock));
}

}  // namespace

OwnLocks::Held* OwnLocks::in_way_of(const Mutation& lock) const {
  if (lock.mode == F_UNLCK) return nullptr;
  for (Held& held : all_) {
    if (conflicts(held, lock)) return &held;
  }
  return nullptr;
}

OwnLocks::Held* OwnLocks::lowest_in_way_of(const Mutation& lock) {
  Held* lowest = in_way_of(lock);
  if (!lowest || has_forgotten(lowest->owner)) return nullptr;
  for (Held& held : all_) {
    if (held.owner == lowest->owner && held.claim.bytes.start < lowest->claim.bytes.start &&
        conflicts(held, lock))
      lowest = &held;
  }
  return lowest->is_whole ? lowest : nullptr;
}

void OwnLocks::apply(Change& change) {
  const Mutation& lock = change.mutation;
  if (lock.has(Mutation::kOnlyTests)) return;
  const LockClaim claim = LockClaim::of(lock);
  bool touches = false;
  for (Held& held : all_) {
    LockedBytes& had = held.claim.bytes;
    if (held.owner != lock.owner || !had.touches(claim.bytes)) continue;
    const bool joins = lock.mode == (held.claim.exclusive ? F_WRLCK : F_RDLCK);
    const bool overlaps = held.ino == lock.ino && held.claim.overlaps(claim);
    touches |= joins && !claim.bytes.covers(had);
    held.is_whole &= !joins && !overlaps;
    if (!overlaps) continue;
    const LockedBytes below = had.below(claim.bytes), above = had.above(claim.bytes);
    if (!below.is_empty() && !above.is_empty()) is_unsure_ = has_forgotten(lock.owner) = true;
    had = below.is_empty() ? above : below;
    if (had.is_empty()) drop(held);
  }
  freed.notify();
  // A shared lock may take the place of an exclusive one.
  if (lock.mode != F_WRLCK) unlocks_of(lock.ino).affect(change);
  if (lock.mode == F_UNLCK) return;
  if (count_ == kMaxOwnLocks) {
    is_unsure_ = has_forgotten(lock.owner) = true;
    return;
  }
  Held& held = job().heap.make<Held>() = {.ino = lock.ino,
                                          .owner = lock.owner,
                                          .claim = claim,
                                          .is_whole = !touches && !has_forgotten(lock.owner)};
  held.stamp.affect(change);
  all_.push(held);
  count_++;
}

void OwnLocks::forget_owner(uint64_t owner) {
  is_unsure_ = has_forgotten(owner) = true;
  for (Held& held : all_) {
    if (held.owner == owner) drop(held);
  }
  freed.notify();
}

void OwnLocks::drop(Held& held) {
  all_.remove(held);
  count_--;
  job().heap.destroy(held);
}

}  // namespace ahead::run
