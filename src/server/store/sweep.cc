#include "server/store/sweep.h"

#include <algorithm>

#include "fs/content/walk.h"
#include "server/store/collection.h"
#include "server/store/database.h"
#include "server/store/history.h"
#include "server/store/marks.h"
#include "wire/net/parallel.h"

namespace ahead::server {
namespace {

constexpr size_t kErasedAtOnce = 1024, kReadAtOnce = 256;
constexpr size_t kRowBytes = 64;  // about what a key takes in a table

// Goes once through a frozen state and all the content that it leads to.
class Pass {
 public:
  // Of the chunks in packs it reads only the `suspects`, or all if that is null.
  Pass(Store& store, const State& state, const std::atomic<bool>& stop, MendChunk mend, bool erases,
       const HashSet* suspects)
      : store_(store),
        state_(state),
        stop_(stop),
        mend_(std::move(mend)),
        erases_(erases),
        suspects_(suspects) {}

  Result<Swept> run() {
    for_each_needed_chunk(erases_, [this](const Hash& hash) { live_.add(hash); });
    mark_bases();
    for (const Table table : {Table::patches, Table::chunks}) {
      live_.rewind();
      bases_.rewind();
      if (check()) state_.scan(prefix_of(table), {}, std::bind_front(&Pass::visit_content, this));
    }
    if (!unread_.empty()) read_packed();
    const bool lacks_some = found_.count() != live_.count();
    AHEAD_TRY(check());
    if (erases_) AHEAD_TRY(store_.erase_chunks(dead_));
    // The marks are too short to tell which.
    if (lacks_some) for_each_needed_chunk(false, [this](const Hash& hash) { bytes_of(hash); });
    AHEAD_TRY(check());
    return swept_;
  }

 private:
  struct Packed {
    Hash hash;
    Place place;
    bool is_sound = false;
  };

  // After a failure the marks may be incomplete.
  Status check() const {
    if (!state_.sound()) return Error{EIO, "the store is damaged"};
    if (erases_ && lost_) return Error{EIO, "found no sound copy of chunk " + to_hex(*lost_)};
    if (stop_) return Error{ECANCELED, "stopped"};
    for (const Marks* marks : {&live_, &bases_, &found_}) {
      if (!marks->status()) return Error{ENOSPC, marks->status().error().message};
    }
    return {};
  }

  std::optional<std::string> mend(const Hash& hash) {
    auto bytes = mend_(hash);
    if (!bytes) lost_ = hash;
    return bytes;
  }

  std::optional<std::string> bytes_of(const Hash& hash) {
    auto chunk = store_.sound_chunk(hash);
    return chunk ? std::move(chunk->bytes) : mend(hash);
  }

  // Gives `visit` each inode that is live or that some snapshot shows, and erases the rest of the
  // history if asked to. A failure to erase leaves the state unsound.
  void for_each_needed_inode(bool erases, const std::function<void(const Inode&)>& visit) {
    const LiveSnapshots snapshots(state_);
    std::vector<std::string> dead;
    const auto go_through = [&]<class Row>(Table table, Row) {
      state_.scan(prefix_of(table), {}, [&](std::string_view key, std::string_view value) {
        const std::optional<Row> row = state_.parse<Row>(value);
        if (!row || !state_.sound()) return false;  // the list of snapshots may be incomplete
        bool is_needed = table == Table::inodes || snapshots.show(key, row->since);
        if constexpr (std::is_same_v<Row, InodeRow>) {
          if (slot_of(row->inode.ino) == SnapshotSlot::remains)
            is_needed = snapshots.need_remains(*row);
          if (is_needed) visit(row->inode);
          if (!is_needed && erases && table == Table::old_inodes && row->changed_after != 0)
            dead.emplace_back(changed_inode_key(row->changed_after, row->inode.ino));
        }
        if (!is_needed && erases) dead.emplace_back(key);
        return !stop_ &&
               (dead.size() < kErasedAtOnce || store_.erase_history(std::exchange(dead, {})));
      });
    };
    go_through(Table::inodes, InodeRow{});
    go_through(Table::old_inodes, InodeRow{});
    go_through(Table::old_names, NameRow{});
    go_through(Table::old_xattrs, XattrsRow{});
    if (!dead.empty()) std::ignore = store_.erase_history(dead);
  }

  void for_each_needed_chunk(bool erases_history, const std::function<void(const Hash&)>& visit) {
    // A hundred snapshots of a disk image share nearly all of its tree, which is walked only once.
    constexpr size_t kMostEntered = 1 << 20;
    absl::flat_hash_set<std::pair<decltype(Hash::bytes), int>> entered;
    for_each_needed_inode(erases_history, [&](const Inode& inode) {
      if (entered.size() > kMostEntered) entered.clear();
      TreeWalk walk(inode.content, inode.size);
      for (auto node = walk.next(); node && !stop_; node = walk.next()) {
        visit(node->hash);
        if (node->height == 0 || !entered.emplace(node->hash.bytes, node->height).second) continue;
        if (const auto index = bytes_of(node->hash)) walk.enter(*node, *index);
      }
    });
  }

