#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <tuple>

#include "base/clock.h"
#include "server/sequencer/state/folder_sums.h"
#include "server/sequencer/state/pending_chunks.h"
#include "server/sequencer/state/row_cache.h"

namespace ahead::server {

// The state as the sequencer sees it: the store, then the entries that have yet to commit, then
// changes that are still tentative. Pointers to rows hold until close_entry().
class StateCache {
 public:
  StateCache(const State& store, Log& log, Epoch epoch, Position last, uint64_t cache_bytes);

  const Log& log() const { return log_; }

  template <class Row>
  const Row* find(const Key<Row>& key) {
    if constexpr (HasHistory<Row>) {
      if (is_frozen(Ino{number_of(key)})) [[unlikely]]
        return find_frozen(key);
    }
    const uint64_t reads = cache<Row>().store_reads();
    const auto& slot = cache<Row>().find(key, store_);
    seen_ = std::max(seen_, slot.written);
    work_ += cache<Row>().store_reads() > reads ? kWorkPerMiss : 1;
    return slot.row ? &*slot.row : nullptr;
  }
  const InodeRow* find(Ino ino) { return find(inode_key(ino)); }
  // For walks whose length the client chooses, such as up a tree a million folders deep. Once the
  // budget is spent it finds nothing, and the caller must not take that for the truth.
  const InodeRow* find_within_budget(Ino ino);
  const PendingChunks& pending_chunks() const { return pending_chunks_; }

  // The work done for one message, in the units of kMaxBatchWork. Using a row counts by itself.
  void reset_budget() { work_ = 0; }
  void charge(uint64_t work) { work_ += work; }
  uint64_t work() const { return work_; }
  bool is_over_budget() const { return work_ > kMaxBatchWork; }

  // Only for speed: rows that are about to be used are read together, and elsewhere. Each key that
  // these add to `missing` must be landed, once.
  void expect(const Wants::Part& part, std::vector<std::string>& missing);
  void land(std::string_view key, const std::optional<std::string>& value,
            std::vector<std::string>* missing);  // null if no more are wanted
  // Brings them into the processor's cache: a step at a time, from 0, with other work in between.
  static constexpr size_t kWarmingSteps = 5;
  void warm(const Wants::Part& part, size_t step);
  // What has been worked out about the batch that is being judged, or null.
  void set_judged(const Wants* wants) { judged_ = wants; }
  const StepDigest* digest() const { return judged_ ? &judged_->digest : nullptr; }
  // A large batch's rows would not stay there, so they are warmed a little ahead of its steps.
  void warm_ahead_of(uint32_t step) {
    if (step % Wants::kStepsPerStretch == 0 && judged_ &&
        judged_->rows.size() > Wants::kMostRowsWarmedAtOnce)
      warm_stretches(step);
  }

  // Tentative changes.
  template <class Row>
  std::optional<Row>& change(const Key<Row>& key) {
    if constexpr (HasHistory<Row>) AHEAD_CHECK(!is_frozen(Ino{number_of(key)}));
    const size_t changed = cache<Row>().changed_rows();
    auto& slot = cache<Row>().change(key, store_);
    seen_ = std::max(seen_, slot.written);
    work_ += kWorkPerChange;
    if (cache<Row>().changed_rows() > changed) work_ += kWorkPerChangedRow + work_to_copy(slot.row);
    return slot.row;
  }
  void set_chunks(std::vector<NewChunk> chunks) { tentative_chunks_ = std::move(chunks); }

  // The tentative changes give content to a further owner: see server/store/chunk_writer.h.
  void share_content() { shares_content_ = true; }
  // From now on, a change keeps whatever this snapshot shows. 0 if there is none.
  void set_newest_snapshot(SnapshotId id) { newest_snapshot_ = id; }
  SnapshotId newest_snapshot() const { return newest_snapshot_; }
  // From now on, changed inodes are indexed as coming after this one: see
  // server/store/difference.h.
  void set_last_marked_snapshot(SnapshotId id) { last_marked_snapshot_ = id; }
  bool has_snapshots() const { return newest_snapshot_ != 0; }

  // Puts the tentative changes in the open entry. If they are too many, undoes them instead.
  [[nodiscard]] bool try_keep();
  // For a caller that has bounded its changes.
  void keep() { AHEAD_CHECK(try_keep()); }
  void undo();
  // After keep(): puts a note for the change stream in the log.
  void announce(std::string_view change);

