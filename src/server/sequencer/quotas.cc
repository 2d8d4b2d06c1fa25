#include "server/sequencer/quotas.h"

#include <absl/container/flat_hash_set.h>

#include "fs/holes.h"
#include "server/store/usage.h"

namespace ahead::server {
namespace {

// Half of what a row can hold, so that files of 256 TiB, which `fallocate` makes at once, cannot
// overflow it.
constexpr int64_t kMostUsageBytes = INT64_MAX / 2;
// An older sequencer would drop UsageRow::overdrawn, and UsageRow::released.
constexpr FormatVersion kOverdraftVersion = 13, kReleasedVersion = 13;

UsageRow& change_usage(StateCache& state, QuotaId id) {
  std::optional<UsageRow>& row = state.change(usage_key(id));
  return row ? *row : row.emplace();
}

}  // namespace

void begin_counting_usage(StateCache& state) {
  const ShareRow* const share = state.find(share_key());
  if (!share || state.find(usage_key(QuotaId::volume))) return;
  const InodeRow* const root = state.find(root_of(share->volume));
  change_usage(state, QuotaId::volume).counts = !root || root->inode.size == 0;
  state.keep();
}

int set_quota(StateCache& state, const SetQuota& order) {
  if (order.id > QuotaId::each_user) return EINVAL;
  const UsageRow* const volume = state.find(usage_key(QuotaId::volume));
  if (!volume || volume->counts == 0) return EAGAIN;
  change_usage(state, order.id).limit = order.limit;
  state.keep();
  return 0;
}

int correct_usage(StateCache& state, const CorrectUsage& order) {
  const UsageRow* const volume = state.find(usage_key(QuotaId::volume));
  if (!volume) return EAGAIN;
  // This very order may have been applied just before a failover.
  if (volume->counts != order.corrections.counts) return 0;
  const auto is_absurd = [](const Quota& one) {
    return one.id > QuotaId::volume || std::max(one.bytes, one.files) > kMostUsageBytes ||
           std::min(one.bytes, one.files) < -kMostUsageBytes;
  };
  if (std::ranges::any_of(order.corrections.quotas, is_absurd)) return EINVAL;
  for (const Quota& missing : order.corrections.quotas) {
    UsageRow& row = change_usage(state, missing.id);
    row.bytes += missing.bytes;
    row.files += missing.files;
  }
  change_usage(state, QuotaId::volume).counts++;
  return state.try_keep() ? 0 : E2BIG;
}

void note_released(StateCache& state, uint64_t bytes) {
  const ShareRow* const share = bytes > 0 ? state.find(share_key()) : nullptr;
  if (share && share->cluster_version() >= kReleasedVersion &&
      state.find(usage_key(QuotaId::volume)))
    change_usage(state, QuotaId::volume).released += bytes;
}

bool UsageMeter::is_counting() {
  if (!volume_) volume_ = state_.find(usage_key(QuotaId::volume));
  return *volume_ != nullptr;
}

void UsageMeter::note(const Inode& before, const Inode& after) {
  if (!after.is_folder()) last_uid_ = after.uid;
  // Less than a block is not worth a change of the row.
  if (after.is_file() && allocated_bytes(before) >= allocated_bytes(after) + kBlockBytes)
    note_released(state_, allocated_bytes(before) - allocated_bytes(after));
  int64_t old_bytes = charge_for(before), new_bytes = charge_for(after);
  const bool changes_hands = before.uid != after.uid && old_bytes > 0;
  const bool grows_unnamed = after.links == 0 && allocated_bytes(after) > allocated_bytes(before);
  if ((old_bytes == new_bytes && !changes_hands && !grows_unnamed) || !is_counting()) return;
  // A removed file is not counted, but a runaway program's temporary file must still be stopped.
  if (grows_unnamed)
    return require_room(after.uid, static_cast<int64_t>(allocated_bytes(after)), false);

  const bool was_counted = old_bytes > 0, is_counted = new_bytes > 0;
  if (before.has_xattrs && (changes_hands || was_counted != is_counted)) {
    const int64_t more = xattr_bytes(before);
    old_bytes += was_counted ? more : 0;
    new_bytes += is_counted ? more : 0;
  }
  if (changes_hands) {
    // Only root can do that, and it leaves the volume no fuller.
    add(before.uid, -old_bytes, -1);
    return add(after.uid, new_bytes, 1);
  }
  require_room(after.uid, new_bytes - old_bytes);
  add(after.uid, new_bytes - old_bytes, int{is_counted} - int{was_counted});
}

void UsageMeter::note_write(uint32_t step, const Mutation& write, const Inode& before,
                            const Inode& after) {
  const uint64_t start = write.is_append() ? before.size : write.offset;
  writes_.push_back({.step = step,
                     .file = write.ino,
                     .first_block = start / kBlockBytes,
                     .end_block = write.data.empty() ? 0 : blocks_in(start + write.data.size()),
                     .blocks_before = blocks_in(before.size),
                     .cost = allocated_bytes(after) - allocated_bytes(before)});
}

void UsageMeter::note_sparse_change(const Mutation& change, const Inode& before) {
  if (charge_for(before) == 0 || !is_counting()) return;
  // A file's first hole makes all its blocks of zeros count as holes.
  const uint64_t reach = before.hole_blocks == 0      ? before.size
                         : change.verb == Verb::write ? change.data.size()
                         : change.verb == Verb::zero
                             ? std::min(change.length, before.size)
                             : before.size - std::min(before.size, change.offset);
  doubt_ = std::min<uint64_t>(doubt_ + reach + 2 * kBlockBytes, kMostUsageBytes);
  add(before.uid, 0, 0);
}

std::optional<uint32_t> UsageMeter::settle_holes(const std::map<Ino, HoleCount>& counts) {
  for (const bool only_frees : {true, false}) {
    for (const auto& [ino, count] : counts) {
      Inode& file = state_.change(inode_key(ino))->inode;
      const Inode before = file;
      if (only_frees && count.holes < file.hole_blocks) continue;
      file.hole_blocks = count.holes;
      note(before, file);
    }
  }
  if (!is_exceeded() || writes_.empty()) return std::nullopt;

  absl::flat_hash_set<std::pair<Ino, uint64_t>> paid_for;
  for (NotedWrite& write : writes_) {
    const auto count = counts.find(write.file);
    if (count == counts.end()) continue;
    for (uint64_t block = write.first_block; block < write.end_block; block++) {
      if (paid_for.emplace(write.file, block).second && block < write.blocks_before &&
          std::ranges::binary_search(count->second.filled, block))
        write.cost += kBlockBytes;
    }
  }
  for (uint64_t spared = 0; writes_.size() > 1 && (spared += writes_.back().cost) < excess_;)
    writes_.pop_back();
  return writes_.back().step;
}

void UsageMeter::note_xattrs(const Inode& inode, size_t new_bytes) {
  if (charge_for(inode) == 0 || !is_counting()) return;
  const int64_t more = static_cast<int64_t>(new_bytes) - xattr_bytes(inode);
  require_room(inode.uid, more);
  add(inode.uid, more, 0);
}

int64_t UsageMeter::xattr_bytes(const Inode& inode) {
  const XattrsRow* const row = state_.find(xattrs_key(inode.ino));
  return row ? std::ssize(row->bytes) : 0;
}

// The bound is on what has been overdrawn and not on the usage, since a new limit may be far below
// that already.
bool UsageMeter::overdraw(uint32_t uid, uint64_t bytes, bool is_charged) {
  if (!has_returned_ || state_.find(share_key())->cluster_version() < kOverdraftVersion)
    return false;
  const auto draw_on = [&](QuotaId id, const std::optional<Allowance>& allowance) {
    if (!allowance || bytes <= allowance->room) return true;
    UsageRow& row = change_usage(state_, id);
    const uint64_t used = std::max<int64_t>(row.bytes, 0);
    const uint64_t beyond = used - std::min(used, allowance->limit);
    const uint64_t overdrawn = std::min(row.overdrawn, beyond) + bytes - allowance->room;
    if (is_charged) row.overdrawn = overdrawn;  // which is undone if the batch fails
    return overdrawn <= kMaxOverdraftBytes;
  };
  const UsageRow* const own = state_.find(usage_key(QuotaId{uid}));
  return (!is_held_to_quota_of(uid) ||
          draw_on(QuotaId{uid}, allowance_of(uid, own, *each_user_, nullptr))) &&
         draw_on(QuotaId::volume, allowance_of(uid, nullptr, nullptr, *volume_));
}

void UsageMeter::require_room(uint32_t uid, int64_t bytes, bool is_charged) {
  if (bytes <= 0) return;
  const std::optional<uint64_t> left = room_of(uid);
  if (left && static_cast<uint64_t>(bytes) > *left && !overdraw(uid, bytes, is_charged))
    excess_ += bytes - *left;
  // Zeros take no disk, so with no quota one user could take all that the volume's row can count.
  // The share of what is left that each may have is still far more than any disk holds.
  constexpr int64_t kShares = 16;
  const int64_t volume = (*volume_)->bytes,
                countable = kMostUsageBytes - std::max<int64_t>(volume, 0);
  if (volume + bytes <= countable / kShares) return;
  const UsageRow* const own = state_.find(usage_key(QuotaId{uid}));
  if ((own ? own->bytes : 0) > countable / kShares - bytes) excess_ += bytes;
}

std::optional<uint64_t> UsageMeter::room() {
  changed_owner_ = nullptr;  // an undo may have emptied its row
  return is_counting() ? room_of(last_uid_) : std::nullopt;
}

// As on a local disk, root is not held to another user's quota. It must be able to restore files.
bool UsageMeter::is_held_to_quota_of(uint32_t uid) const { return !user_.is_root() || uid == 0; }

std::optional<uint64_t> UsageMeter::room_of(uint32_t uid) {
  if (!each_user_) each_user_ = state_.find(usage_key(QuotaId::each_user));
  if (!is_held_to_quota_of(uid)) {
    const auto allowance = allowance_of(uid, nullptr, nullptr, *volume_);
    return allowance ? std::optional(allowance->room) : std::nullopt;
  }
  const bool is_at_hand = changed_owner_ && changed_uid_ == uid;
  const UsageRow* const own = is_at_hand ? changed_owner_ : state_.find(usage_key(QuotaId{uid}));
  const auto allowance = allowance_of(uid, own, *each_user_, *volume_);
  return allowance ? std::optional(allowance->room) : std::nullopt;
}

void UsageMeter::add(uint32_t uid, int64_t bytes, int64_t files) {
  if (!changed_volume_) changed_volume_ = &change_usage(state_, QuotaId::volume);
  if (!changed_owner_ || changed_uid_ != uid) changed_owner_ = &change_usage(state_, QuotaId{uid});
  changed_uid_ = uid;
  if (!each_user_) each_user_ = state_.find(usage_key(QuotaId::each_user));
  for (UsageRow* const row : {changed_volume_, changed_owner_}) {
    const auto shown = [&](int64_t more) {
      UsageRow then = *row;
      then.bytes += more;
      const auto quota = row == changed_volume_ ? allowance_of(uid, nullptr, nullptr, &then)
                                                : allowance_of(uid, &then, *each_user_, nullptr);
      return quota ? rounded_free_units(quota->room) : 0;
    };
    const uint64_t before = shown(0);
    row->bytes += bytes;
    row->files += files;
    const auto doubt = static_cast<int64_t>(doubt_);
    has_changed_figure_ |= shown(doubt) != before || shown(-doubt) != before;
  }
}

SpaceFigure UsageMeter::figure(const Space& disk) {
  const auto row = [&](QuotaId id) { return state_.find(usage_key(id)); };
  return figure_of(space_for(user_.uid, row(QuotaId{user_.uid}), row(QuotaId::each_user),
                             row(QuotaId::volume), disk));
}

}  // namespace ahead::server
