#include "server/store/database.h"

#include <rocksdb/cache.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/listener.h>
#include <rocksdb/table.h>
#include <rocksdb/utilities/debug.h>

#include "base/durable.h"
#include "base/log.h"
#include "fs/content/chunk.h"
#include "server/store/checked_tables.h"
#include "server/store/history.h"
#include "server/store/memtable.h"
#include "server/store/patient_files.h"

namespace ahead::server {
namespace {

rocksdb::ColumnFamilyOptions row_options(std::shared_ptr<rocksdb::Cache> cache) {
  // Indexes and filters are paged through the cache, so memory does not grow with the data.
  rocksdb::BlockBasedTableOptions table;
  table.format_version = kTableFormat;
  table.checksum = rocksdb::kXXH3;
  table.block_cache = std::move(cache);
  table.filter_policy.reset(rocksdb::NewBloomFilterPolicy(10));
  table.index_type = rocksdb::BlockBasedTableOptions::kTwoLevelIndexSearch;
  table.partition_filters = true;
  table.cache_index_and_filter_blocks = true;
  table.pin_l0_filter_and_index_blocks_in_cache = true;

  rocksdb::ColumnFamilyOptions options;
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table));
  options.compression = rocksdb::kNoCompression;  // an audit can then search the disk for a name
  options.level_compaction_dynamic_level_bytes = true;
  options.max_write_buffer_number = 4;
  // Most flushes are small, and each compaction of them rewrites all of the next level. Large ones
  // are compacted sooner, by their size.
  options.level0_file_num_compaction_trigger = 8;
  options.memtable_factory = hashed_memtables();
  return options;
}

// Patches, and chunks from before packs, lie in blob files; compaction moves only their keys.
rocksdb::ColumnFamilyOptions chunk_options(std::shared_ptr<rocksdb::Cache> cache) {
  rocksdb::ColumnFamilyOptions options = row_options(std::move(cache));
  options.enable_blob_files = true;
  options.min_blob_size = 256;
  options.blob_file_size = 64 * kMiB;
  return options;
}

// RocksDB's own log is a file, and it aborts the process once a write to that has failed.
class ErrorLog final : public rocksdb::Logger {
 public:
  ErrorLog() : Logger(rocksdb::ERROR_LEVEL) {}

  void LogHeader(const char*, va_list) override {}
  using Logger::Logv;
  void Logv(const char* format, va_list arguments) override {
    char line[512];
    std::vsnprintf(line, sizeof line, format, arguments);
    // It asks CompactionBudget again each second.
    if (!std::strstr(line, "Compaction too large")) log_warning("RocksDB: ", line);
  }
};

// Calls this thread's hook, once, when RocksDB seals a memtable for a flush. By then it has chosen
// the column families to flush, and has stopped the writers.
thread_local std::function<void()> when_sealed;

struct SealListener final : rocksdb::EventListener {
  void OnMemTableSealed(const rocksdb::MemTableInfo&) override {
    if (when_sealed) std::exchange(when_sealed, {})();
  }
};

// After ENOSPC, RocksDB would have a thread of the SstFileManager resume the store. All stores on a
// disk share that, and it deadlocks if one fails just after another has been closed. A failed flush
// ends the store anyway, and a failed compaction is tried again.
struct NoRecovery final : rocksdb::EventListener {
  void OnBackgroundError(rocksdb::BackgroundErrorReason reason, rocksdb::Status* error) override {
    if (reason == rocksdb::BackgroundErrorReason::kCompaction && error->IsNoSpace() &&
        error->severity() == rocksdb::Status::kSoftError)
      *error = rocksdb::Status::OK();  // nothing else would clear it
  }
  void OnErrorRecoveryBegin(rocksdb::BackgroundErrorReason, rocksdb::Status,
                            bool* recovers) override {
    *recovers = false;
  }
};

// RocksDB flushes when it likes. Every row of a table was written before that table's file is
// made, so this is the moment at which the packs must hold what the rows refer to.
class PacksFirst final : public rocksdb::FileSystemWrapper {
 public:
  explicit PacksFirst(Packs& packs)
      : FileSystemWrapper(with_checked_tables(patient_files())), packs_(packs) {}

  const char* Name() const override { return "PacksFirst"; }
  rocksdb::IOStatus NewWritableFile(const std::string& path, const rocksdb::FileOptions& options,
                                    std::unique_ptr<rocksdb::FSWritableFile>* file,
                                    rocksdb::IODebugContext* debug) override {
    const Status synced = path.ends_with(".sst") ? packs_.sync() : Status{};
    if (synced) return target()->NewWritableFile(path, options, file, debug);
    const auto& [code, message] = synced.error();
    return code == ENOSPC ? rocksdb::IOStatus::NoSpace(message)
                          : rocksdb::IOStatus::IOError(message);
  }

