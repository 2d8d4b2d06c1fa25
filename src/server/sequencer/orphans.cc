#include "server/sequencer/orphans.h"

#include "fs/holes.h"
#include "server/sequencer/closes.h"
#include "server/sequencer/number_leases.h"
#include "server/sequencer/quotas.h"
#include "server/sequencer/transaction.h"

namespace ahead::server {

void Orphans::keep(const Caller& caller, const std::vector<Ino>& inos) {
  Reach reach = reach_of(caller, state_);
  for (const Ino ino : inos) {
    const InodeRow* row = state_.find_within_budget(ino);
    if (!row || !reach.reaches(*row)) continue;
    // With the removed folders above it, through which it is reached.
    std::vector<Ino> lowest = {ino};
    for (const FormerName& name : row->former_names()) {
      if (name.is_in_grace) lowest.push_back(name.folder);
    }
    if (lowest.size() > 1 && row->inode.links > 0)
      begin_grace(state_, *state_.change(inode_key(ino)));
    for (const Ino from : lowest) {
      for (row = state_.find(from);
           row && row->inode.links == 0 && row->kept_since != state_.open_position();
           row = state_.find(row->homes.front().folder)) {
        begin_grace(state_, *state_.change(inode_key(row->inode.ino)));
      }
    }
    // Only a chain of a million removed folders is too much, and its file then lapses.
    std::ignore = state_.try_keep();
  }
}

void Orphans::collect(Time now) {
  if (moments_.empty() || moments_.back().committed != state_.last_committed()) {
    moments_.push_back({now, state_.last_committed()});
  }
  for (; !moments_.empty() && moments_.front().time + grace_ <= now; moments_.pop_front()) {
    due_ = moments_.front().committed;
  }
  if (due_ == 0) return;

  size_t erased = 0;
  const State& store = state_.store();
  store.scan(prefix_of(Table::orphans), cursor_, [&](std::string_view key, std::string_view value) {
    const auto row = store.parse<OrphanRow>(value);
    if (!row || number_of(key) > due_) return false;
    erased += erase(number_of(key), row->ino);
    cursor_ = std::string(key) + '\0';
    return erased < kOrphansPerTick;
  });
  state_.keep();
}

size_t Orphans::erase(Position since, Ino ino) {
  // A snapshot may need the extended attributes, and then up to 64 KiB go into the entry.
  constexpr size_t kWeightOfXattrs = 8;
  state_.change(orphan_key(since, ino)).reset();
  const InodeRow* const row = state_.find(ino);
  if (!row || row->kept_since != since) return 1;
  if (row->inode.links > 0) {
    if (!row->former) return 1;
    std::vector<FormerName> names = row->former_names();
    for (FormerName& name : names) name.is_in_grace = false;
    const size_t weight = row->homes.size();
    state_.change(inode_key(ino))->former =
        state_.has_snapshots() ? std::optional(std::move(names)) : std::nullopt;
    return weight;
  }
  const bool has_xattrs = row->inode.has_xattrs;
  if (has_xattrs) state_.change(xattrs_key(ino)).reset();
  // Removing a folder that was closed must not open it in a snapshot (server/store/access.h). Any
  // folder may have been the last home of a file that is in one.
  if (state_.has_snapshots() && (row->has_history || row->inode.is_folder())) {
    const Inode& last = row->inode;
    const Ino remains = in_slot(SnapshotSlot::remains, ino);
    state_.change(inode_key(remains)) = InodeRow{.inode = {.ino = remains,
                                                           .parent = last.parent,
                                                           .mode = last.mode,
                                                           .uid = last.uid,
                                                           .gid = last.gid,
                                                           .granted = last.granted,
                                                           .lists = last.lists},
                                                 .homes = row->homes,
                                                 .named_at = row->named_at,
                                                 .lists = row->lists,
                                                 .former = row->former};
  }
  note_collected(state_, ino);
  if (row->inode.is_file()) {
    note_released(state_, allocated_bytes(row->inode));
    forget_close(state_, ino);
  }
  state_.change(inode_key(ino)).reset();
  state_.change(locks_key(ino)).reset();
  return has_xattrs && state_.has_snapshots() ? kWeightOfXattrs : 1;
}

}  // namespace ahead::server
