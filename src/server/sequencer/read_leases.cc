#include "server/sequencer/read_leases.h"

#include "server/store/access.h"

namespace ahead::server {
namespace {

constexpr auto kForgetAfter = std::chrono::minutes(1);

}  // namespace

LeaseRenewal ReadLeases::renew(const Caller& caller, const RenewLeases& question,
                               Clock::time_point now) {
  Holder& holder = holders_[&caller];
  const size_t most = std::max(holder.inos.size(), holder.folders_above.size());
  const bool same_groups = std::exchange(holder.user, caller.user) == caller.user;
  if (!same_groups || most + question.inodes.size() > kMaxLeasedInodes) release(holder);
  holder.until = now + std::chrono::nanoseconds(kReadLeaseNanoseconds);
  LeaseRenewal answer{.afresh = std::exchange(holder.forgotten, false),
                      .broken = std::exchange(holder.broken, {})};

  Reach reach = reach_of(caller, state_);
  for (const auto& [ino, version] : question.inodes) {
    const bool has_room =
        promises_.size() < kMaxLeasedInodesInAll && holder.inos.size() < kMaxLeasedInodes;
    // Whether an inode in a snapshot may be read depends on other inodes' modes.
    const InodeRow* const row =
        has_room && !in_snapshot(ino) ? state_.find_within_budget(ino) : nullptr;
    // One without a name is collected without a change.
    if (row && row->inode.version == version && row->inode.links > 0 && reach.reaches(*row)) {
      holder.inos.insert(ino);
      promises_.emplace(ino, &holder);
    } else {
      answer.broken.push_back(ino);
    }
  }
  reach.for_each_open_folder([&](Ino folder) {
    if (holder.folders_above.insert(folder).second) walls_.emplace(folder, &holder);
  });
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

void ReadLeases::wall_changed(Ino folder) {
  for (;;) {
    const auto wall = walls_.lower_bound({folder, nullptr});
    if (wall == walls_.end() || wall->first != folder) return;
    release(*wall->second);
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
  for (const Ino folder : std::exchange(holder.folders_above, {})) walls_.erase({folder, &holder});
  holder.forgotten = true;
}

}  // namespace ahead::server
