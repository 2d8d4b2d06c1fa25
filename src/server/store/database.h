// The one door to RocksDB. For this folder only.
#pragma once

#include <rocksdb/db.h>

#include <atomic>
#include <memory>
#include <mutex>

#include "server/store/compaction_budget.h"
#include "server/store/packs.h"
#include "server/store/patch.h"
#include "server/store/read_watch.h"
#include "server/store/state.h"

namespace ahead::server {

class Database {
 public:
  enum class Access : uint8_t { read, write };
  static Result<std::unique_ptr<Database>> open(const std::string& folder, uint64_t cache_bytes,
                                                Access access = Access::write);
  explicit Database(const std::string& folder) : packs(folder), budget_(folder) {}
  ~Database();

  rocksdb::DB& db() const { return *db_; }
  rocksdb::ColumnFamilyHandle* rows() const { return families_[0]; }
  rocksdb::ColumnFamilyHandle* chunks() const { return families_[1]; }
  rocksdb::ColumnFamilyHandle* family_of(std::string_view key) const {
    return holds_content(table_of(key)) ? chunks() : rows();
  }

  std::unique_ptr<State> state(bool frozen);
  // These two report no damage, and mend none. ENOENT if the row or the chunk is absent.
  Result<std::string> read_content(std::string_view key,
                                   const rocksdb::ReadOptions& options = {}) const;
  Result<Assembled> assemble(const Hash& hash, const rocksdb::ReadOptions& options = {}) const;
  // The chunk that a row's value is, or has the place of.
  Result<std::string> resolve(std::string_view key, std::string value,
                              const rocksdb::ReadOptions& options) const;
  Status write(rocksdb::WriteBatch& batch);
  // Of both column families, as they stand at one moment.
  Status flush();
  // A failure is damage.
  Status sync_packs();
  // Use this, and nothing else of RocksDB's that flushes by the way: see its definition.
  rocksdb::Status compact_chunks(rocksdb::CompactRangeOptions options);
  void budget_compactions() { budget_.refresh(*db_, families_); }
  uint64_t property(rocksdb::ColumnFamilyHandle* family, const std::string& name) const;

  // Anything but success is damage.
  Status check(const rocksdb::Status& status);
  void report_damage(const Error& error);
  // Overwrites a damaged chunk with a sound copy, and returns it; or else reports the damage.
  std::optional<std::string> mend(const Hash& hash, const std::string& why);
  // The same, but it reports nothing.
  std::optional<std::string> try_mending(const Hash& hash, const std::string& why);
  bool sound() const { return sound_; }

  Packs packs;
  std::atomic<bool> uses_packs = false;
  std::mutex mending;  // held from giving a mended chunk its place until its row is written
  ReadWatch reads;
  std::function<void(Error)> on_damage;
  std::function<std::optional<std::string>(const Hash&)> find_copy;

 private:
  CompactionBudget budget_;
  std::unique_ptr<rocksdb::Env> env_;
  std::unique_ptr<rocksdb::DB> db_;
  std::vector<rocksdb::ColumnFamilyHandle*> families_;
  std::atomic<bool> sound_ = true;
  std::mutex flushing_, writing_;  // taken in this order
};

}  // namespace ahead::server
