#include "server/sequencer/spanning/read_locks.h"

namespace ahead::server {

constexpr Reservations::Kind kLock = Reservations::Kind::read_lock;

void ReadLocks::inherit() {
  const ShareRow* const share = state_.find(share_key());
  if (!share) return;
  for (const VolumeId volume : share->readers) {
    askers_.push_back(std::make_shared<Asker>(
        Asker{.volume = volume, .heard = neighbours_.now(), .dismissed = true, .inherited = true}));
    reservations_.reserve(kLock, kEveryFact);
    recall(askers_.back());
  }
}

bool ReadLocks::grant(const std::shared_ptr<Asker>& asker, uint64_t question, LockedFacts wanted,
                      Seniority seniority) {
  AHEAD_CHECK(!asker->dismissed);
  const std::vector<FactKey>& facts = wanted.facts;
  if (counts_[wanted.uid] > kMaxReadLocksPerUser) return false;
  if (reservations_.is_claimed(facts, seniority)) return false;

  // The next sequencer has to know whom to ask. Finding the row makes the answer wait for it.
  if (std::ranges::count(state_.find(share_key())->readers, asker->volume) == 0) {
    state_.change(share_key())->readers.push_back(asker->volume);
    state_.keep();
  }
  if (std::ranges::find(askers_, asker) == askers_.end()) askers_.push_back(asker);
  release(*asker, question);
  for (const FactKey fact : facts) reservations_.reserve(kLock, fact);
  counts_[wanted.uid] += facts.size();
  asker->locks[question] = std::move(wanted);
  return true;
}

void ReadLocks::release(Asker& asker, uint64_t question) {
  const auto locks = asker.locks.extract(question);
  if (locks.empty()) return;
  unlock(locks.mapped());
}

void ReadLocks::unlock(const LockedFacts& locks) {
  counts_[locks.uid] -= locks.facts.size();
  for (const FactKey fact : locks.facts) reservations_.release(kLock, fact);
}

void ReadLocks::lose(const std::shared_ptr<Asker>& asker) {
  if (std::exchange(asker->dismissed, true)) return;
  asker->locks.empty() ? drop(asker) : recall(asker);
}

void ReadLocks::recall(const std::shared_ptr<Asker>& asker) {
  asker->recalled = neighbours_.now();
  asker->recall = neighbours_.ask(asker->volume, RecallLocks{}, [this, asker](const auto& answer) {
    answer ? drop(asker) : recall(asker);
  });
}

void ReadLocks::drop(const std::shared_ptr<Asker>& asker) {
  neighbours_.forget(asker->recall);
  for (const auto& [question, facts] : std::exchange(asker->locks, {})) unlock(facts);
  if (std::exchange(asker->inherited, false)) reservations_.release(kLock, kEveryFact);
  std::erase(askers_, asker);
}

void ReadLocks::tick() {
  const Time now = neighbours_.now();
  for (const std::shared_ptr<Asker>& asker : std::vector(askers_)) {
    if (!asker->dismissed && !asker->locks.empty() &&
        now - asker->heard > kReadLockLapseNanoseconds / 2) {
      dismiss_(*asker);
      lose(asker);
    }
    // Once it has had the recall, it judges nothing more on those locks, and waits only for its
    // log.
    const Time heard =
        asker->recall != 0 && neighbours_.has_received(asker->volume, asker->recalled)
            ? asker->recalled
            : std::max(asker->heard, neighbours_.last_heard(asker->volume));
    if (asker->dismissed && now - heard > kReadLockLapseNanoseconds) drop(asker);
  }
}

}  // namespace ahead::server
