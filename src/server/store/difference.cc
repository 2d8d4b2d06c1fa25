#include "server/store/difference.h"

namespace ahead::server {

std::optional<Difference> Difference::of(const State& state, Ino top, const SnapshotMark& since) {
  if (!is_frozen(top) || live_of(top) != state.root()) return std::nullopt;
  const std::optional<SnapshotRow> to = state.get(snapshot_key(slot_of(top)));
  if (!to || to->id < since.id || state.get(snapshot_mark_key(since.id)) != since)
    return std::nullopt;
  return Difference(state, *to, since.id);
}

std::optional<InodeRow> Difference::next() {
  if (found_.empty() && !from_.empty()) read_page();
  if (found_.empty()) return std::nullopt;
  InodeRow row = std::move(found_.front());
  found_.pop_front();
  return row;
}

void Difference::read_page() {
  constexpr size_t kPageInodes = 64;
  std::vector<std::string> keys;
  std::vector<uint64_t> changed_after;
  const std::string from = std::exchange(from_, {});
  state_.scan(prefix_of(Table::changed_inodes), from, [&](std::string_view key, std::string_view) {
    if (number_of(key) >= to_) return false;
    if (keys.size() == kPageInodes) return from_ = key, false;
    const std::optional<Ino> ino = state_.parse<Ino>(rest_of(key));
    if (!ino) return false;
    keys.emplace_back(inode_key(in_slot(slot_, *ino)));
    changed_after.push_back(number_of(key));
    return true;
  });
  const auto values = state_.read_many(keys);
  for (size_t i = 0; i < keys.size(); i++) {
    std::optional<InodeRow> row = values[i] ? state_.parse<InodeRow>(*values[i]) : std::nullopt;
    // The other keys of this inode are for rows that snapshots in between show.
    if (row && row->changed_after == changed_after[i]) found_.push_back(std::move(*row));
  }
}

}  // namespace ahead::server
