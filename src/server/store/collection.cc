#include "server/store/collection.h"

#include <absl/cleanup/cleanup.h>
#include <rocksdb/utilities/debug.h>

#include "base/durable.h"
#include "base/log.h"
#include "base/units.h"
#include "server/store/database.h"
#include "server/store/pace.h"

namespace ahead::server {
namespace {

constexpr uint64_t kCopiedPerSecond = 256 * kMiB;
constexpr uint64_t kCopiedAtOnce = 4 * kMiB;
// Each start of a server, and each burst of writes, may leave a small pack.
constexpr uint64_t kSmallPackBytes = kPackBytes / 8;
constexpr ptrdiff_t kMostSmallPacks = 256;

// A server's volumes share its disk, and an upgrade starts the migration of all of them at once.
// Each round counts on the room that was free when it began, and has a pace of its own.
std::mutex collecting, migrating;

Status may_go_on(const Store& store, const std::atomic<bool>& stop) {
  if (!store.latest().sound()) return Error{EIO, "the store is damaged"};
  if (stop) return Error{ECANCELED, "stopped"};
  return {};
}

// Gives chunks new places, a few megabytes at a time.
class Copier {
 public:
  Copier(Store& store, const std::atomic<bool>& stop) : store_(store), stop_(stop) {}

  // False if the chunk has to stay where it is.
  bool copy(const Hash& hash) {
    Result<std::string> bytes = store_.inspect(hash);
    if (!bytes) return bytes.error().code == ENOENT;
    waiting_bytes_ += bytes->size();
    waiting_.emplace_back(hash, std::move(*bytes));
    if (waiting_bytes_ >= kCopiedAtOnce) write();
    return true;
  }
  Status finish() {
    write();
    return status();
  }
  Status status() const { return status_ ? may_go_on(store_, stop_) : status_; }
  uint64_t copied_bytes() const { return copied_bytes_; }

 private:
  void write() {
    if (waiting_.empty()) return;
    // Users may fill the disk down to its reserve meanwhile.
    if (status_ && store_.room().is_exhausted())
      status_ = Error{ENOSPC, "the disk has filled while chunks were being copied"};
    if (status_) status_ = store_.repack(waiting_);
    waiting_.clear();
    copied_bytes_ += waiting_bytes_;
    pace_.pay(std::exchange(waiting_bytes_, 0));
  }