 private:
  Packs& packs_;
};

rocksdb::WriteOptions unlogged() {
  rocksdb::WriteOptions options;
  options.disableWAL = true;
  return options;
}

// The first string after all those that start with `prefix`.
std::string end_of(std::string prefix) {
  while (prefix.back() == '\xff') prefix.pop_back();
  prefix.back()++;
  return prefix;
}

class DatabaseState final : public State {
 public:
  DatabaseState(Database& database, bool frozen) : database_(database) {
    if (frozen) options_.snapshot = database.db().GetSnapshot();
  }
  ~DatabaseState() override {
    if (options_.snapshot) database_.db().ReleaseSnapshot(options_.snapshot);
  }

  std::optional<std::string> read(std::string_view key) const override {
    if (is_frozen_key(key)) return read_frozen(*this, key);
    const ReadWatch::Read watched(database_.reads);
    std::string value;
    const auto status = database_.db().Get(options_, database_.family_of(key), key, &value);
    return status.ok() ? resolved(key, std::move(value)) : instead(key, status);
  }

  std::vector<std::optional<std::string>> read_many(
      std::span<const std::string> keys) const override {
    std::vector<std::string_view> stored, frozen;
    stored.reserve(keys.size());
    for (const std::string& key : keys) (is_frozen_key(key) ? frozen : stored).push_back(key);
    std::vector<std::optional<std::string>> of_stored = read_stored(stored);
    if (frozen.empty()) return of_stored;
    std::vector<std::optional<std::string>> of_frozen = read_frozen(*this, frozen), values;
    auto next_stored = of_stored.begin(), next_frozen = of_frozen.begin();
    for (const std::string& key : keys)
      values.push_back(std::move(*(is_frozen_key(key) ? next_frozen : next_stored)++));
    return values;
  }

  void scan(std::string_view prefix, std::string_view from, const Visitor& visit) const override {
    if (is_frozen_key(prefix)) return scan_frozen(*this, prefix, from, visit);
    const std::string end = end_of(std::string(prefix));
    const rocksdb::Slice bound(end);
    const bool fills_cache = prefix.size() > 1;  // a whole table would push out everything else
    for (std::string next(std::max(prefix, from));;) {
      const auto at = seek(next, bound, fills_cache);
      for (; at->Valid(); at->Next()) {
        if (!visit(at->key().ToStringView(), at->value().ToStringView())) return;
        if (holds_content(table_of(prefix))) next.assign(at->key().ToStringView()) += '\0';
      }
      if (at->status().ok()) return;
      const auto key = holds_content(table_of(prefix)) ? first_key(next, bound) : std::nullopt;
      if (!key) return void(database_.check(at->status()));
      // As the iterator would have given it: a place, and not the chunk that is there.
      std::string value;
      const rocksdb::Status got = database_.db().Get(options_, database_.chunks(), *key, &value);
      if (!got.IsNotFound() && !visit(*key, got.ok() ? std::string_view(value) : "")) return;
      next = *key + '\0';
    }
  }

  bool sound() const override { return database_.sound(); }
  void report_damage(const Error& error) const override { database_.report_damage(error); }

 private:
  // `bound` must outlive the iterator.
  std::unique_ptr<rocksdb::Iterator> seek(std::string_view from, const rocksdb::Slice& bound,
                                          bool fills_cache) const {
    rocksdb::ReadOptions options = options_;
    options.iterate_upper_bound = &bound;
    options.fill_cache = fills_cache;
    // We delete no ranges. While it looks for them, RocksDB before 8.5.2 takes a failure to read
    // the first block of a file for the end of that level, and reports success.
    options.ignore_range_deletions = true;
    std::unique_ptr<rocksdb::Iterator> at(
        database_.db().NewIterator(options, database_.family_of(from)));
    at->Seek(from);
    return at;
  }

  // A damaged blob ends a scan without telling its key. A listing that reads no blobs finds that,
  // or else an erased or newer key before it. The listing hides its own errors, so a scan which
  // stops short of the key shows that no other comes first.
  std::optional<std::string> first_key(std::string_view from, const rocksdb::Slice& bound) const {
    std::vector<rocksdb::KeyVersion> listed;
    const rocksdb::Status status =
        rocksdb::GetAllKeyVersions(&database_.db(), database_.chunks(), from, bound, 1, &listed);
    if (!status.ok() || listed.empty()) return std::nullopt;
    std::string key = std::move(listed.front().user_key);
    const rocksdb::Slice found(key);
    const auto verified = seek(from, found, false);
    if (key < from || verified->Valid() || !verified->status().ok()) return std::nullopt;
    return key;
  }

