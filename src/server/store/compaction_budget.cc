#include "server/store/compaction_budget.h"

#include <rocksdb/sst_file_manager.h>
#include <sys/stat.h>

#include <map>
#include <utility>

#include "base/limits.h"
#include "server/log/disk_room.h"

namespace ahead::server {
namespace {

// RocksDB starts a compaction only if the tables, the running compactions, this one and a "buffer"
// all fit in its allowance. A flush that exceeds the allowance would end the store. So that is out
// of reach, and the buffer takes up all of it but the budget.
constexpr uint64_t kAllowance = uint64_t{1} << 62;

void set_budget(rocksdb::SstFileManager& tables, uint64_t bytes) {
  tables.SetCompactionBufferSize(kAllowance - std::min(kAllowance, tables.GetTotalSize() + bytes));
}

std::shared_ptr<rocksdb::SstFileManager> tables_on_disk_of(const std::string& folder) {
  static std::mutex mutex;
  static std::map<dev_t, std::weak_ptr<rocksdb::SstFileManager>> disks;
  struct stat facts {};
  ::stat(folder.c_str(), &facts);
  const std::lock_guard lock(mutex);
  std::shared_ptr<rocksdb::SstFileManager> tables = disks[facts.st_dev].lock();
  if (tables) return tables;
  tables.reset(rocksdb::NewSstFileManager(rocksdb::Env::Default()));
  tables->SetMaxAllowedSpaceUsage(kAllowance);
  disks[facts.st_dev] = tables;
  return tables;
}

}  // namespace

CompactionBudget::CompactionBudget(std::string folder)
    : folder_(std::move(folder)), tables_(tables_on_disk_of(folder_)) {}

void CompactionBudget::configure(rocksdb::DBOptions& options) const {
  set_budget(*tables_, DiskRoom::at(folder_).for_compaction());
  options.sst_file_manager = tables_;
}

// The smallest compactions are a few flushes with all of the next level, and one table with the ten
// or so that lie below it.
void CompactionBudget::configure(rocksdb::ColumnFamilyOptions& options) const {
  const uint64_t reserve = std::max(DiskRoom::at(folder_).reserve, 64 * kMiB);
  options.write_buffer_size = reserve / 16;
  options.max_bytes_for_level_base = reserve / 8;
  options.target_file_size_base = reserve / 32;
  options.max_compaction_bytes = reserve / 8 * 3;
}

void CompactionBudget::refresh(rocksdb::DB& db,
                               const std::vector<rocksdb::ColumnFamilyHandle*>& families) {
  const std::lock_guard lock(mutex_);
  const DiskRoom disk = DiskRoom::at(folder_);
  set_budget(*tables_, disk.for_compaction());
  // RocksDB holds up writes while compactions are overdue. Those may be waiting for room, which
  // only a removal can make.
  const bool is_full = disk.for_users() < disk.reserve * (is_full_ ? 3 : 2);
  if (std::exchange(is_full_, is_full) == is_full) return;
  const rocksdb::ColumnFamilyOptions usual;
  const auto tables = [&](int most) { return std::to_string(is_full ? 1 << 20 : most); };
  const auto bytes = [&](uint64_t most) { return std::to_string(is_full ? kAllowance : most); };
  for (auto* const family : families) {
    std::ignore = db.SetOptions(
        family,
        {{"level0_slowdown_writes_trigger", tables(usual.level0_slowdown_writes_trigger)},
         {"level0_stop_writes_trigger", tables(usual.level0_stop_writes_trigger)},
         {"soft_pending_compaction_bytes_limit", bytes(usual.soft_pending_compaction_bytes_limit)},
         {"hard_pending_compaction_bytes_limit",
          bytes(usual.hard_pending_compaction_bytes_limit)}});
  }
}

}  // namespace ahead::server
