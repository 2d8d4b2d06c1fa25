#include "server/sequencer/state/state_cache.h"

namespace ahead::server {
namespace {

// About what an inode and a name take in memory together.
constexpr size_t kBytesPerFile = 448;
constexpr size_t kFilesPerFolder = 8;  // fewer than is usual, since a sum is small
// Applying a patch takes the store several reads, which is about as long as writing this much.
constexpr size_t kBytesPerPatch = 2 * kKiB;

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

const InodeRow* StateCache::find_within_budget(Ino ino) {
  if (is_over_budget()) return nullptr;
  const uint64_t reads = cache<InodeRow>().store_reads();
  const InodeRow* const row = find(ino);
  if (cache<InodeRow>().store_reads() > reads) work_ += kWorkPerColdRead;
  return row;
}

void StateCache::with_cache(Table table, const auto& visit) {
  if (table == Table::inodes) return visit(cache<InodeRow>());
  if (table == Table::names) return visit(cache<NameRow>());
  if (table == Table::folder_sums) return visit(cache<FolderSumRow>());
  if (table == Table::leases) return visit(cache<LeaseRow>());
  visit(cache<StreamRow>());
}

void StateCache::expect(const Wants::Part& part, std::vector<std::string>& missing) {
  for (const Wants::Row& row : part.rows) {
    with_cache(row.table, [&](auto& cache) {
      if (!cache.expect(row.hash, part.key_of(row))) missing.emplace_back(part.key_of(row));
    });
  }
}

void StateCache::land(std::string_view key, const std::optional<std::string>& value,
                      std::vector<std::string>* missing) {
  if (table_of(key) != Table::inodes) {
    return with_cache(table_of(key), [&](auto& cache) { cache.land(key, value, store_); });
  }
  // The folders above an inode are needed too, to see who can reach it.
  const auto above = key_above(&cache<InodeRow>().land(key, value, store_));
  if (missing && above && !cache<InodeRow>().expect(hash_key(*above), *above)) {
    missing->emplace_back(*above);
  }
}

// Each step uses what the one before has fetched: the list, then each row's place in the index,
// then the row, and then the same two for the folder above each inode.
void StateCache::warm(const Wants::Part& part, size_t step) {
  if (step == 0) return prefetch(part.rows.data(), part.rows.size_bytes());
  RowCache<InodeRow>& inodes = cache<InodeRow>();
  for (const Wants::Row& row : part.rows) {
    if (step == 1) with_cache(row.table, [&](auto& cache) { cache.warm_index(row.hash); });
    if (step == 2) with_cache(row.table, [&](auto& cache) { cache.warm(row.hash); });
    if (step < 3 || row.table != Table::inodes) continue;
    const auto above = key_above(inodes.likely_slot(row.hash));
    if (above && step == 3) inodes.warm_index(hash_key(*above));
    if (above && step == 4) inodes.warm(hash_key(*above));
  }
}

void StateCache::warm_stretches(uint32_t step) {
  const size_t stretch = step / Wants::kStepsPerStretch;
  warm(judged_->stretch(stretch + 2), 1);
  warm(judged_->stretch(stretch + 1), 2);
}

bool StateCache::try_keep() {
  inode_changes_.clear();
  cache<InodeRow>().for_each_change([this](const auto& before, const auto& after) {
    inode_changes_.push_back({before ? &*before : nullptr, after ? &*after : nullptr});
  });
  if (!inode_changes_.empty()) update_folder_sums(*this, inode_changes_);
  EntryWriter& rows = rows_;
  rows.clear();
  each_cache(
      [&](auto& cache) { cache.write_changes(rows, newest_snapshot_, last_marked_snapshot_); });
  if (rows.size() > kMaxEntryBytes) {
    undo();
    return false;
  }
  size_t bytes = rows.size();
  for (const NewChunk& chunk : tentative_chunks_) {
    constexpr size_t kRowOverheadBytes = 64;
    bytes += kRowOverheadBytes + (chunk.patch ? chunk.patch->size() : chunk.bytes->size());
    if (chunk.patch) bytes_logged_ += kBytesPerPatch;
  }
  if (!rows.empty()) bytes_logged_ += bytes;
  open_.reserve(std::min(bytes, kSplitEntryBytes));
  // Before the batch's own patches, whose merging could otherwise delete what it has just shared.
  if (std::exchange(shares_content_, false)) open_.add({sharing_key()});
  for (const NewChunk& chunk : tentative_chunks_) {
    const std::string_view value = chunk.patch ? *chunk.patch : *chunk.bytes;
    make_room(value.size());
    if (!pending_chunks_.add(chunk, open_position())) continue;
    open_.add({chunk.patch ? patch_key(chunk.hash) : chunk_key(chunk.hash), value});
  }
  tentative_chunks_.clear();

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
  shares_content_ = false;
  tentative_chunks_.clear();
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
  pending_chunks_.committed(position);
}

void StateCache::close_entry() {
  append(false);
  // The other tables are read seldom, and their rows can be large.
  constexpr size_t kFewRows = 16 * 1024;
  cache<InodeRow>().trim(rows_per_cache_, committed_);
  cache<NameRow>().trim(rows_per_cache_, committed_);
  cache<FolderSumRow>().trim(rows_per_cache_ / kFilesPerFolder, committed_);
  cache<XattrsRow>().trim(0, committed_);
  cache<OrphanRow>().trim(0, committed_);
  cache<AppendEndsRow>().trim(kFewRows, committed_);
  cache<LocksRow>().trim(kFewRows, committed_);
  cache<LeaseRow>().trim(kFewRows, committed_);
  cache<StreamRow>().trim(kFewRows, committed_);
  cache<UsageRow>().trim(kFewRows, committed_);
  cache<UsedNumbersRow>().trim(kFewRows, committed_);
  cache<ClosesRow>().trim(kFewRows, committed_);
}

}  // namespace ahead::server