  std::vector<std::optional<std::string>> read_stored(
      std::span<const std::string_view> keys) const {
    std::vector<std::optional<std::string>> values(keys.size());
    if (keys.empty()) return values;
    const ReadWatch::Read watched(database_.reads);
    const std::vector<rocksdb::Slice> slices(keys.begin(), keys.end());
    std::vector<rocksdb::PinnableSlice> pinned(keys.size());
    std::vector<rocksdb::Status> statuses(keys.size());
    database_.db().MultiGet(options_, database_.family_of(keys[0]), keys.size(), slices.data(),
                            pinned.data(), statuses.data());
    // After an error for one key, RocksDB before 9.2 may give others their blob's address as their
    // value, with success.
    const bool has_failed = std::ranges::any_of(statuses, [](const rocksdb::Status& status) {
      return !status.ok() && !status.IsNotFound();
    });
    for (size_t i = 0; i < keys.size(); i++) {
      values[i] = has_failed         ? read(keys[i])
                  : statuses[i].ok() ? resolved(keys[i], pinned[i].ToString())
                                     : instead(keys[i], statuses[i]);
    }
    return values;
  }

  std::optional<std::string> resolved(std::string_view key, std::string value) const {
    Result<std::string> bytes = database_.resolve(key, std::move(value), options_);
    if (!bytes && bytes.error().code == ENOENT) return std::nullopt;
    return bytes ? std::move(*bytes) : database_.mend(hash_of(key), bytes.error().message);
  }

  std::optional<std::string> instead(std::string_view key, const rocksdb::Status& status) const {
    if (table_of(key) != Table::chunks) {
      if (!status.IsNotFound()) std::ignore = database_.check(status);
      return std::nullopt;
    }
    Result<Assembled> chunk = database_.assemble(hash_of(key), options_);
    if (chunk) return std::move(chunk->bytes);
    if (chunk.error().code == ENOENT) return std::nullopt;
    return database_.mend(hash_of(key), chunk.error().message);
  }

  Database& database_;
  rocksdb::ReadOptions options_;
};

}  // namespace

Result<std::unique_ptr<Database>> Database::open(const std::string& folder, uint64_t cache_bytes,
                                                 Access access) {
  rocksdb::DBOptions options;
  // Without the file CURRENT, RocksDB would begin anew and delete the tables that it finds.
  const auto names = list_folder(folder);
  AHEAD_TRY(names);
  options.create_if_missing = std::ranges::none_of(*names, [](const std::string& name) {
    return name.ends_with(".sst") || name.ends_with(".blob") || pack_named(name);
  });
  options.create_missing_column_families = true;
  options.atomic_flush = true;  // rows never reach the disk without their chunks
  options.allow_concurrent_memtable_write = false;
  options.max_background_jobs = 4;
  options.max_open_files = 4096;
  options.bytes_per_sync = kMiB;  // a flush must not hold up the log's fsync
  options.max_bgerror_resume_count = 0;
  options.info_log = std::make_shared<ErrorLog>();
  options.listeners = {std::make_shared<SealListener>(), std::make_shared<NoRecovery>()};
  options.max_manifest_file_size = 16 * kMiB;

  const auto cache = rocksdb::NewLRUCache(cache_bytes);
  auto database = std::make_unique<Database>(folder);
  AHEAD_TRY(database->packs.load());
  database->env_ = rocksdb::NewCompositeEnv(std::make_shared<PacksFirst>(database->packs));
  options.env = database->env_.get();
  rocksdb::DB* db = nullptr;
  std::vector<rocksdb::ColumnFamilyDescriptor> families = {
      {rocksdb::kDefaultColumnFamilyName, row_options(cache)}, {"chunks", chunk_options(cache)}};
  database->budget_.configure(options);
  for (auto& family : families) database->budget_.configure(family.options);
  options.create_if_missing &= access == Access::write;
  const rocksdb::Status opened =
      access == Access::write
          ? rocksdb::DB::Open(options, folder, families, &database->families_, &db)
          : rocksdb::DB::OpenForReadOnly(options, folder, families, &database->families_, &db);
  if (!opened.ok()) {
    const bool in_use = opened.ToString().find("/LOCK") != std::string::npos;
    return Error{in_use               ? EBUSY
                 : opened.IsNoSpace() ? ENOSPC
                                      : EIO,
                 "opening " + folder + ": " + opened.ToString()};
  }
  database->db_.reset(db);
  return database;
}

Database::~Database() {
  if (!db_) return;
  for (auto* family : families_) db_->DestroyColumnFamilyHandle(family);
}

std::unique_ptr<State> Database::state(bool frozen) {
  return std::make_unique<DatabaseState>(*this, frozen);
}

