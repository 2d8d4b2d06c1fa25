#include "server/store/sweep.h"

#include <algorithm>

#include "fs/content/walk.h"
#include "server/store/history.h"
#include "server/store/marks.h"

namespace ahead::server {
namespace {

// Gives `visit` each inode that is live or that some snapshot shows, and erases the rest of the
// history. A failure to erase leaves the state unsound.
void for_each_needed_inode(Store& store, const State& state, const std::atomic<bool>& stop,
                           const std::function<void(const Inode&)>& visit) {
  constexpr size_t kErasedAtOnce = 1024;
  const LiveSnapshots snapshots(state);
  std::vector<std::string> dead;
  const auto go_through = [&]<class Row>(Table table, Row) {
    state.scan(prefix_of(table), {}, [&](std::string_view key, std::string_view value) {
      const std::optional<Row> row = state.parse<Row>(value);
      if (!row || !state.sound()) return false;  // the list of snapshots may be incomplete
      bool is_needed = table == Table::inodes || snapshots.show(key, row->since);
      if constexpr (std::is_same_v<Row, InodeRow>) {
        if (slot_of(row->inode.ino) == SnapshotSlot::remains)
          is_needed = snapshots.need_remains(*row);
        if (is_needed) visit(row->inode);
      }
      if (!is_needed) dead.emplace_back(key);
      return !stop && (dead.size() < kErasedAtOnce || store.erase_history(std::exchange(dead, {})));
    });
  };
  go_through(Table::inodes, InodeRow{});
  go_through(Table::old_inodes, InodeRow{});
  go_through(Table::old_names, NameRow{});
  go_through(Table::old_xattrs, XattrsRow{});
  if (!dead.empty()) std::ignore = store.erase_history(dead);
}

Marks mark(Store& store, const State& state, const std::atomic<bool>& stop) {
  // A hundred snapshots of a disk image share nearly all of its tree, which is walked only once.
  constexpr size_t kMostEntered = 1 << 20;
  absl::flat_hash_set<std::pair<decltype(Hash::bytes), int>> entered;
  Marks marks(store.folder());
  for_each_needed_inode(store, state, stop, [&](const Inode& inode) {
    if (entered.size() > kMostEntered) entered.clear();
    TreeWalk walk(inode.content, inode.size);
    while (const auto node = walk.next()) {
      marks.add(node->hash);
      if (node->height == 0 || !entered.emplace(node->hash.bytes, node->height).second) continue;
      if (const auto index = state.chunk(node->hash)) walk.enter(*node, *index);
    }
  });
  return marks;
}

// Also checks the live chunks that are kept as patches.
Marks mark_bases(Store& store, const State& state, Marks& live, const std::atomic<bool>& stop) {
  Marks marks(store.folder());
  live.rewind();
  state.scan(prefix_of(Table::patches), {}, [&](std::string_view key, std::string_view) {
    if (!live.has(hash_of(key))) return !stop;
    if (!live.status()) return false;
    const auto chunk = store.sound_chunk(hash_of(key));
    if (!chunk) store.mend(hash_of(key));
    if (chunk) std::ranges::for_each(chunk->bases, std::bind_front(&Marks::add, &marks));
    return !stop && state.sound();
  });
  return marks;
}

Result<Swept> erase_unmarked(Store& store, const State& state, const std::atomic<bool>& stop) {
  constexpr size_t kErasedAtOnce = 1024;
  Marks live = mark(store, state, stop), bases = mark_bases(store, state, live, stop);
  Swept swept;
  std::vector<Hash> dead;
  const auto visit = [&](std::string_view key, std::string_view bytes) {
    if (stop || !state.sound()) return false;  // the marks may be incomplete
    const Hash hash = hash_of(key);
    const bool is_live = live.has(hash);
    if (is_live && table_of(key) == Table::chunks && hash_chunk(bytes) != hash) store.mend(hash);
    if (is_live || bases.has(hash)) {
      swept.live_bytes += bytes.size();
      return true;
    }
    swept.dead_bytes += bytes.size();
    dead.push_back(hash);
    return dead.size() < kErasedAtOnce || store.erase_chunks(std::exchange(dead, {}));
  };
  for (const Table table : {Table::patches, Table::chunks}) {
    live.rewind();
    bases.rewind();
    if (live.status() && bases.status()) state.scan(prefix_of(table), {}, visit);
  }
  if (!state.sound()) return Error{EIO, "the store is damaged"};
  if (stop) return Error{ECANCELED, "stopped"};
  for (const Marks* marks : {&live, &bases}) {
    if (!marks->status()) return Error{ENOSPC, marks->status().error().message};
  }
  AHEAD_TRY(store.erase_chunks(dead));
  return swept;
}

}  // namespace

Result<Swept> sweep(Store& store, std::atomic<bool>& stop) {
  auto snapshot = store.begin_sweep();
  if (!snapshot) return Error{EAGAIN, "a large write is under way"};
  const auto swept = erase_unmarked(store, *snapshot, stop);
  store.end_sweep();
  snapshot.reset();
  AHEAD_TRY(swept);
  // Reclaiming copies every live chunk, so it waits until garbage is a good part of the
  // store, or of the room that is left.
  AHEAD_TRY(store.flush());
  const uint64_t tolerated =
      std::clamp(store.space().free_bytes / 2, swept->live_bytes / 32, swept->live_bytes / 2);
  if (store.chunk_bytes() > swept->live_bytes + tolerated) store.reclaim(stop);
  return swept;
}

}  // namespace ahead::server