  Store& store_;
  const std::atomic<bool>& stop_;
  Pace pace_{kCopiedPerSecond, stop_};
  std::vector<std::pair<Hash, std::string>> waiting_;
  uint64_t waiting_bytes_ = 0, copied_bytes_ = 0;
  Status status_;
};

// It only chooses. What is removed rests on the scan in empty_packs() alone.
std::vector<PackUse> count_live_bytes(const Store& store, const std::atomic<bool>& stop) {
  std::map<PackId, PackUse> packs;
  for (const auto& [id, pack] : store.packs().collectable())
    packs[id] = {.id = id, .bytes = pack.bytes, .has_strays = pack.has_strays};
  if (packs.empty()) return {};
  store.latest().scan(prefix_of(Table::chunks), {}, [&](std::string_view, std::string_view value) {
    const auto place = place_in(value);
    if (const auto pack = place ? packs.find(place->pack) : packs.end(); pack != packs.end())
      pack->second.live_bytes += place->size;
    return !stop;
  });
  std::vector<PackUse> uses;
  uses.reserve(packs.size());
  for (const auto& [id, use] : packs) uses.push_back(use);
  return uses;
}

Status empty_packs(Store& store, const std::set<PackId>& ids, const std::atomic<bool>& stop) {
  Copier copier(store, stop);
  std::set<PackId> emptied = ids;
  // In the order of their places, so that a file's blocks stay together.
  std::multimap<std::pair<PackId, uint64_t>, Hash> found;
  const auto copy_found = [&] {
    for (const auto& [place, hash] : std::exchange(found, {})) {
      if (!copier.status() || !copier.copy(hash)) emptied.erase(place.first);
    }
  };
  store.condemn(ids)->scan(prefix_of(Table::chunks), {}, [&](auto key, auto value) {
    constexpr size_t kMostSorted = 1 << 18;
    if (const auto place = place_in(value); place && ids.contains(place->pack))
      found.emplace(std::pair(place->pack, place->offset), hash_of(key));
    // A row that could not be read may refer to any of the packs.
    if (value.empty() && !copier.copy(hash_of(key))) emptied.clear();
    if (found.size() == kMostSorted) copy_found();
    return bool(copier.status());
  });
  copy_found();
  AHEAD_TRY(copier.finish());  // it also fails if the scan has
  AHEAD_TRY(store.retire(emptied));
  log_info("removed ", emptied.size(), " packs, after copying ", format_size(copier.copied_bytes()),
           " out of them");
  return {};
}

// So little of it is dead that only a lack of room makes it worth copying.
bool is_nearly_all_live(const PackUse& pack) {
  return pack.bytes - pack.live_bytes <= pack.bytes / 32;
}

// How much the next round may copy. The packs that it empties stay for as long as any reader has a
// view of them, which may be hours, and until then it has only taken room.
uint64_t budget_of_round(Store& store, const PackUse& first, const std::atomic<bool>& stop) {
  const uint64_t ample = store.room().for_users() / 4;
  const bool is_tight = ample < first.live_bytes;
  const bool is_repaid = is_tight && store.outlast_views(std::chrono::milliseconds(200), stop);
  if (is_repaid) std::ignore = store.tidy();  // the round reports that
  const DiskRoom disk = store.room();
  if (disk.for_users() == 0) return disk.for_collection(is_repaid);
  // This may borrow from the reserve for a moment, or no pack would fit.
  if (is_repaid) return std::min(first.live_bytes, disk.for_collection(true));
  return ample - std::min(ample, store.packs().retired_bytes());
}

// Tells which blob file holds each whole chunk that is in one, and reads none of them. The hash is
// empty for a copy that has been replaced or erased. RocksDB hides this listing's errors, so it may
// miss some: they then stay where they are until the next time.
void list_blobs(const Database& database, const std::atomic<bool>& stop,
                const std::function<bool(const Hash&, uint64_t file)>& visit) {
  constexpr int kBlobIndex = 0x11;  // as RocksDB's tables have it: a kind, the file, and more
  constexpr size_t kListedAtOnce = 4096;
  const std::string end = prefix_of(Table::patches);
  std::vector<rocksdb::KeyVersion> rows;
  for (std::string last = prefix_of(Table::chunks); !stop;) {
    const rocksdb::Status listed = rocksdb::GetAllKeyVersions(
        &database.db(), database.chunks(), last + '\0', end, kListedAtOnce, &rows);
    if (!listed.ok() || rows.empty()) return;
    for (const rocksdb::KeyVersion& row : rows) {
      // A key's newest version comes first.
      const bool is_current = std::exchange(last, row.user_key) != row.user_key;
      if (row.type != kBlobIndex) continue;
      uint64_t kind = 0, file = 0;
      Decoder{row.value}(kind, file);
      if (!visit(is_current ? hash_of(row.user_key) : Hash{}, file)) return;
    }
  }
}

// Their sizes, by their numbers.
std::map<uint64_t, uint64_t> blob_files(const Database& database) {
  rocksdb::ColumnFamilyMetaData family;
  database.db().GetColumnFamilyMetaData(database.chunks(), &family);
  std::map<uint64_t, uint64_t> files;
  for (const auto& file : family.blob_files) files[file.blob_file_number] = file.blob_file_size;
  return files;
}

// RocksDB copies whatever is still live in them, which is the patches.
Status drop_blob_files(Store& store, uint64_t last, std::atomic<bool>& stop) {
  AHEAD_TRY(store.flush());
  const auto files = blob_files(store.database());
  const auto count = static_cast<double>(std::distance(files.begin(), files.upper_bound(last)));
  if (count > 0)
    store.compact(std::min((count + 0.5) / static_cast<double>(files.size()), 1.0), stop);
  return may_go_on(store, stop);
}

}  // namespace

uint64_t tolerated_garbage(uint64_t live_bytes, uint64_t room) {
  return std::min(live_bytes, room) / 2;
}

std::vector<PackUse> choose_packs(std::vector<PackUse> packs, uint64_t room) {
  uint64_t live = 0, garbage = 0;
  for (PackUse& pack : packs) {
    pack.bytes = std::max(pack.bytes, pack.live_bytes);  // it may have grown while it was counted
    live += pack.live_bytes;
    garbage += pack.bytes - pack.live_bytes;
  }
  const auto is_small = [](const PackUse& pack) { return pack.bytes < kSmallPackBytes; };
  const bool merges = std::ranges::count_if(packs, is_small) > kMostSmallPacks;
  std::ranges::sort(packs, {}, [](const PackUse& pack) {
    return static_cast<double>(pack.live_bytes) / static_cast<double>(pack.bytes + 1);
  });
  std::vector<PackUse> chosen;
  for (const PackUse& pack : packs) {
    const uint64_t dead = pack.bytes - pack.live_bytes;
    const bool gains =
        room < kDiskReserveBytes ? dead > pack.bytes / 512 : !is_nearly_all_live(pack);
    const bool pays =
        pack.live_bytes <= pack.bytes / 8 || (garbage > tolerated_garbage(live, room) && gains);
    if (!pays && !pack.has_strays && !(merges && is_small(pack))) continue;
    chosen.push_back(pack);
    garbage -= dead;
  }
  return chosen;
}

Status collect_packs(Store& store, const std::atomic<bool>& stop) {
  const auto chosen = choose_packs(count_live_bytes(store, stop), store.room().for_users());
  AHEAD_TRY(may_go_on(store, stop));
  // A round copies before it removes, and must fit the disk.
  for (auto next = chosen.begin(); next != chosen.end();) {
    // Packs with nothing left in them come first, and do not wait for another volume's round.
    std::unique_lock turn(collecting, std::try_to_lock);
    while (!turn && next->live_bytes > 0 && !turn.try_lock()) {
      std::this_thread::sleep_for(std::chrono::milliseconds(20));
      AHEAD_TRY(may_go_on(store, stop));
    }
    uint64_t budget = next->live_bytes > 0 ? budget_of_round(store, *next, stop) : 0;
    const bool copies = next->live_bytes > 0,
               has_room = store.room().for_users() >= kDiskReserveBytes;
    std::set<PackId> round;
    for (; next != chosen.end(); ++next) {
      // Earlier rounds have made the room for whose sake it was chosen.
      if (has_room && is_nearly_all_live(*next) && !next->has_strays &&
          next->bytes >= kSmallPackBytes)
        continue;
      if (next->live_bytes > budget && (!copies || !round.empty())) break;
      if (next->live_bytes > budget) continue;
      budget -= next->live_bytes;
      round.insert(next->id);
    }
    if (!round.empty()) AHEAD_TRY(empty_packs(store, round, stop));
  }
  return {};
}

Status remove_unused_packs(const std::string& folder) {
  rocksdb::FileLock* lock = nullptr;
  if (const rocksdb::Status locked = rocksdb::Env::Default()->LockFile(folder + "/LOCK", &lock);
      !locked.ok())
    return Error{EBUSY, locked.ToString()};
  const absl::Cleanup unlock = [lock] { std::ignore = rocksdb::Env::Default()->UnlockFile(lock); };
  const auto names = list_folder(folder);
  AHEAD_TRY(names);
  std::set<PackId> unused;
  for (const std::string& name : *names) {
    if (const auto id = pack_named(name)) unused.insert(*id);
    // A power cut must not bring back earlier rows.
    if (name.starts_with("MANIFEST-")) AHEAD_TRY(write_again(folder + "/" + name));
  }
  if (unused.empty()) return {};
  const auto store = Store::open_to_read(folder);
  AHEAD_TRY(store);
  (*store)->latest().scan(prefix_of(Table::chunks), {}, [&](auto, std::string_view value) {
    if (const auto place = place_in(value)) unused.erase(place->pack);
    if (value.empty()) unused.clear();  // a row that could not be read may refer to any
    return !unused.empty();
  });
  if (!(*store)->latest().sound()) return Error{EIO, "the store is damaged"};
  for (const PackId id : unused) AHEAD_TRY(remove_tree(folder + "/" + pack_name(id)));
  if (!unused.empty()) log_info("removed ", unused.size(), " unused packs, to have room to start");
  return {};
}

bool has_chunks_to_migrate(const Store& store, const std::atomic<bool>& stop) {
  bool has_any = false;
  if (store.uses_packs() && !blob_files(store.database()).empty())
    list_blobs(store.database(), stop, [&](const Hash&, uint64_t) {
      has_any = true;
      return false;
    });
  return has_any;
}

Result<bool> migrate_to_packs(Store& store, Clock::duration patience, std::atomic<bool>& stop) {
  const std::map<uint64_t, uint64_t> sizes = blob_files(store.database());
  if (!store.uses_packs() || sizes.empty()) return false;
  const std::unique_lock turn(migrating, std::try_to_lock);
  if (!turn) return true;
  // Sweeps wait for a round. But each round ends in a compaction of every place.
  const uint64_t most = std::max(store.chunk_bytes() / 32, 16 * kGiB);
  std::set<uint64_t> due;
  list_blobs(store.database(), stop, [&](const Hash&, uint64_t file) {
    due.insert(file);
    return true;
  });
  for (auto next = sizes.begin(); next != sizes.end() && !due.empty();) {
    // Users' writes come first: it leaves the reserve alone, and waits for the next sweep.
    const uint64_t free = store.space().free_bytes;
    uint64_t last = 0;
    for (uint64_t room = std::min((free - std::min(free, kDiskReserveBytes)) / 4, most);
         next != sizes.end() && next->second <= room; ++next) {
      room -= next->second;
      last = next->first;
    }
    if (last == 0) return false;
    if (std::erase_if(due, [&](uint64_t file) { return file <= last; }) == 0) continue;
    Copier copier(store, stop);
    bool has_all = true;
    list_blobs(store.database(), stop, [&](const Hash& hash, uint64_t file) {
      if (file <= last && !hash.empty()) has_all &= copier.copy(hash);
      return bool(copier.status());
    });
    AHEAD_TRY(copier.finish());
    if (!has_all) return false;
    log_info("moved ", format_size(copier.copied_bytes()), " of content into packs");
    // RocksDB would keep the old copies for any view that is older than the new rows.
    if (store.outlast_views(patience, stop)) AHEAD_TRY(drop_blob_files(store, last, stop));
    return true;
  }
  return false;
}

}  // namespace ahead::server
