#include "run/state/own_locks.h"

#include <fcntl.h>

#include "run/state/job.h"

namespace ahead::run {
namespace {

uint64_t end_of(const Mutation& lock) {
  const bool endless = lock.length == 0 || lock.length > OwnLocks::kEndless - lock.offset;
  return endless ? OwnLocks::kEndless : lock.offset + lock.length;
}

bool overlaps(const OwnLocks::Held& held, const Mutation& lock) {
  return held.ino == lock.ino && held.is_flock == lock.has(Mutation::kFlock) &&
         held.start < end_of(lock) && lock.offset < held.end;
}

bool conflicts(const OwnLocks::Held& held, const Mutation& lock) {
  return held.owner != lock.owner && overlaps(held, lock) &&
         (held.exclusive || lock.mode == F_WRLCK);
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
    if (held.owner == lowest->owner && held.start < lowest->start && conflicts(held, lock))
      lowest = &held;
  }
  return lowest->is_whole ? lowest : nullptr;
}

void OwnLocks::apply(Change& change) {
  const Mutation& lock = change.mutation;
  if (lock.has(Mutation::kOnlyTests)) return;
  bool touches = false;
  for (Held& held : all_) {
    if (held.owner != lock.owner || held.start > end_of(lock) || held.end < lock.offset) continue;
    const bool joins = lock.mode == (held.exclusive ? F_WRLCK : F_RDLCK);
    const bool is_covered = lock.offset <= held.start && held.end <= end_of(lock);
    touches |= joins && !is_covered;
    held.is_whole &= !joins && !overlaps(held, lock);
    if (!overlaps(held, lock)) continue;
    if (held.start < lock.offset) {
      if (end_of(lock) < held.end) is_unsure_ = has_forgotten(lock.owner) = true;
      held.end = lock.offset;
    } else if (end_of(lock) < held.end) {
      held.start = end_of(lock);
    } else {
      drop(held);
    }
  }
  freed.notify();
  if (lock.mode == F_UNLCK) return;
  if (count_ == kMaxOwnLocks) {
    is_unsure_ = has_forgotten(lock.owner) = true;
    return;
  }
  Held& held = job().heap.make<Held>() = {.ino = lock.ino,
                                          .owner = lock.owner,
                                          .start = lock.offset,
                                          .end = end_of(lock),
                                          .is_flock = lock.has(Mutation::kFlock),
                                          .exclusive = lock.mode == F_WRLCK,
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
