#include <gtest/gtest.h>
#include <rocksdb/table.h>

#include "base/durable.h"
#include "server/store/database.h"

namespace ahead::server {
namespace {

// A server that is built with a newer RocksDB lends its files to one that is built with 7.8.
TEST(Database, WritesTablesThatTheOldestSupportedRocksDbReads) {
  const std::string folder = mkdtemp((testing::TempDir() + "store-XXXXXX").data());
  auto database = std::move(*Database::open(folder, kMiB));
  for (auto* const family : {database->rows(), database->chunks()}) {
    const auto options = database->db().GetOptions(family);
    EXPECT_EQ(options.table_factory->GetOptions<rocksdb::BlockBasedTableOptions>()->format_version,
              5);
  }
  database.reset();
  EXPECT_TRUE(remove_tree(folder));
}

}  // namespace
}  // namespace ahead::server
