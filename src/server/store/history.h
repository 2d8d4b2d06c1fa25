// Snapshots, as rows that are copied when they are first changed. Taking one copies nothing.
//
// Each inode, name and row of extended attributes says `since` which snapshot it has been as it is:
// the newest that existed when it was written. So every later snapshot shows it. When the sequencer
// changes or erases a row that the newest snapshot shows, the same entry puts the old value in a
// history table, under its key and that snapshot's id, `until`. Hence:
//
//   snapshot S shows the live row if since < S, and otherwise the row of history with
//   since < S <= until. There is at most one, and if there is none the row was absent.
//
// The store's State answers for the inode numbers of a snapshot (fs/snapshot.h) by that rule, so
// fetches and guesses need no code of their own. Content is shared, as it is between any two files.
//
// Deleting a snapshot erases one row. History that no snapshot shows any more can never be read
// again, so each server's sweep erases it, with the chunks that only it led to.
#pragma once

#include "server/store/state.h"

namespace ahead::server {

template <class Row>
concept HasHistory = requires(Row row) {
  row.since;
};

std::string history_key(std::string_view live_key, SnapshotId until);

// Whether the key is that of an inode, name or extended attributes in a snapshot.
inline bool is_frozen_key(std::string_view key) {
  const Table table = table_of(key);
  return (table == Table::inodes || table == Table::names || table == Table::xattrs) &&
         is_frozen(Ino{number_of(key)});
}

// As State::read_many(), for such keys. A row's `since` is the id of the snapshot that showed it.
std::vector<std::optional<std::string>> read_frozen(const State& state,
                                                    std::span<const std::string_view> keys);
inline std::optional<std::string> read_frozen(const State& state, std::string_view key) {
  return std::move(read_frozen(state, std::span(&key, 1)).front());
}
// As State::scan(), for the names of a folder in a snapshot. The state must not be changing.
void scan_frozen(const State& state, std::string_view prefix, std::string_view from,
                 const State::Visitor& visit);

SnapshotReport list_snapshots(const State& state);
// The time of day at which a sequencer next has to take, name, unlock or delete one. 0 for never.
Time next_duty(const SnapshotReport& report, Time now);
// Fills in the members that are about snapshots.
void describe_snapshots(const State& state, Time now, VolumeStatus& status);

// Tells which rows of a frozen state are still of use to some snapshot.
class LiveSnapshots {
 public:
  explicit LiveSnapshots(const State& state);

  bool show(std::string_view history_key, SnapshotId since) const;
  // The places, oldest first, of those that show a row of history, or with no key a live row.
  std::pair<size_t, size_t> showing(std::string_view history_key, SnapshotId since) const;
  // For an inode in SnapshotSlot::remains.
  bool need_remains(const InodeRow& row) const {
    return !ids_.empty() && ids_.front() <= row.since;
  }

 private:
  std::vector<SnapshotId> ids_;  // rising
};

}  // namespace ahead::server
