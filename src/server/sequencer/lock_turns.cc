#include "server/sequencer/lock_turns.h"

#include "server/sequencer/long_writes.h"
#include "wire/protocol/silent_keeper.h"

namespace ahead::server {
namespace {

// Turns cost round trips, and a job a rollback, so brief contention goes without.
constexpr Time kWaitThatEarnsATurn = kSecond;
// A job asks again after half a second and a round trip.
constexpr Time kPatienceForWaiter = 2 * kSecond;
constexpr Time kLongestClose = 3 * kSecond;
// A keeper's answer may be queued behind a large write on a slow link, and one that has died keeps
// the lock until `lock_lease` is over. A refusal before then would name a lock that nobody holds.
constexpr Time kLongestRecall = 120 * kSecond, kRestAfterRecall = 10 * kSecond;
constexpr Time kLongestDeferralForKeeper = kSecond;

bool is_same_owner(const Lock& a, const Lock& b) {
  return a.stream == b.stream && a.owner == b.owner && a.flock == b.flock;
}

}  // namespace

size_t LockTurns::files_of(uint32_t uid) const {
  const auto count = counts_.find(uid);
  return count == counts_.end() ? 0 : count->second;
}

bool LockTurns::has_room(uint32_t uid, Ino file) const {
  return files_of(uid) < kMaxFilesWithLockTurns || files_.contains(file);
}

LockTurns::Turns& LockTurns::turns_for(uint32_t uid, Ino file) {
  const auto [found, is_new] = files_.try_emplace(file, Turns{.payer = uid});
  counts_[uid] += is_new;
  return found->second;
}

void LockTurns::note_waiter(Turns& turns, const Lock& wanted) const {
  for (Waiter& waiter : turns.waiters) {
    if (!is_same_owner(waiter.wanted, wanted)) continue;
    waiter.wanted = wanted;
    waiter.last_asked = now_;
    return;
  }
  if (turns.waiters.size() < kMaxLockTurnsOfFile) turns.waiters.push_back({wanted, now_, now_});
}

bool LockTurns::recall(uint32_t uid, Ino file) {
  Turns& turns = turns_for(uid, file);
  if (std::exchange(turns.contended_until, now_ + kRestAfterRecall) <= now_)
    turns.recalled_at = now_;
  return now_ < turns.recalled_at + kLongestRecall;
}

bool LockTurns::may_be_kept(uint32_t uid, Ino file) const {
  const auto found = files_.find(file);
  if (found == files_.end()) return files_of(uid) < kMaxFilesWithLockTurns / 2;
  return found->second.waiters.empty() && found->second.contended_until <= now_;
}

int LockTurns::refuse(uint32_t uid, const Mutation& request, const Lock& wanted, const Lock& held) {
  if (is_kept(wanted)) return EAGAIN;  // two keepers must not wait for each other
  if (is_kept(held) && recall(uid, request.ino)) {
    const bool is_silent = now_ > files_.at(request.ino).recalled_at + kLongestDeferralForKeeper;
    return is_silent && request.has(kAsksAgainForKeeper) ? kKeeperIsSilent : LongWrites::kDeferred;
  }
  if (request.has(Mutation::kWaits)) {
    if (has_room(uid, request.ino)) note_waiter(turns_for(uid, request.ino), wanted);
    return EAGAIN;
  }
  const auto found = files_.find(request.ino);
  if (found == files_.end() || held.stream == wanted.stream) return EAGAIN;
  auto& [waiters, closing_until, deferred_until, recalled_at, contended_until, payer] =
      found->second;
  const auto closing = closing_until.find(held.stream);
  if (closing == closing_until.end() || closing->second <= now_) return EAGAIN;
  if (deferred_until.size() >= kMaxLockTurnsOfFile && !deferred_until.contains(wanted.stream))
    return EAGAIN;
  if (deferred_until.try_emplace(wanted.stream, closing->second).first->second > now_)
    return LongWrites::kDeferred;
  deferred_until.erase(wanted.stream);
  return EAGAIN;
}

bool LockTurns::is_anothers_turn(const Mutation& request, const Lock& wanted,
                                 const std::vector<Lock>& locks) {
  const auto found = files_.find(request.ino);
  if (found == files_.end()) return false;
  found->second.deferred_until.erase(wanted.stream);
  if (!request.has(Mutation::kWaits)) return false;
  for (const Waiter& waiter : found->second.waiters) {
    if (is_same_owner(waiter.wanted, wanted)) return false;
    // One who could not have it yet may be waiting for the very owner that is asking.
    if (waiter.last_asked - waiter.since < kWaitThatEarnsATurn ||
        !find_conflict({waiter.wanted}, wanted) || find_conflict(locks, waiter.wanted))
      continue;
    note_waiter(found->second, wanted);
    return true;
  }
  return false;
}

std::optional<Lock> LockTurns::find_waiter(Ino file, const Lock& held) const {
  const auto found = files_.find(file);
  if (found == files_.end()) return std::nullopt;
  for (const Waiter& waiter : found->second.waiters) {
    if (waiter.last_asked - waiter.since >= kWaitThatEarnsATurn &&
        find_conflict({held}, waiter.wanted))
      return waiter.wanted;
  }
  return std::nullopt;
}

void LockTurns::note_closing(uint32_t uid, Ino file, StreamId holder, Time within) {
  if (!has_room(uid, file)) return;
  if (Turns& turns = turns_for(uid, file); turns.closing_until.size() < kMaxLockTurnsOfFile)
    turns.closing_until[holder] = now_ + std::clamp<Time>(within, 0, kLongestClose);
}

// A waiter keeps its place until then, since the batch that took the lock may not have passed.
void LockTurns::note_unlock(Ino file, const Lock& range) {
  const auto found = files_.find(file);
  if (found == files_.end()) return;
  std::erase_if(found->second.waiters,
                [&](const Waiter& waiter) { return is_same_owner(waiter.wanted, range); });
}

void LockTurns::tick(Time now) {
  now_ = now;
  if (now < next_sweep_) return;
  next_sweep_ = now + kSecond / 10;
  absl::erase_if(files_, [&](auto& file) {
    auto& [waiters, closing_until, deferred_until, recalled_at, contended_until, payer] =
        file.second;
    std::erase_if(waiters,
                  [&](const Waiter& one) { return now - one.last_asked > kPatienceForWaiter; });
    absl::erase_if(closing_until, [&](const auto& one) { return one.second <= now; });
    if (closing_until.empty()) deferred_until.clear();
    const bool is_over = waiters.empty() && closing_until.empty() && contended_until <= now;
    if (is_over) counts_[payer]--;
    return is_over;
  });
}

}  // namespace ahead::server
