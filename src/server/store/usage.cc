#include "server/store/usage.h"

#include "fs/free_space.h"
#include "fs/holes.h"

namespace ahead::server {
namespace {

constexpr size_t kInodesCountedAtOnce = 20'000;

const UsageRow* pointer_to(const std::optional<UsageRow>& row) { return row ? &*row : nullptr; }

void for_each_usage_row(const State& state, const auto& visit) {
  state.scan(prefix_of(Table::usage), {}, [&](std::string_view key, std::string_view value) {
    const std::optional<UsageRow> row = state.parse<UsageRow>(value);
    if (row) visit(QuotaId{number_of(key)}, *row);
    return row.has_value();
  });
}

// The store's estimate goes by all its rows, of which snapshots add many. No usage counts the root.
uint64_t count_inodes(const UsageRow& volume, uint64_t estimate) {
  return volume.counts > 0 ? std::max<int64_t>(volume.files, 0) + 1 : estimate;
}

}  // namespace

int64_t charge_for(const Inode& inode) {
  if (inode.links == 0 || in_snapshot(inode.ino) || is_volume_root(inode.ino)) return 0;
  if (inode.is_folder()) return kQuotaUnitBytes;
  const uint64_t units = (allocated_bytes(inode) + kQuotaUnitBytes - 1) / kQuotaUnitBytes;
  return static_cast<int64_t>((std::max<uint64_t>(units, 1) + inode.links - 1) * kQuotaUnitBytes);
}

std::optional<Allowance> allowance_of(uint32_t uid, const UsageRow* own, const UsageRow* each_user,
                                      const UsageRow* volume) {
  std::optional<Allowance> least;
  const auto consider = [&](const UsageRow* limiting, const UsageRow* counted) {
    if (!limiting || !limiting->limit) return;
    const uint64_t limit = *limiting->limit;
    const uint64_t used = counted ? std::max<int64_t>(counted->bytes, 0) : 0;
    const uint64_t room = limit - std::min(limit, used);
    if (!least || room < least->room) least = {limit, room};
  };
  consider(volume, volume);
  consider((own && own->limit) || uid == 0 ? own : each_user, own);
  return least;
}

Space space_for(const State& state, uint32_t uid, Space disk) {
  const auto own = state.get(usage_key(QuotaId{uid}));
  const auto each_user = state.get(usage_key(QuotaId::each_user));
  const auto volume = state.get(usage_key(QuotaId::volume));
  if (volume) disk.inodes = count_inodes(*volume, disk.inodes);
  return space_for(uid, pointer_to(own), pointer_to(each_user), pointer_to(volume), disk);
}

Space space_for(uint32_t uid, const UsageRow* own, const UsageRow* each_user,
                const UsageRow* volume, Space disk) {
  for (const auto& quota :
       {allowance_of(uid, nullptr, nullptr, volume), allowance_of(uid, own, each_user, nullptr)}) {
    if (!quota) continue;
    if (rounded_free_units(quota->room) <= rounded_free_units(disk.free_bytes))
      disk.total_bytes = quota->limit;
    disk.free_bytes = std::min(disk.free_bytes, quota->room);
  }
  return disk;
}

QuotaReport list_quotas(const State& state, const Identity& user) {
  QuotaReport report;
  const auto tell = [&](QuotaId id, const UsageRow& row) {
    report.quotas.push_back({id, row.bytes, row.files, row.limit});
    report.counts += row.counts;
  };
  if (user.is_root()) {
    for_each_usage_row(state, tell);
    return report;
  }
  for (const QuotaId id : {QuotaId{user.uid}, QuotaId::volume, QuotaId::each_user}) {
    if (const auto row = state.get(usage_key(id))) tell(id, *row);
  }
  return report;
}

void describe_usage(const State& state, VolumeStatus& status) {
  const auto each_user = state.get(usage_key(QuotaId::each_user));
  for_each_usage_row(state, [&](QuotaId id, const UsageRow& row) {
    if (id == QuotaId::volume) {
      status.used_bytes = row.counts > 0 ? std::max<int64_t>(row.bytes, 0) : 0;
      status.inodes = count_inodes(row, status.inodes);
      status.quota_bytes = row.limit.value_or(0);
    } else if (id < QuotaId::volume) {
      const auto own =
          allowance_of(static_cast<uint32_t>(id), &row, pointer_to(each_user), nullptr);
      status.users_near_quota += own && own->room < own->limit / 10;
    }
  });
}

void UsageTally::add(const Inode& inode) {
  int64_t bytes = charge_for(inode);
  if (bytes == 0) return;
  if (inode.has_xattrs) {
    bytes += std::ssize(state_.get(xattrs_key(inode.ino)).value_or(XattrsRow{}).bytes);
  }
  for (const QuotaId id : {QuotaId{inode.uid}, QuotaId::volume}) {
    counted_[id].bytes += bytes;
    counted_[id].files++;
  }
}

QuotaReport UsageTally::corrections() const {
  QuotaReport report;
  std::map<QuotaId, Quota> missing = counted_;
  for_each_usage_row(state_, [&](QuotaId id, const UsageRow& row) {
    missing[id].bytes -= row.bytes;
    missing[id].files -= row.files;
    report.counts += row.counts;
  });
  for (const auto& [id, amount] : missing) {
    if (amount.bytes != 0 || amount.files != 0)
      report.quotas.push_back({id, amount.bytes, amount.files});
  }
  return report;
}

Reply UsageCount::next() {
  // Until that row exists the sequencer records no changes, which the count would then miss.
  if (!state_.get(usage_key(QuotaId::volume))) return {.error = EAGAIN};
  Findings progress;
  const std::string from = std::exchange(cursor_, {});
  state_.scan(prefix_of(Table::inodes), from, [&](std::string_view key, std::string_view value) {
    if (progress.inodes == kInodesCountedAtOnce) {
      cursor_ = key;
      return false;
    }
    progress.inodes++;
    if (const auto row = state_.parse<InodeRow>(value); row && !row->is_ghost)
      tally_.add(row->inode);
    return true;
  });
  Reply reply{.more = !cursor_.empty(), .findings = std::move(progress)};
  if (!reply.more) reply.quotas = tally_.corrections();
  return reply;
}

}  // namespace ahead::server
