#include "server/sequencer/spanning/read_locks.h"

namespace ahead::server {

void ReadLocks::inherit() {
  const ShareRow* const share = state_.find(share_key());
  if (!share) return;
  for (const VolumeId volume : share->readers) {
    askers_.push_back(std::make_shared<Asker>(
        Asker{.volume = volume, .heard = neighbours_.now(), .dismissed = true, .inherited = true}));
    inherited_++;
    recall(askers_.back());
  }
}

bool ReadLocks::grant(const std::shared_ptr<Asker>& asker, uint64_t question, LockedFacts wanted,
                      Seniority seniority) {
  AHEAD_CHECK(!asker->dismissed);
  const std::vector<FactKey>& facts = wanted.facts;
  if (counts_[wanted.uid] > kMaxReadLocksPerUser) return false;
  const auto is_claimed = [&](FactKey fact) {
    const auto found = claimed_.find(fact);
    return found != claimed_.end() && std::ranges::min(found->second) < seniority;
  };
  if (!claimed_.empty() && std::ranges::any_of(facts, is_claimed)) return false;

  // The next sequencer has to know whom to ask. Finding the row makes the answer wait for it.
  if (std::ranges::count(state_.find(share_key())->readers, asker->volume) == 0) {
    state_.change(share_key())->readers.push_back(asker->volume);
    state_.keep();
  }
  if (std::ranges::find(askers_, asker) == askers_.end()) askers_.push_back(asker);
  release(*asker, question);
  for (const FactKey fact : facts) locked_[fact]++;
  counts_[wanted.uid] += facts.size();
  asker->locks[question] = std::move(wanted);
  return true;
}

void ReadLocks::release(Asker& asker, uint64_t question) {
  const auto locks = asker.locks.extract(question);
  if (locks.empty()) return;
  unlock(locks.mapped());
  wake_writers();
}

void ReadLocks::unlock(const LockedFacts& locks) {
  counts_[locks.uid] -= locks.facts.size();
  for (const FactKey fact : locks.facts) {
    const auto found = locked_.find(fact);
    AHEAD_CHECK(found != locked_.end());
    if (--found->second == 0) locked_.erase(found);
  }
}

void ReadLocks::wake_writers() {
  if (inherited_ > 0) return;
  for (auto& [writer, claim] : claims_) {
    if (!claim.awaited || locked_.contains(*claim.awaited)) continue;
    claim.awaited.reset();
    wake_(&claim);
  }
}

void ReadLocks::lose(const std::shared_ptr<Asker>& asker) {
  if (std::exchange(asker->dismissed, true)) return;
  asker->locks.empty() ? drop(asker) : recall(asker);
}

void ReadLocks::recall(const std::shared_ptr<Asker>& asker) {
  asker->recall = neighbours_.ask(asker->volume, RecallLocks{}, [this, asker](const auto& answer) {
    answer ? drop(asker) : recall(asker);
  });
}

void ReadLocks::drop(const std::shared_ptr<Asker>& asker) {
  neighbours_.forget(asker->recall);
  for (const auto& [question, facts] : std::exchange(asker->locks, {})) unlock(facts);
  inherited_ -= std::exchange(asker->inherited, false);
  std::erase(askers_, asker);
  wake_writers();
}

const void* ReadLocks::claim(WaiterId writer, std::vector<FactKey> facts, Seniority seniority) {
  const auto locked = std::ranges::find_if(
      facts, [this](FactKey fact) { return inherited_ > 0 || locked_.contains(fact); });
  if (locked == facts.end()) return nullptr;
  if (const auto earlier = claims_.find(writer); earlier != claims_.end())
    seniority = earlier->second.seniority;
  drop_claim(writer);
  Claim& claim = claims_[writer];
  claim.awaited = *locked;
  claim.seniority = seniority;
  // Readers need not make way for a writer that is waiting for a recall.
  if (inherited_ == 0) claim.facts = std::move(facts);
  for (const FactKey fact : claim.facts) claimed_[fact].push_back(seniority);
  return &claim;
}

void ReadLocks::drop_claim(WaiterId writer) {
  if (claims_.empty()) return;
  const auto found = claims_.find(writer);
  if (found == claims_.end()) return;
  const Claim& claim = found->second;
  for (const FactKey fact : claim.facts) {
    auto& claimants = claimed_.at(fact);
    claimants.erase(std::ranges::find(claimants, claim.seniority));
    if (claimants.empty()) claimed_.erase(fact);
  }
  if (claim.awaited) wake_(&claim);
  claims_.erase(found);
}

void ReadLocks::disconnect(const Caller& caller) {
  std::vector<WaiterId> own;
  for (const auto& [writer, claim] : claims_) {
    if (writer.caller == &caller) own.push_back(writer);
  }
  for (const WaiterId& writer : own) drop_claim(writer);
}

void ReadLocks::tick() {
  const Time now = neighbours_.now();
  for (const std::shared_ptr<Asker>& asker : std::vector(askers_)) {
    if (!asker->dismissed && !asker->locks.empty() &&
        now - asker->heard > kReadLockLapseNanoseconds / 2) {
      dismiss_(*asker);
      lose(asker);
    }
    const Time heard = std::max(asker->heard, neighbours_.last_heard(asker->volume));
    if (asker->dismissed && now - heard > kReadLockLapseNanoseconds) drop(asker);
  }
}

}  // namespace ahead::server