  // Appends the open entry to the log, if it holds anything, and trims the caches.
  void close_entry();
  // The open entry, and so all later ones, go to the log no sooner than this.
  void hold_until(Clock::time_point time) { hold_until_ = std::max(hold_until_, time); }
  bool is_holding() const { return hold_until_ > now_ || !held_.empty(); }
  // Appends the entries that have been held for long enough.
  void set_clock(Clock::time_point now);
  Clock::time_point next_due() const {
    return held_.empty() ? Clock::time_point::max() : held_.front().first;
  }
  // The store has the entries up to `position`.
  void committed(Position position);

  Position open_position() const { return closed_ + 1; }
  size_t open_bytes() const { return open_.size(); }
  size_t uncommitted_bytes() const { return uncommitted_bytes_; }
  // A running total of what the changes so far weigh on the log and the store.
  uint64_t bytes_logged() const { return bytes_logged_; }
  Position last_committed() const { return committed_; }
  // The last entry that anything found or kept since the previous call depends on.
  Position take_seen() { return std::exchange(seen_, 0); }
  void depend_on(Position position) { seen_ = std::max(seen_, position); }
  const State& store() const { return store_; }

 private:
  // A changed row is copied for undoing, and goes into the log whole.
  static uint64_t work_to_copy(const auto&) { return 0; }
  static uint64_t work_to_copy(const std::optional<InodeRow>& row) {
    if (!row) return 0;
    return (row->homes.size() > 1 ? row->homes.size() * kWorkPerCopiedItem : 0) +
           (row->lists ? row->lists->bytes() / kXattrBytesCopiedPerWork : 0);
  }
  static uint64_t work_to_copy(const std::optional<LocksRow>& row) {
    return kWorkPerColdRead + (row ? row->locks.size() * kWorkPerCopiedItem : 0);
  }
  static uint64_t work_to_copy(const std::optional<XattrsRow>&) { return kWorkPerColdRead; }

  template <class Row>
  const Row* find_frozen(const Key<Row>& key) {
    const SnapshotRow* const snapshot = find(snapshot_key(slot_of(Ino{number_of(key)})));
    if (!snapshot || !snapshot->is_published) return nullptr;
    const uint64_t reads = cache<Row>().store_reads();
    const auto& slot = cache<Row>().find_frozen(key, store_, snapshot->id);
    work_ += cache<Row>().store_reads() > reads ? kWorkPerMiss : 1;
    return slot.row ? &*slot.row : nullptr;
  }

  template <class Row>
  RowCache<Row>& cache() {
    return std::get<RowCache<Row>>(caches_);
  }
  void each_cache(const auto& visit) {
    std::apply([&](auto&... cache) { (visit(cache), ...); }, caches_);
  }
  void with_cache(Table table, const auto& visit);
  void warm_stretches(uint32_t step);
  void make_room(size_t bytes);
  void append(bool continued);

  const State& store_;
  Log& log_;
  const Epoch epoch_;
  const size_t rows_per_cache_;
  Position closed_;
  Position committed_;
  Position seen_ = 0;
  EntryWriter open_, rows_;
  Clock::time_point now_, hold_until_;
  std::deque<std::pair<Clock::time_point, std::string>> held_;
  std::deque<size_t> uncommitted_;  // the size of each entry after `committed_`
  size_t uncommitted_bytes_ = 0;

  std::tuple<RowCache<InodeRow>, RowCache<NameRow>, RowCache<XattrsRow>, RowCache<LocksRow>,
             RowCache<OrphanRow>, RowCache<LeaseRow>, RowCache<StreamRow>, RowCache<ShareRow>,
             RowCache<RevokedRow>, RowCache<VolumeTable>, RowCache<WallChange>,
             RowCache<AppendEndsRow>, RowCache<UsageRow>, RowCache<SnapshotRow>,
             RowCache<SnapshotPlanRow>, RowCache<LineageRow>, RowCache<NumbersTakenRow>,
             RowCache<UsedNumbersRow>, RowCache<SnapshotMark>, RowCache<FolderSumRow>,
             RowCache<HostRoll>, RowCache<ClosesRow>, RowCache<Losses>>
      caches_;
  const Wants* judged_ = nullptr;
  std::vector<InodeChange> inode_changes_;
  std::vector<NewChunk> tentative_chunks_;
  bool shares_content_ = false;
  SnapshotId newest_snapshot_ = 0, last_marked_snapshot_ = 0;
  PendingChunks pending_chunks_;
  uint64_t work_ = 0;
  uint64_t bytes_logged_ = 0;
};

}  // namespace ahead::server
