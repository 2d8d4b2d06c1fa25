#include "server/store/store.h"

#include <rocksdb/utilities/checkpoint.h>
#include <sys/statvfs.h>

#include <thread>

#include "base/durable.h"
#include "base/log.h"
#include "fs/content/chunk.h"
#include "server/store/collection.h"
#include "server/store/database.h"

namespace ahead::server {
namespace {

using Property = rocksdb::DB::Properties;

constexpr char kFlushedFile[] = "/flushed";

// Only a row's last value counts, so the further the store is behind, the less a row costs.
void add_last_values(std::span<const Row> rows, const Database& database,
                     rocksdb::WriteBatch& batch) {
  absl::flat_hash_set<absl::string_view> added(rows.size());
  for (auto row = rows.rbegin(); row != rows.rend(); ++row) {
    if (!added.emplace(row->key.data(), row->key.size()).second) continue;
    auto* const family = database.family_of(row->key);
    if (row->value) {
      batch.Put(family, row->key, *row->value);
    } else {
      batch.Delete(family, row->key);
    }
  }
}

// An older program would drop the members that it does not know from each row that it changed.
Status check_cluster_version(const ShareRow& share) {
  const FormatVersion version = share.cluster_version();
  if (version >= kOldestStoredVersion && version <= kNewestVersion) return {};
  return Error{EPROTO, concat("the cluster is at version ", version, ", and this program handles ",
                              kOldestStoredVersion, " to ", kNewestVersion,
                              ": install a release that does")};
}

// Drops the stretches that end before the chunk, since chunks are asked for in order.
Packs::InLog find_in_log(std::span<const Stretch>& stretches, Position entry, size_t from,
                         size_t size) {
  for (; !stretches.empty(); stretches = stretches.subspan(1)) {
    const Stretch& next = stretches.front();
    if (std::pair(next.entry, next.from + next.size) < std::pair(entry, from + size)) continue;
    if (next.entry > entry || next.from > from) break;
    return {next.pack, next.offset + (from - next.from)};
  }
  return {};
}

TermId last_term_of(const LineageRow& lineage) {
  return lineage.terms.empty() ? TermId{} : lineage.terms.back().id;
}

}  // namespace

Store::Store(std::unique_ptr<Database> database)
    : database_(std::move(database)), latest_(database_->state(false)) {}

Store::~Store() = default;

Result<std::unique_ptr<Store>> Store::open(const std::string& folder, uint64_t cache_bytes,
                                           IfBehind if_behind) {
  AHEAD_TRY(make_folder(folder));
  const auto flushed = SavedMark::read(folder + kFlushedFile);
  AHEAD_TRY(flushed);
  const bool lacks_room = DiskRoom::at(folder).for_collection(false) == 0;
  if (if_behind == IfBehind::refuse || lacks_room) AHEAD_TRY(check_reaches(folder, *flushed));
  if (const Status made = lacks_room ? remove_unused_packs(folder) : Status{}; !made)
    log_warning("cannot make room: ", made.error().message);
  auto store = load(Database::open(folder, cache_bytes));
  AHEAD_TRY(store);
  auto mark = SavedMark::open(folder + kFlushedFile);
  AHEAD_TRY(mark);
  AHEAD_TRY(mark->raise((*store)->applied()));
  (*store)->flushed_ = std::move(*mark);
  return store;
}

// It only reads: opened for writing, RocksDB would delete the tables that it has forgotten.
Status Store::check_reaches(const std::string& folder, Position flushed) {
  if (flushed == 0) return {};
  const auto store = open_to_read(folder);
  AHEAD_TRY(store);
  if ((*store)->applied() >= flushed) return {};
  return Error{EIO, concat(folder, " is damaged: it had ", flushed, " entries, and now shows ",
                           (*store)->applied(), ": see docs/operate/recovery.md")};
}

Result<std::unique_ptr<Store>> Store::open_to_read(const std::string& folder) {
  return load(Database::open(folder, 16 * kMiB, Database::Access::read));
}

Result<std::unique_ptr<Store>> Store::load(Result<std::unique_ptr<Database>> database) {
  AHEAD_TRY(database);
  std::unique_ptr<Store> store(new Store(std::move(*database)));
  const std::string& folder = store->folder();
  const std::string value = store->latest().read(progress_key()).value_or(encode(ProgressRow{}));
  if (!is_readable_format(value[0])) {
    return Error{EPROTO, concat(folder, " has format ", +value[0],
                                ", and this program reads at most ", +kStoreFormat)};
  }
  const auto progress = store->latest().parse<ProgressRow>(value);
  const auto share = store->latest().get(share_key());
  const LineageRow lineage = store->latest().get(lineage_key()).value_or(LineageRow{});
  if (!store->latest().sound()) return Error{EIO, folder + " is damaged"};
  if (share) AHEAD_TRY(check_cluster_version(*share));
  store->database_->uses_packs = share && share->cluster_version() >= kPacksVersion;
  store->applied_ = progress->applied;
  store->point_ = {last_term_of(lineage), progress->applied};
  store->founding_ = lineage.founding;
  store->continued_ = progress->continued;
  return store;
}

void Store::on_damage(std::function<void(Error)> hook) { database_->on_damage = std::move(hook); }

void Store::mend_from(std::function<std::optional<std::string>(const Hash&)> find_copy) {
  database_->find_copy = std::move(find_copy);
}

std::optional<Assembled> Store::sound_chunk(const Hash& hash) const {
  Result<Assembled> chunk = database_->assemble(hash);
  if (!chunk || hash_chunk(chunk->bytes) != hash) return std::nullopt;
  return std::move(*chunk);
}

std::optional<std::string> Store::mend(const Hash& hash) {
  auto bytes = database_->mend(hash, "it is missing, or does not match its hash");
  drop_snapshot();
  return bytes;
}

Status Store::apply(Position first, std::span<const std::string> entries,
                    const std::function<void(const Entry&)>& preview,
                    std::span<const Stretch> stretches) {
  AHEAD_TRY(limit_memory());
  std::lock_guard lock(writing_);
  if (!database_->sound()) return Error{EIO, "the store is damaged"};
  AHEAD_CHECK(first == applied_ + 1);
  if (!shares_packs_) stretches = {};
  size_t bytes = 0;
  for (const std::string& entry : entries) bytes += entry.size();

  rocksdb::WriteBatch batch(std::min(bytes + bytes / 8, database_->uses_packs ? kMiB : SIZE_MAX) +
                            kKiB);
  const uint64_t packed_before = packs().bytes_added();
  bool uses_packs = database_->uses_packs;
  std::vector<Row> rows;
  ChunkWriter chunks(*database_, unshared_, spared_ ? &*spared_ : nullptr);
  ProgressRow progress{.applied = applied_ + entries.size(), .continued = continued_};
  uint64_t revocations = 0;
  LogPoint reached{point().term, progress.applied};
  for (const std::string& encoded : entries) {
    const auto entry = Entry::parse(encoded);
    if (!entry) database_->report_damage(entry.error());
    AHEAD_TRY(entry);
    if (preview) preview(*entry);
    progress.continued = entry->continued;
    for (const Row& row : entry->rows) {
      if (table_of(row.key) == Table::share && row.value) {
        // This server was put back to an older release just as the cluster's version rose.
        const ShareRow share = decode<ShareRow>(*row.value).value_or(ShareRow{});
        const Status usable = check_cluster_version(share);
        uses_packs = share.cluster_version() >= kPacksVersion;
        if (!usable) database_->report_damage(usable.error());
        AHEAD_TRY(usable);
      }
      if (table_of(row.key) == Table::lineage && row.value)
        reached.term = last_term_of(decode<LineageRow>(*row.value).value_or(LineageRow{}));
      revocations += table_of(row.key) == Table::revoked;
      if (table_of(row.key) == Table::sharing) {
        unshared_.clear();
      } else if (!holds_content(table_of(row.key)) || !row.value) {
        rows.push_back(row);
      } else if (table_of(row.key) == Table::chunks) {
        chunks.put_whole(hash_of(row.key), *row.value,
                         find_in_log(stretches, first + (&encoded - entries.data()),
                                     row.value->data() - encoded.data(), row.value->size()));
      } else {
        const Status put = chunks.put_patch(hash_of(row.key), *row.value, !entry->continued);
        if (!put) database_->report_damage(put.error());
        AHEAD_TRY(put);
      }
    }
  }
  chunks.add_to(batch);
  add_last_values(rows, *database_, batch);
  batch.Put(database_->rows(), std::string_view(progress_key()), encode(progress));
  {
    const std::lock_guard point_lock(point_mutex_);
    point_ = reached;
  }
  AHEAD_TRY(database_->write(batch));
  drop_snapshot();
  applied_ = progress.applied;
  continued_ = progress.continued;
  bytes_ += bytes;
  stored_ += batch.GetDataSize() + packs().bytes_added() - packed_before;
  stored_in_tables_ += batch.GetDataSize();
  database_->uses_packs = uses_packs;
  revocations_ += revocations;
  return {};
}

// Chunks wait in memory for the next flush, which a slow disk may put off.
Status Store::limit_memory() {
  if (packs().bytes_in_memory() < 2 * kFlushAfterBytes) return {};
  return database_->flush();
}

LogPoint Store::point() const {
  const std::lock_guard lock(point_mutex_);
  return point_;
}

Result<Position> Store::flush() {
  const Position position = applied_;
  AHEAD_TRY(database_->flush());
  const std::lock_guard lock(flushed_mutex_);
  const Status noted = flushed_->raise(position);
  if (!noted) database_->report_damage(noted.error());
  AHEAD_TRY(noted);
  return position;
}

Status Store::checkpoint(const std::string& folder) {
  // RocksDB's own flush could part rows from their chunks: see Database::compact_chunks().
  constexpr uint64_t kNeverFlush = UINT64_MAX;
  return packs().link_into(folder, [&]() -> Status {
    AHEAD_TRY(database_->flush());
    rocksdb::Checkpoint* made = nullptr;
    rocksdb::Status status = rocksdb::Checkpoint::Create(&database_->db(), &made);
    const std::unique_ptr<rocksdb::Checkpoint> checkpoint(made);
    if (status.ok()) status = checkpoint->CreateCheckpoint(folder, kNeverFlush);
    if (!status.ok()) return Error{EIO, "making " + folder + ": " + status.ToString()};
    return {};
  });
}

std::shared_ptr<const State> Store::snapshot() const {
  std::lock_guard lock(sharing_);
  if (!snapshot_) snapshot_ = database_->state(true);
  return snapshot_;
}

void Store::drop_snapshot() {
  std::shared_ptr<const State> dropped;
  std::lock_guard lock(sharing_);
  dropped.swap(snapshot_);
}

bool Store::has_stuck_read() { return database_->reads.finds_one_stuck(); }

const std::string& Store::folder() const { return database_->db().GetName(); }

Space Store::space() const {
  struct statvfs disk {};
  ::statvfs(database_->db().GetName().c_str(), &disk);
  // A file is two rows: its inode and its name.
  return {.total_bytes = disk.f_blocks * disk.f_frsize,
          .free_bytes = disk.f_bavail * disk.f_frsize,
          .inodes = database_->property(database_->rows(), Property::kEstimateNumKeys) / 2};
}

void Store::budget_compactions() { database_->budget_compactions(); }

uint64_t Store::chunk_bytes() const { return table_bytes() + packs().bytes(); }

uint64_t Store::table_bytes() const {
  return database_->property(database_->chunks(), Property::kTotalBlobFileSize) +
         database_->property(database_->chunks(), Property::kLiveSstFilesSize);
}

std::unique_ptr<State> Store::begin_sweep() {
  std::lock_guard lock(writing_);
  if (continued_) return nullptr;
  spared_.emplace();
  unshared_.clear();  // the sweep expects all that is live in its snapshot to stay
  return database_->state(true);
}

Status Store::erase_chunks(std::span<const Hash> hashes) {
  std::lock_guard lock(writing_);
  rocksdb::WriteBatch batch;
  for (const Hash& hash : hashes) {
    if (spared_->contains(hash)) continue;
    batch.Delete(database_->chunks(), chunk_key(hash));
    batch.Delete(database_->chunks(), patch_key(hash));
  }
  return database_->write(batch);
}

Status Store::erase_history(std::span<const std::string> keys) {
  std::lock_guard lock(writing_);
  rocksdb::WriteBatch batch;
  for (const std::string& key : keys) batch.Delete(database_->rows(), key);
  return database_->write(batch);
}

void Store::end_sweep() {
  drop_snapshot();  // it would keep the dead chunks
  std::lock_guard lock(writing_);
  spared_.reset();
}

std::unique_ptr<State> Store::pin() {
  std::lock_guard lock(writing_);
  unshared_.clear();
  return database_->state(true);
}

Status Store::verify_tables() { return database_->check(database_->db().VerifyChecksum()); }

void Store::reclaim(std::atomic<bool>& stop) {
  // A pass copies what is live in the oldest files before it removes them, and must fit the disk.
  for (double left = 1; left > 0 && !stop && database_->sound();) {
    const double part = room().for_collection(true) / 4.0 / (table_bytes() + 1);
    compact(std::min(part, left), stop);
    left -= std::max(part, 1.0 / 64);
  }
}

void Store::compact(double oldest, std::atomic<bool>& stop) {
  drop_snapshot();  // it would keep what has been replaced
  rocksdb::CompactRangeOptions options;
  options.exclusive_manual_compaction = false;
  options.bottommost_level_compaction = rocksdb::BottommostLevelCompaction::kForceOptimized;
  options.blob_garbage_collection_policy = rocksdb::BlobGarbageCollectionPolicy::kForce;
  options.blob_garbage_collection_age_cutoff = oldest;
  options.canceled = &stop;
  const auto done = database_->compact_chunks(options);
  if (!done.IsIncomplete() && !done.IsCompactionTooLarge()) std::ignore = database_->check(done);
}

bool Store::uses_packs() const { return database_->uses_packs; }

void Store::share_packs_with(const std::string& folder) {
  const std::string probe = folder + "/probe";
  ::unlink(probe.c_str());
  const bool links = ::link((this->folder() + "/CURRENT").c_str(), probe.c_str()) == 0;
  ::unlink(probe.c_str());
  const std::lock_guard lock(writing_);
  shares_packs_ = links;
}

Packs& Store::packs() const { return database_->packs; }

Result<std::string> Store::inspect(const Hash& hash) {
  Result<std::string> bytes = database_->read_content(chunk_key(hash));
  if (bytes && hash_chunk(*bytes) != hash) bytes = Error{EIO, "it does not match its hash"};
  if (bytes || bytes.error().code == ENOENT) return bytes;
  if (auto mended = database_->try_mending(hash, bytes.error().message)) return std::move(*mended);
  constexpr size_t kMostSuspects = 1 << 20;  // the rest are found again
  const std::lock_guard lock(suspects_mutex_);
  if (suspects_.size() < kMostSuspects) suspects_.insert(hash);
  return bytes;
}

bool Store::has_suspects() const {
  const std::lock_guard lock(suspects_mutex_);
  return !suspects_.empty();
}

HashSet Store::take_suspects() {
  const std::lock_guard lock(suspects_mutex_);
  return std::exchange(suspects_, {});
}

Status Store::repack(std::span<const std::pair<Hash, std::string>> chunks) {
  AHEAD_CHECK(database_->uses_packs);
  {
    const std::lock_guard lock(writing_);
    rocksdb::WriteBatch batch;
    for (const auto& [hash, bytes] : chunks)
      batch.Put(database_->chunks(), chunk_key(hash), packs().put(hash, bytes, {}));
    AHEAD_TRY(database_->write(batch));
  }
  // Dirty pages must not pile up in front of the log's fsyncs.
  return database_->sync_packs();
}

std::unique_ptr<State> Store::condemn(const std::set<PackId>& ids) {
  const std::lock_guard lock(writing_), mending(database_->mending);
  for (const PackId id : ids) packs().condemn(id);
  return database_->state(true);
}

Status Store::retire(const std::set<PackId>& ids) {
  AHEAD_TRY(database_->sync_packs());
  AHEAD_TRY(database_->flush());
  if (!database_->sound()) return Error{EIO, "the store is damaged"};
  for (const PackId id : ids) packs().retire(id, database_->db().GetLatestSequenceNumber());
  drop_snapshot();
  return tidy();
}

uint64_t Store::oldest_view() const {
  // It is 0 if there is none, and a snapshot of a database that was empty needs no pack either.
  return database_->property(database_->rows(), Property::kOldestSnapshotSequence) ?: UINT64_MAX;
}

bool Store::outlast_views(Clock::duration patience, const std::atomic<bool>& stop) {
  const uint64_t sequence = database_->db().GetLatestSequenceNumber();
  drop_snapshot();
  for (const Clock::time_point end = Clock::now() + patience; oldest_view() < sequence;) {
    if (stop || Clock::now() >= end) return false;
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
  return true;
}

Status Store::tidy() {
  return packs().tidy([this] { return oldest_view(); });
}

}  // namespace ahead::server
