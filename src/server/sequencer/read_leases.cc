#include "server/sequencer/read_leases.h"

#include "server/store/access.h"

namespace ahead::server {
namespace {

constexpr auto kForgetAfter = std::chrono::minutes(1);

}  // namespace

LeaseRenewal ReadLeases::renew(const Caller& caller, const RenewLeases& question,
                               Clock::time_point now) {
  const auto [found, is_new] = holders_.try_emplace(&caller);
  Holder& holder = found->second;
  const bool full = holder.inos.size() + question.inodes.size() > kMaxLeasedInodes;
  if (full) release(holder);
  holder.until = now + std::chrono::nanoseconds(kReadLeaseNanoseconds);
  LeaseRenewal answer{.afresh = is_new || full, .broken = std::exchange(holder.broken, {})};

  Reach reach(caller.user, [this](Ino ino) { return state_.find(ino); });
  for (const auto& [ino, version] : question.inodes) {
    const bool has_room =
        promises_.size() < kMaxLeasedInodesInAll && holder.inos.size() < kMaxLeasedInodes;
    const InodeRow* const row = has_room ? state_.find(ino) : nullptr;
    // One without a name is collected without a change.
    if (row && row->inode.version == version && row->inode.links > 0 && reach.reaches(*row)) {
      holder.inos.insert(ino);
      promises_.emplace(ino, &holder);
    } else {
      answer.broken.push_back(ino);
    }
  }
  return answer;
}

void ReadLeases::changed(Ino ino) {
  auto promise = promises_.lower_bound({ino, nullptr});
  for (; promise != promises_.end() && promise->first == ino; promise = promises_.erase(promise)) {
    Holder& holder = *promise->second;
    state_.hold_until(holder.until);
    holder.inos.erase(ino);
    holder.broken.push_back(ino);
  }
}

void ReadLeases::expire(Clock::time_point now) {
  absl::erase_if(holders_, [&](auto& item) {
    const bool silent = item.second.until + kForgetAfter < now;
    if (silent) release(item.second);
    return silent;
  });
}

void ReadLeases::disconnect(const Caller& caller) {
  const auto found = holders_.find(&caller);
  if (found == holders_.end()) return;
  release(found->second);
  holders_.erase(found);
}

// The client may count on them for a moment yet, and we no longer know which writes that concerns.
void ReadLeases::release(Holder& holder) {
  state_.hold_until(holder.until);
  for (const Ino ino : std::exchange(holder.inos, {})) promises_.erase({ino, &holder});
}

}  // namespace ahead::server
