// A compaction writes its new tables before it removes the old ones, even if all that it does is
// drop removed files. This keeps each well within a disk's reserve, and lets none start that does
// not fit beside those of the disk's other stores.
#pragma once

#include <rocksdb/db.h>

#include <mutex>

namespace ahead::server {

class CompactionBudget {
 public:
  explicit CompactionBudget(std::string folder);

  void configure(rocksdb::DBOptions& options) const;
  void configure(rocksdb::ColumnFamilyOptions& options) const;
  // Measures the disk again. On any thread.
  void refresh(rocksdb::DB& db, const std::vector<rocksdb::ColumnFamilyHandle*>& families);

 private:
  const std::string folder_;
  const std::shared_ptr<rocksdb::SstFileManager> tables_;  // of all the stores on that disk
  std::mutex mutex_;
  bool is_full_ = false;
};

}  // namespace ahead::server
