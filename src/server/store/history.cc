#include "server/store/history.h"

#include <map>

namespace ahead::server {
namespace {

constexpr size_t kOldNamesAtOnce = 128;
// A zero, which no name holds and which sorts first, and then `until`.
constexpr size_t kSuffixBytes = 1 + sizeof(SnapshotId);

Table history_table(Table live) {
  if (live == Table::inodes) return Table::old_inodes;
  return live == Table::names ? Table::old_names : Table::old_xattrs;
}

SnapshotId until_of(std::string_view key) {
  SnapshotId until = 0;
  std::memcpy(&until, key.data() + key.size() - sizeof until, sizeof until);
  return __builtin_bswap32(until);
}

std::string live_key_of(std::string_view key) {
  const Ino live = live_of(Ino{number_of(key)});
  return std::string(KeyBytes(table_of(key), static_cast<uint64_t>(live))).append(rest_of(key));
}

// One snapshot of a state.
class View {
 public:
  View(const State& state, const SnapshotRow& snapshot)
      : state_(state), id_(snapshot.id), slot_(snapshot.slot) {}

  // The live row is read first. If it changes meanwhile, its old value is in the history by then.
  template <class Row>
  std::optional<std::string> read(const std::string& live_key,
                                  const std::optional<std::string>& live) const {
    if (std::optional<Row> row = live ? shown<Row>(*live) : std::nullopt)
      return renumbered(std::move(*row));
    const std::string from = history_key(live_key, id_);
    std::optional<Row> old;
    state_.scan(std::string_view(from).substr(0, from.size() - sizeof id_), from,
                [&](std::string_view, std::string_view value) {
                  old = shown<Row>(value);
                  return false;
                });
    return old ? renumbered(std::move(*old)) : std::nullopt;
  }

  // Merges the live names that it shows with those of the history, a page of the latter at a time.
  void list(Ino folder, std::string from, const State::Visitor& visit) const {
    bool goes_on = true;
    const auto tell = [&](std::string_view name, const NameRow& row) {
      const Key<NameRow> key = name_key(folder, name);
      const std::optional<std::string> value = renumbered(row);
      goes_on = goes_on && (!value || visit(key, *value));
    };
    const std::string prefix(name_key(live_of(folder), ""));
    for (bool is_last = false; goes_on && !is_last;) {
      const auto old = old_names(prefix, from);
      is_last = old.size() < kOldNamesAtOnce;
      auto next = old.begin();
      state_.scan(prefix, prefix + from, [&](std::string_view key, std::string_view value) {
        const std::string_view name = rest_of(key);
        if (!is_last && name > old.back().first) return false;
        for (; next != old.end() && next->first < name; ++next) tell(next->first, next->second);
        if (const std::optional<NameRow> row = shown<NameRow>(value)) tell(name, *row);
        return goes_on;
      });
      for (; goes_on && next != old.end(); ++next) tell(next->first, next->second);
      if (!is_last) from = old.back().first + '\1';
    }
  }

 private:
  template <class Row>
  std::optional<Row> shown(std::string_view value) const {
    std::optional<Row> row = state_.parse<Row>(value);
    return row && row->since < id_ ? row : std::nullopt;
  }

  std::vector<std::pair<std::string, NameRow>> old_names(const std::string& live_prefix,
                                                         const std::string& from) const {
    std::vector<std::pair<std::string, NameRow>> names;
    const std::string start = history_key(live_prefix + from, 0);
    state_.scan(std::string_view(start).substr(0, KeyBytes::kHeadBytes), start,
                [&](std::string_view key, std::string_view value) {
                  const auto row = until_of(key) >= id_ ? shown<NameRow>(value) : std::nullopt;
                  if (row)
                    names.emplace_back(rest_of(key.substr(0, key.size() - kSuffixBytes)), *row);
                  return names.size() < kOldNamesAtOnce;
                });
    return names;
  }

  std::optional<std::string> renumbered(InodeRow row) const {
    Inode& inode = row.inode;
    if (inode.links == 0 || row.is_ghost) return std::nullopt;
    if (is_volume_root(inode.ino)) {
      inode.parent = snapshots_folder_of(inode.ino);
      row.homes = {{inode.parent, 1}};
    } else {
      if (inode.is_folder()) inode.parent = in_slot(slot_, inode.parent);
      for (Home& home : row.homes) home.folder = in_slot(slot_, home.folder);
    }
    inode.ino = in_slot(slot_, inode.ino);
    inode.version += Version{id_} << kSnapshotIdShift;
    inode.access_version += Version{id_} << kSnapshotIdShift;
    // The rest is the sequencer's notes on the live file, which it would try to keep up to date.
    return encode(InodeRow{.inode = inode,
                           .changed_by = row.changed_by,
                           .changed_after = row.changed_after,
                           .homes = std::move(row.homes),
                           .named_at = row.named_at,
                           .since = id_,
                           .lists = std::move(row.lists)});
  }

  // A snapshot holds neither `.snapshot` itself nor the roots of other volumes.
  std::optional<std::string> renumbered(NameRow row) const {
    if (in_snapshot(row.ino) || is_volume_root(row.ino)) return std::nullopt;
    return encode(NameRow{in_slot(slot_, row.ino), row.type, id_});
  }

