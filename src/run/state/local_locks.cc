#include "run/state/local_locks.h"

#include <fcntl.h>

#include "run/state/job.h"

namespace ahead::run {
namespace {

using Held = LocalLocks::Held;

bool is_close(const LocalChange& change) { return change.action == Output::Action::close_local; }

void push(List<Held>& locks, const Held& like) REQUIRES_JOB_LOCK {
  locks.push(job().heap.make<Held>() = like);
}

void drop(List<Held>& locks, Held& held) REQUIRES_JOB_LOCK {
  locks.remove(held);
  job().heap.destroy(held);
}

}  // namespace

// Of an owner's locks that are in the way, Linux reports the lowest.
const Held* LocalLocks::in_way_of(const Mutation& lock) const {
  const File* file = find(lock.ino);
  const Held* found = nullptr;
  if (!file || lock.mode == F_UNLCK) return found;
  for (const Held& held : file->now) {
    const bool conflicts = held.owner != lock.owner && held.claim.excludes(LockClaim::of(lock));
    if (conflicts && (!found || (held.owner == found->owner &&
                                 held.claim.bytes.start < found->claim.bytes.start)))
      found = &held;
  }
  return found;
}

const Held* LocalLocks::awaited_by(const Process& waiter) const {
  if (waiter.awaited_lock.since <= job().journal.last_rollback) return nullptr;
  const LockRange& wanted = waiter.awaited_lock.range;
  return in_way_of({.ino = wanted.ino,
                    .mode = wanted.type,
                    .offset = wanted.offset,
                    .length = wanted.length,
                    .owner = wanted.owner});
}

bool LocalLocks::holds_any(Ino ino, uint64_t owner) const {
  const File* file = find(ino);
  for (const Held& held : file ? file->now : List<Held>{}) {
    if (held.owner == owner) return true;
  }
  return false;
}

bool LocalLocks::observe(const Mutation& lock, Process& observer) {
  File* const file = find(lock.ino);
  if (!file || lock.mode == F_UNLCK) return true;
  if (in_way_of(lock)) return file->taken.observe(observer);
  if (!file->freed_exclusive.observe(observer)) return false;
  if (lock.mode == F_WRLCK && !file->freed_shared.observe(observer)) return false;
  if (file->last_joint_close <= job().journal.confirmed) return true;
  // In `exec 9>lock; flock 9; cmd &`, the lock is free only if every holder's close stands.
  for (LocalChange& change : file->pending) {
    if (is_close(change) && !change.opened->released.observe(observer)) return false;
  }
  return true;
}

// As in Linux, an owner's locks of one type are joined where they touch.
LocalLocks::Freed LocalLocks::apply(const LocalChange& change, List<Held>& locks) {
  const Mutation& lock = change.mutation;
  Freed freed;
  if (change.awaits_answer) return freed;
  const LockClaim claim = LockClaim::of(lock);
  Held added{.owner = lock.owner, .pid = static_cast<pid_t>(lock.author), .claim = claim};
  for (Held& held : locks) {
    if (held.owner != lock.owner || (held.claim.is_flock != claim.is_flock && !is_close(change)))
      continue;
    LockedBytes& had = held.claim.bytes;
    if (lock.mode != F_UNLCK && held.claim.exclusive == claim.exclusive &&
        had.touches(claim.bytes)) {
      added.claim.bytes = added.claim.bytes.joined(had);
      drop(locks, held);
      continue;
    }
    if (!had.overlaps(claim.bytes)) continue;
    (held.claim.exclusive ? freed.exclusive : freed.shared) |= !claim.exclusive;
    const LockedBytes below = had.below(claim.bytes), above = had.above(claim.bytes);
    if (!below.is_empty() && !above.is_empty()) {
      push(locks, held);
      locks.last()->claim.bytes = above;
    }
    had = below.is_empty() ? above : below;
    if (had.is_empty()) drop(locks, held);
  }
  if (lock.mode != F_UNLCK) push(locks, added);
  return freed;
}

void LocalLocks::add(LocalChange& change) {
  const Ino ino = change.mutation.ino;
  File* file = find(ino);
  if (!file) {
    file = &job().heap.make<File>();
    file->ino = ino;
    by_ino_.add(static_cast<Key>(ino), *file);
    files_.push(*file);
  }
  file->pending.push(change);
  const Freed gone = apply(change, file->now);
  if (change.mutation.mode != F_UNLCK) file->taken.affect(change);
  if (gone.shared) file->freed_shared.affect(change);
  if (gone.exclusive) file->freed_exclusive.affect(change);
  if (is_close(change) && change.opened->was_held_jointly) file->last_joint_close = change.at;
  if (gone.shared || gone.exclusive) freed.notify();
}

void LocalLocks::retire(LocalChange& change) {
  File& file = *find(change.mutation.ino);
  AHEAD_CHECK(change.is_made && file.pending.first() == &change);
  file.pending.remove(change);
  const bool is_news = change.awaits_answer && change.process->lock_answer.error == 0;
  change.awaits_answer &= !is_news;
  apply(change, file.released);
  if (is_news) rebuild(file), freed.notify();
  drop_if_unused(file);
}

void LocalLocks::rebuild(File& file) {
  for (Held& held : file.now) drop(file.now, held);
  for (const Held& held : file.released) push(file.now, held);
  for (LocalChange& change : file.pending) {
    change.undone ? file.pending.remove(change) : void(apply(change, file.now));
  }
}

void LocalLocks::rebuild() {
  for (File& file : files_) {
    rebuild(file);
    drop_if_unused(file);
  }
  freed.notify();
}

void LocalLocks::drop_if_unused(File& file) {
  if (!file.pending.empty() || !file.released.empty()) return;
  AHEAD_CHECK(file.now.empty());
  by_ino_.remove(file);
  files_.remove(file);
  job().heap.destroy(file);
}

}  // namespace ahead::run
