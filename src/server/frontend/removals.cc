#include "server/frontend/removals.h"

#include "base/durable.h"
#include "base/log.h"
#include "base/units.h"
#include "fs/holes.h"
#include "server/store/history.h"

namespace ahead::server {
namespace {

// Files may share their content, so a sweep can be in vain. Such sweeps take at most this part of
// the time, and come no oftener than that many times in a period.
constexpr int kShares = 10;

}  // namespace

bool is_large_removal(uint64_t removed, uint64_t held, uint64_t room) {
  constexpr uint64_t kLeastBytes = 32 * kMiB;
  return std::min(removed, held) >= std::max(std::min(held / 64, room / 4), kLeastBytes);
}

Removals::Removals(const Store& store, Clock::duration sweep_every, const std::atomic<bool>& stop)
    : store_(store),
      every_(sweep_every),
      stop_(stop),
      path_(store.folder() + "/released"),
      not_before_(Clock::now() + every_ / kShares) {
  if (const auto text = read_file(path_)) swept_ = std::strtoull(text->c_str(), nullptr, 10);
}

uint64_t Removals::released_so_far() const {
  return store_.latest().get(usage_key(QuotaId::volume)).value_or(UsageRow{}).released;
}

// Deleting a snapshot erases one row, which does not say what only that snapshot showed.
void Removals::look_at_snapshots() {
  const State& state = store_.latest();
  std::vector<SnapshotId> ids;
  for (const VolumeSnapshot& one : list_snapshots(state).snapshots) ids.push_back(one.id);
  const auto before = std::exchange(snapshots_, ids);
  if (before && std::ranges::includes(ids, *before)) return;
  const LiveSnapshots live(state);
  in_dead_history_ = 0;
  state.scan(prefix_of(Table::old_inodes), {}, [&](std::string_view key, std::string_view value) {
    const std::optional<InodeRow> row = state.parse<InodeRow>(value);
    if (row && row->inode.is_file() && !live.show(key, row->since))
      in_dead_history_ += std::min(allocated_bytes(row->inode), UINT64_MAX / 2 - in_dead_history_);
    return row && !stop_;
  });
}

bool Removals::call_for_a_sweep(bool is_last_chance) {
  const uint64_t released = released_so_far();
  const uint64_t unswept = released - swept_,
                 lately = released - std::exchange(last_seen_, released);
  if (Clock::now() < not_before_ && !is_last_chance) return false;
  look_at_snapshots();
  // The sequencer erases the inodes of a large tree over some seconds.
  if (lately > unswept / 16 && !is_last_chance) return false;
  const uint64_t removed = std::min(unswept, UINT64_MAX / 2) + in_dead_history_;
  if (!is_large_removal(removed, store_.chunk_bytes(), store_.room().for_users())) return false;
  log_info("sweeping early, since up to ", format_size(removed), " have been removed");
  return true;
}

void Removals::begin_sweep() {
  began_ = Clock::now();
  at_sweep_ = released_so_far();
}

void Removals::end_sweep(bool has_succeeded) {
  const Clock::time_point now = Clock::now();
  not_before_ = std::max(began_ + kShares * (now - began_),
                         now + (has_succeeded ? every_ / kShares : every_));
  if (!has_succeeded) return;
  in_dead_history_ = 0;
  if (std::exchange(swept_, at_sweep_) == at_sweep_) return;
  if (const Status noted = replace_file(path_, concat(swept_, "\n")); !noted)
    log_warning(noted.error().message);
}

}  // namespace ahead::server
