#include "client/fuse/inode/kept_lock.h"

#include <fcntl.h>

#include "base/check.h"

namespace ahead::client::mount {
namespace {

constexpr size_t kMostGranted = 64;
constexpr Time kQuickSuccession = kSecond, kRestAfterRefusal = 10 * kSecond;

Mutation request_for(Ino file, const Lock& lock) {
  return {.verb = Verb::lock,
          .ino = file,
          .mode = static_cast<uint32_t>(lock.exclusive ? F_WRLCK : F_RDLCK),
          .offset = lock.offset,
          .length = lock.length,
          .owner = lock.owner};
}

}  // namespace

bool KeptLock::suits(const Mutation& request) const {
  return !request.has(Mutation::kFlock) && !request.has(Mutation::kMapped) &&
         request.mode != Mutation::kTakeOver && granted_.size() < kMostGranted;
}

bool KeptLock::covers(const Mutation& request, Time now) const {
  return is_exclusive_ && suits(request) && now < term_end_ &&
         (*is_exclusive_ || request.mode != F_WRLCK);
}

bool KeptLock::is_worth_taking(const Mutation& request, Time now) const {
  // SQLite begins each transaction with this byte, and at least three more calls follow.
  constexpr uint64_t kSqlitePendingByte = 1 << 30;
  const bool is_sqlite = request.offset == kSqlitePendingByte && request.length == 1;
  return (is_sqlite || now - last_release_ < kQuickSuccession) && now >= rests_until_;
}

Mutation KeptLock::renewal(const Mutation& wanted) const {
  return request_for(
      wanted.ino,
      {.owner = kKeeper, .exclusive = is_exclusive_.value_or(false) || wanted.mode == F_WRLCK});
}

void KeptLock::note_renewed(const Mutation& renewal, Time asked_at) {
  is_exclusive_ = renewal.mode == F_WRLCK;
  term_end_ = asked_at + kTerm;
}

void KeptLock::note_refused(Time now) { rests_until_ = now + kRestAfterRefusal; }

StepWriter KeptLock::giving_back(Ino file) const {
  StepWriter steps;
  steps.add(Mutation{.verb = Verb::lock, .ino = file, .mode = F_UNLCK, .owner = kKeeper});
  for (const Lock& lock : granted_) steps.add(request_for(file, lock));
  return steps;
}

void KeptLock::end() {
  is_exclusive_.reset();
  granted_.clear();
  term_end_ = 0;
}

std::optional<Lock> KeptLock::conflict_with(const Mutation& request) const {
  return find_lowest_conflict(granted_, lock_of({}, {}, request));
}

bool KeptLock::grant(const Mutation& request) {
  AHEAD_CHECK(is_held());
  if (request.mode == F_UNLCK) return unlock(granted_, lock_of({}, {}, request)), true;
  if (conflict_with(request)) return false;
  add_lock(granted_, lock_of({}, {}, request));
  return true;
}

}  // namespace ahead::client::mount
