#include "store/sweep.h"

#include <algorithm>

#include "content/walk.h"

namespace ahead {
namespace {

// The start of each live chunk's hash, sorted. A collision only keeps a dead chunk.
using Marks = std::vector<size_t>;

Marks mark(const State& state, const std::atomic<bool>& stop) {
  Marks marks;
  state.scan(prefix_of(Table::inodes), {}, [&](std::string_view, std::string_view value) {
    const auto row = state.parse<InodeRow>(value);
    if (!row) return false;
    TreeWalk walk(row->inode.content, row->inode.size);
    while (const auto node = walk.next()) {
      marks.push_back(std::hash<Hash>{}(node->hash));
      if (node->height == 0) continue;
      if (const auto index = state.chunk(node->hash)) walk.enter(*node, *index);
    }
    return !stop;
  });
  std::ranges::sort(marks);
  return marks;
}

Result<Swept> erase_unmarked(Store& store, const State& state, const std::atomic<bool>& stop) {
  constexpr size_t kErasedAtOnce = 1024;
  const Marks marks = mark(state, stop);
  Swept swept;
  std::vector<Hash> dead;
  state.scan(prefix_of(Table::chunks), {}, [&](std::string_view key, std::string_view bytes) {
    if (stop || !state.sound()) return false;  // the marks may be incomplete
    const Hash hash = hash_of(key);
    if (std::ranges::binary_search(marks, std::hash<Hash>{}(hash))) {
      swept.live_bytes += bytes.size();
      if (hash_chunk(bytes) != hash) store.mend(hash);
      return true;
    }
    swept.dead_bytes += bytes.size();
    dead.push_back(hash);
    return dead.size() < kErasedAtOnce || store.erase_chunks(std::exchange(dead, {}));
  });
  if (!state.sound()) return Error{EIO, "the store is damaged"};
  if (stop) return Error{ECANCELED, "stopped"};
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
  // Reclaiming copies every live chunk, so it waits until a good part is garbage.
  AHEAD_TRY(store.flush());
  if (store.chunk_bytes() > swept->live_bytes + swept->live_bytes / 2) store.reclaim(stop);
  return swept;
}

}  // namespace ahead
