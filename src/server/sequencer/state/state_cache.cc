#include "server/sequencer/state/state_cache.h"

namespace ahead::server {
namespace {

// About what an inode and a name take in memory together.
// A smaller chunk is not worth the reads that it takes to keep it as a patch.
constexpr size_t kLeastPatchedBytes = 4 * kKiB;
constexpr size_t kBytesPerFile = 448;

std::optional<Key<InodeRow>> key_above(const RowCache<InodeRow>::Slot* slot) {
  if (!slot || !slot->row || slot->row->homes.empty()) return std::nullopt;
  return inode_key(slot->row->homes.front().folder);
}

}  // namespace

StateCache::StateCache(const State& store, Log& log, Epoch epoch, Position last,
                       uint64_t cache_bytes)
    : store_(store),
      log_(log),
      epoch_(epoch),
      rows_per_cache_(cache_bytes / kBytesPerFile),
      closed_(last),
      committed_(last) {}

Result<std::string> StateCache::chunk(const Hash& hash) const {
  const auto pending = pending_chunks_.find(hash);
  return pending == pending_chunks_.end() ? store_.chunk(hash) : pending->second.bytes;
}

void StateCache::with_cache(Table table, const auto& visit) {
  if (table == Table::inodes) return visit(cache<InodeRow>());
  if (table == Table::names) return visit(cache<NameRow>());
  if (table == Table::leases) return visit(cache<LeaseRow>());
  visit(cache<StreamRow>());
}

void StateCache::expect(const Wants& wants, std::vector<std::string>& missing) {
  for (const Wants::Row& row : wants.rows) {
    with_cache(row.table, [&](auto& cache) {
      if (!cache.expect(row.hash, wants.key_of(row))) missing.emplace_back(wants.key_of(row));
    });
  }
}

void StateCache::land(std::string_view key, const std::optional<std::string>& value,
                      std::vector<std::string>& missing) {
  if (table_of(key) != Table::inodes) {
    return with_cache(table_of(key), [&](auto& cache) { cache.land(key, value, store_); });
  }
  // The folders above an inode are needed too, to see who can reach it.
  const auto above = key_above(&cache<InodeRow>().land(key, value, store_));
  if (above && !cache<InodeRow>().expect(hash_key(*above), *above)) missing.emplace_back(*above);
}

// Each step uses what the one before has fetched: the list, then each row's place in the index,
// then the row, and then the same two for the folder above each inode.
void StateCache::warm(const Wants& wants, size_t step) {
  if (step == 0) return prefetch(wants.rows.data(), wants.rows.size() * sizeof(Wants::Row));
  RowCache<InodeRow>& inodes = cache<InodeRow>();
  for (const Wants::Row& row : wants.rows) {
    if (step == 1) with_cache(row.table, [&](auto& cache) { cache.warm_index(row.hash); });
    if (step == 2) with_cache(row.table, [&](auto& cache) { cache.warm(row.hash); });
    if (step < 3 || row.table != Table::inodes) continue;
    const auto above = key_above(inodes.likely_slot(row.hash));
    if (above && step == 3) inodes.warm_index(hash_key(*above));
    if (above && step == 4) inodes.warm(hash_key(*above));
  }
}

void StateCache::add_chunk(const Hash& hash, std::string bytes, const Hash& origin) {
  tentative_bytes_ += bytes.size();
  if (tentative_bytes_ <= kMaxBatchChunkBytes) {
    tentative_chunks_.push_back({hash, std::move(bytes), origin});
  }
}

bool StateCache::try_keep() {
  EntryWriter& rows = rows_;
  rows.clear();
  each_cache([&](auto& cache) { cache.write_changes(rows); });
  if (rows.size() > kMaxEntryBytes || tentative_bytes_ > kMaxBatchChunkBytes) {
    undo();
    return false;
  }
  open_.reserve(std::min(tentative_bytes_ + tentative_bytes_ / 64 + rows.size(), kSplitEntryBytes));
  for (auto& [hash, bytes, origin] : tentative_chunks_) {
    make_room(bytes.size());
    PendingChunk& pending = pending_chunks_[hash];
    if (pending.written == open_position()) continue;
    open_.add({chunk_key(hash), bytes});
    if (!origin.empty() && bytes.size() >= kLeastPatchedBytes) {
      open_.add({origin_key(hash), bytes_of(origin)});
    }
    pending = {std::move(bytes), open_position()};
    pending_order_.emplace_back(open_position(), hash);
  }
  tentative_chunks_.clear();
  tentative_bytes_ = 0;

  // The rows share an entry, so the changes commit whole or not at all.
  make_room(rows.size());
  open_.add(rows);
  if (rows.empty()) {
    undo();
    return true;
  }
  each_cache([&](auto& cache) { cache.keep(open_position()); });
  seen_ = open_position();
  return true;
}

void StateCache::undo() {
  each_cache([](auto& cache) { cache.undo(); });
  tentative_chunks_.clear();
  tentative_bytes_ = 0;
}

void StateCache::announce(std::string_view change) {
  if (change.size() > kSplitEntryBytes) return;  // it is only a hint
  make_room(change.size());
  open_.add({change_key(), change});
}

void StateCache::make_room(size_t bytes) {
  if (open_.size() + bytes > kSplitEntryBytes) append(true);
}

void StateCache::append(bool continued) {
  if (open_.empty() || !store_.sound()) return;
  uncommitted_bytes_ += uncommitted_.emplace_back(open_.size());
  held_.emplace_back(hold_until_, open_.finish(continued));
  closed_++;
  set_clock(now_);
}

void StateCache::set_clock(Clock::time_point now) {
  for (now_ = now; next_due() <= now; held_.pop_front())
    log_.append(epoch_, std::move(held_.front().second));
}

void StateCache::committed(Position position) {
  for (; committed_ < position; committed_++) {
    AHEAD_CHECK(!uncommitted_.empty());
    uncommitted_bytes_ -= uncommitted_.front();
    uncommitted_.pop_front();
  }
  for (; !pending_order_.empty() && pending_order_.front().first <= position;
       pending_order_.pop_front()) {
    const auto [written, hash] = pending_order_.front();
    const auto pending = pending_chunks_.find(hash);
    if (pending->second.written == written) pending_chunks_.erase(pending);
  }
}

void StateCache::close_entry() {
  append(false);
  // The other tables are read seldom, and their rows can be large.
  constexpr size_t kFewRows = 16 * 1024;
  cache<InodeRow>().trim(rows_per_cache_, committed_);
  cache<NameRow>().trim(rows_per_cache_, committed_);
  cache<XattrsRow>().trim(0, committed_);
  cache<OrphanRow>().trim(0, committed_);
  cache<LocksRow>().trim(kFewRows, committed_);
  cache<LeaseRow>().trim(kFewRows, committed_);
  cache<StreamRow>().trim(kFewRows, committed_);
}

}  // namespace ahead::server
