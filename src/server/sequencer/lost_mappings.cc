#include "server/sequencer/lost_mappings.h"

#include "server/sequencer/mapped_locks.h"
#include "wire/protocol/lmdb_locks.h"

namespace ahead::server {
namespace {

// An older sequencer would drop LocksRow::has_lost_mapping.
constexpr FormatVersion kLostMappingVersion = 13;
// By then every waiter has asked again, even over a bad link.
constexpr Time kRefusalsAfterLostMapping = 10 * kSecond;

}  // namespace

void LostMappings::begin_refusing(Ino file) {
  ends_.emplace_back(refused_until_[file] = now_ + kRefusalsAfterLostMapping, file);
}

void LostMappings::note(Ino file, LocksRow& row) {
  row.has_lost_mapping = state_.find(share_key())->cluster_version() >= kLostMappingVersion;
  begin_refusing(file);
}

bool LostMappings::refuses(const Mutation& request, const Lock& wanted, const LocksRow& row) {
  // That mark is an earlier sequencer's.
  if (row.has_lost_mapping && !refused_until_.contains(request.ino)) begin_refusing(request.ino);
  return row.locks.empty() && request.has(Mutation::kWaits) && !wanted.exclusive &&
         (!is_marked(wanted) || may_join_lmdb(request)) && is_on_part(wanted) &&
         refused_until_.contains(request.ino);
}

void LostMappings::tick(Time now) {
  now_ = now;
  for (size_t work = 0; work < kLocksReleasedAtOnce && !ends_.empty() && ends_.front().first <= now;
       work++) {
    const Ino file = ends_.front().second;
    ends_.pop_front();
    const auto latest = refused_until_.find(file);
    if (latest == refused_until_.end() || latest->second > now) continue;
    refused_until_.erase(latest);
    if (const LocksRow* row = state_.find(locks_key(file)); !row || !row->has_lost_mapping)
      continue;
    std::optional<LocksRow>& row = state_.change(locks_key(file));
    work += row->locks.size();
    row->has_lost_mapping = false;
    if (row->is_empty()) row.reset();
    state_.keep();
  }
}

}  // namespace ahead::server