  // Also checks the live chunks that are kept as patches.
  void mark_bases() {
    live_.rewind();
    state_.scan(prefix_of(Table::patches), {}, [&](std::string_view key, std::string_view) {
      if (live_.has(hash_of(key)) && live_.status()) {
        const auto chunk = store_.sound_chunk(hash_of(key));
        if (!chunk) mend(hash_of(key));
        if (chunk) std::ranges::for_each(chunk->bases, std::bind_front(&Marks::add, &bases_));
      }
      return bool(check());
    });
  }

  void check_packed(const Hash& hash, const Place& place) {
    if (suspects_ && (suspects_->contains(hash) || !store_.packs().covers(place))) bytes_of(hash);
    if (!suspects_) unread_.push_back({hash, place});
    if (unread_.size() == kReadAtOnce) read_packed();
  }

  // In the order of hashes they lie all over the disk, which is quicker with several reads at once.
  void read_packed() {
    in_parallel(unread_.size(), [this](size_t i) {
      unread_[i].is_sound = bool(store_.packs().read(unread_[i].hash, unread_[i].place));
    });
    for (const Packed& chunk : std::exchange(unread_, {})) {
      if (!chunk.is_sound && check()) bytes_of(chunk.hash);
    }
  }

  bool visit_content(std::string_view key, std::string_view bytes) {
    const Hash hash = hash_of(key);
    const bool is_live = live_.has(hash), is_needed = is_live || bases_.has(hash);
    if (!check()) return false;
    if (is_live) found_.add(hash);
    const bool is_whole = table_of(key) == Table::chunks;
    const std::optional<Place> place = is_whole ? place_in(bytes) : std::nullopt;
    if (is_live && place) check_packed(hash, *place);
    if (is_live && is_whole && !place && hash_chunk(bytes) != hash) bytes_of(hash);
    (is_needed ? swept_.live_bytes : swept_.dead_bytes) += place ? place->size : bytes.size();
    if (is_needed) swept_.live_table_bytes += bytes.size() + (place ? kRowBytes : 0);
    swept_.has_chunks_to_migrate |= is_needed && is_whole && bytes.size() >= kLeastPackedChunkBytes;
    if (!is_needed && erases_) dead_.push_back(hash);
    return dead_.size() < kErasedAtOnce || store_.erase_chunks(std::exchange(dead_, {}));
  }

  Store& store_;
  const State& state_;
  const std::atomic<bool>& stop_;
  const MendChunk mend_;
  const bool erases_;
  const HashSet* const suspects_;
  Marks live_{store_.folder()}, bases_{store_.folder()};
  Marks found_{store_.folder()};  // those of `live_` that the store has
  std::optional<Hash> lost_;
  std::vector<Hash> dead_;
  std::vector<Packed> unread_;
  Swept swept_;
};

}  // namespace

Result<Swept> sweep(Store& store, std::atomic<bool>& stop, AtLoss at_loss) {
  const uint64_t stored_before = store.bytes_stored_in_tables();
  auto snapshot = store.begin_sweep();
  if (!snapshot) return Error{EAGAIN, "a large write is under way"};
  const auto mend = [&](const Hash& hash) {
    if (at_loss == AtLoss::report_damage) return store.mend(hash);
    return store.database().try_mending(hash, "it is missing or damaged");
  };
  const HashSet suspects = store.take_suspects();
  const auto swept = Pass(store, *snapshot, stop, mend, true, &suspects).run();
  store.end_sweep();
  snapshot.reset();
  AHEAD_TRY(swept);
  AHEAD_TRY(store.flush());
  AHEAD_TRY(collect_packs(store, stop));
  // What has been written during the sweep was not counted, and is no garbage.
  const uint64_t live = swept->live_table_bytes + store.bytes_stored_in_tables() - stored_before;
  // That count is only an estimate, so some excess always remains.
  if (store.table_bytes() >
      live + std::max(live / 32, tolerated_garbage(live, store.room().for_users())))
    store.reclaim(stop);
  return swept;
}

Status verify(Store& store, const std::atomic<bool>& stop, const MendChunk& mend,
              const HashSet* doubted) {
  AHEAD_TRY(store.verify_tables());
  AHEAD_TRY(Pass(store, *store.pin(), stop, mend, false, doubted).run());
  return {};
}

}  // namespace ahead::server