Result<std::string> Database::read_content(std::string_view key,
                                           const rocksdb::ReadOptions& options) const {
  std::string value;
  const rocksdb::Status status = db_->Get(options, chunks(), key, &value);
  if (status.ok()) return resolve(key, std::move(value), options);
  return status.IsNotFound() ? Error{ENOENT} : Error{EIO, status.ToString()};
}

Result<std::string> Database::resolve(std::string_view key, std::string value,
                                      const rocksdb::ReadOptions& options) const {
  if (table_of(key) != Table::chunks) return value;
  while (const std::optional<Place> place = place_in(value)) {
    Result<std::string> bytes = packs.read(hash_of(key), *place);
    if (bytes) return bytes;
    // It may have been mended, moved or swept since its row was read.
    const std::string tried = std::exchange(value, {});
    const rocksdb::Status again = db_->Get({}, chunks(), key, &value);
    if (again.IsNotFound() && !options.snapshot) return Error{ENOENT};
    if (!again.ok() || value == tried) return bytes;
  }
  return value;
}

Result<Assembled> Database::assemble(const Hash& hash, const rocksdb::ReadOptions& options) const {
  return server::assemble(hash, [&](std::string_view key) { return read_content(key, options); });
}

Status Database::write(rocksdb::WriteBatch& batch) {
  std::unique_lock lock(writing_);
  const rocksdb::Status written = db_->Write(unlogged(), &batch);
  lock.unlock();
  return check(written);
}

Status Database::flush() {
  budget_compactions();
  rocksdb::FlushOptions options;
  options.allow_write_stall = true;
  std::unique_lock lock(flushing_);
  const rocksdb::Status flushed = db_->Flush(options, families_);
  lock.unlock();
  return check(flushed);
}

Status Database::sync_packs() {
  Status synced = packs.sync();
  if (!synced)
    report_damage(
        {synced.error().code == ENOSPC ? ENOSPC : EIO, "the store: " + synced.error().message});
  return synced;
}

// A compaction begins with a flush. RocksDB before 8.1 leaves empty column families out of that
// before it stops the writers, so an entry that came in between would reach the disk with its rows
// and without its chunks. Hence neither family is left empty, and nobody else writes or flushes
// until it has chosen.
rocksdb::Status Database::compact_chunks(rocksdb::CompactRangeOptions options) {
  std::unique_lock flushing(flushing_), writing(writing_);
  rocksdb::WriteBatch filler;
  for (auto* const family : families_) filler.Delete(family, "");
  rocksdb::Status status = db_->Write(unlogged(), &filler);
  when_sealed = [&] { writing.unlock(), flushing.unlock(); };
  options.allow_write_stall = true;
  if (status.ok()) status = db_->CompactRange(options, chunks(), nullptr, nullptr);
  when_sealed = {};
  return status;
}

uint64_t Database::property(rocksdb::ColumnFamilyHandle* family, const std::string& name) const {
  uint64_t value = 0;
  db_->GetIntProperty(family, name, &value);
  return value;
}

Status Database::check(const rocksdb::Status& status) {
  if (status.ok()) return {};
  const Error error{status.IsNoSpace() ? ENOSPC : EIO, "the store: " + status.ToString()};
  report_damage(error);
  return error;
}

std::optional<std::string> Database::mend(const Hash& hash, const std::string& why) {
  std::string row;
  const bool has_row = db_->Get({}, chunks(), std::string_view(chunk_key(hash)), &row).ok();
  auto bytes = try_mending(hash, why);
  if (const auto place = place_in(row); has_row && place && bytes) packs.note_damage(place->pack);
  if (!bytes) report_damage({EIO, "the store: chunk " + to_hex(hash) + ": " + why});
  return bytes;
}

std::optional<std::string> Database::try_mending(const Hash& hash, const std::string& why) {
  const auto bytes = find_copy && sound_ ? find_copy(hash) : std::nullopt;
  if (!bytes || hash_chunk(*bytes) != hash) return std::nullopt;
  log_warning("mended chunk ", to_hex(hash), " from another server: ", why);
  // On a store that nobody writes to, no flush would come to take mended chunks out of memory.
  if (packs.bytes_in_memory() > kFlushAfterBytes && !sync_packs()) return std::nullopt;
  rocksdb::WriteBatch batch;
  const std::lock_guard lock(mending);
  std::string value(without_trailing_zeros(*bytes));
  if (uses_packs) value = packs.put(hash, value, {});
  batch.Put(chunks(), std::string_view(chunk_key(hash)), value);
  return write(batch) ? bytes : std::nullopt;
}

void Database::report_damage(const Error& error) {
  if (sound_.exchange(false) && on_damage) on_damage(error);
}

}  // namespace ahead::server