  std::optional<std::string> renumbered(const XattrsRow& row) const { return encode(row); }

  const State& state_;
  const SnapshotId id_;
  const SnapshotSlot slot_;
};

std::optional<View> view_for(const State& state, std::string_view key) {
  const auto snapshot = state.get(snapshot_key(slot_of(Ino{number_of(key)})));
  return snapshot ? std::optional(View(state, *snapshot)) : std::nullopt;
}

}  // namespace

std::string history_key(std::string_view live_key, SnapshotId until) {
  std::string key(live_key);
  key[0] = static_cast<char>(history_table(table_of(live_key)));
  key += '\0';
  until = __builtin_bswap32(until);
  return key.append(reinterpret_cast<const char*>(&until), sizeof until);
}

std::vector<std::optional<std::string>> read_frozen(const State& state,
                                                    std::span<const std::string_view> keys) {
  // The snapshots' rows come before all others, since a row that is read earlier than its snapshot
  // was taken may be older than what that shows.
  std::map<SnapshotSlot, std::optional<View>> views;
  std::vector<std::string> live_keys;
  for (const std::string_view key : keys) {
    if (const SnapshotSlot slot = slot_of(Ino{number_of(key)}); !views.contains(slot))
      views.emplace(slot, view_for(state, key));
    live_keys.push_back(live_key_of(key));
  }
  std::vector<std::optional<std::string>> values = state.read_many(live_keys);
  for (size_t i = 0; i < keys.size(); i++) {
    const std::optional<View>& view = views.at(slot_of(Ino{number_of(keys[i])}));
    const std::optional<std::string> live = std::exchange(values[i], std::nullopt);
    // With a zero in it, a name would pass for the start of another's key in the history.
    if (!view || rest_of(keys[i]).find(char{0}) != std::string_view::npos) continue;
    const Table table = table_of(keys[i]);
    values[i] = table == Table::inodes  ? view->read<InodeRow>(live_keys[i], live)
                : table == Table::names ? view->read<NameRow>(live_keys[i], live)
                                        : view->read<XattrsRow>(live_keys[i], live);
  }
  return values;
}

void scan_frozen(const State& state, std::string_view prefix, std::string_view from,
                 const State::Visitor& visit) {
  AHEAD_CHECK(table_of(prefix) == Table::names && prefix.size() == KeyBytes::kHeadBytes);
  if (const std::optional<View> view = view_for(state, prefix))
    view->list(Ino{number_of(prefix)}, std::string(rest_of(std::max(prefix, from))), visit);
}

SnapshotReport list_snapshots(const State& state) {
  SnapshotReport report;
  state.scan(prefix_of(Table::snapshots), {}, [&](std::string_view, std::string_view value) {
    std::optional<SnapshotRow> row = state.parse<SnapshotRow>(value);
    if (row) report.snapshots.push_back(std::move(*row));
    return row.has_value();
  });
  std::ranges::sort(report.snapshots, {}, &VolumeSnapshot::id);
  report.schedules = state.get(snapshot_plan_key()).value_or(SnapshotPlanRow{}).schedules;
  return report;
}

Time next_duty(const SnapshotReport& report, Time now) {
  Time next = INT64_MAX;
  for (const SnapshotSchedule& schedule : report.schedules)
    next = std::min(next, schedule.last_due + schedule.every);
  for (const VolumeSnapshot& one : report.snapshots) {
    if (!one.is_published) {
      next = now;
    } else if (one.is_locked()) {
      next = std::min(next, std::max(one.locked_until, now + one.lock_left));
    } else if (one.expires != 0) {
      next = std::min(next, std::max(one.expires, now + one.time_left.value_or(0)));
    }
  }
  return next == INT64_MAX ? 0 : next;
}

void describe_snapshots(const State& state, Time now, VolumeStatus& status) {
  const SnapshotReport report = list_snapshots(state);
  status.snapshots = report.snapshots.size();
  for (const SnapshotSchedule& schedule : report.schedules) {
    // If it has none, it should have had one when it last tried.
    Time due = schedule.last_due == 0 ? now : schedule.last_due;
    for (const VolumeSnapshot& one : report.snapshots) {
      if (one.schedule == schedule.name)
        due = one.taken - one.taken % schedule.every + schedule.every;
    }
    const uint64_t overdue = std::max<Time>(now - due, 0) / kSecond;
    status.snapshot_overdue_seconds = std::max(status.snapshot_overdue_seconds, overdue);
  }
}

LiveSnapshots::LiveSnapshots(const State& state) {
  for (const VolumeSnapshot& one : list_snapshots(state).snapshots) ids_.push_back(one.id);
}

bool LiveSnapshots::show(std::string_view history_key, SnapshotId since) const {
  const auto [first, end] = showing(history_key, since);
  return first < end;
}

std::pair<size_t, size_t> LiveSnapshots::showing(std::string_view history_key,
                                                 SnapshotId since) const {
  const auto end =
      history_key.empty() ? ids_.end() : std::ranges::upper_bound(ids_, until_of(history_key));
  return {std::ranges::upper_bound(ids_, since) - ids_.begin(), end - ids_.begin()};
}

}  // namespace ahead::server
