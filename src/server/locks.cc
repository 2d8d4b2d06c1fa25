#include "server/locks.h"

#include <fcntl.h>

namespace ahead {
namespace {

uint64_t end_of(const Lock& lock) {
  const bool endless = lock.length == 0 || lock.length > UINT64_MAX - lock.offset;
  return endless ? UINT64_MAX : lock.offset + lock.length;
}

Lock between(Lock lock, uint64_t start, uint64_t end) {
  lock.offset = start;
  lock.length = end == UINT64_MAX ? 0 : end - start;
  return lock;
}

bool same_owner(const Lock& a, const Lock& b) {
  return a.stream == b.stream && a.owner == b.owner && a.flock == b.flock;
}

bool overlap(const Lock& a, const Lock& b) { return a.offset < end_of(b) && b.offset < end_of(a); }

}  // namespace

Lock lock_of(StreamId stream, const Mutation& mutation) {
  return {.stream = stream,
          .owner = mutation.owner,
          .flock = mutation.has(Mutation::kFlock),
          .exclusive = mutation.mode == F_WRLCK,
          .offset = mutation.offset,
          .length = mutation.length};
}

std::optional<Lock> find_conflict(const std::vector<Lock>& locks, const Lock& wanted) {
  for (const Lock& held : locks) {
    if (held.flock == wanted.flock && !same_owner(held, wanted) && overlap(held, wanted) &&
        (held.exclusive || wanted.exclusive)) {
      return held;
    }
  }
  return std::nullopt;
}

void unlock(std::vector<Lock>& locks, const Lock& range) {
  std::vector<Lock> left;
  for (const Lock& held : locks) {
    if (!same_owner(held, range) || !overlap(held, range)) {
      left.push_back(held);
      continue;
    }
    if (held.offset < range.offset) left.push_back(between(held, held.offset, range.offset));
    if (end_of(range) < end_of(held)) left.push_back(between(held, end_of(range), end_of(held)));
  }
  locks = std::move(left);
}

void add_lock(std::vector<Lock>& locks, Lock lock) {
  for (const Lock& held : locks) {
    if (same_owner(held, lock) && held.exclusive == lock.exclusive && held.offset <= end_of(lock) &&
        lock.offset <= end_of(held)) {
      lock =
          between(lock, std::min(held.offset, lock.offset), std::max(end_of(held), end_of(lock)));
    }
  }
  unlock(locks, lock);
  locks.push_back(lock);
}

}  // namespace ahead
