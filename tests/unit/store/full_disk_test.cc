// The stores of one server share a disk, which is full for a while.
#include <gmock/gmock.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <thread>

#include "base/durable.h"
#include "server/store/database.h"

namespace {

std::atomic<bool> is_full = false;

}  // namespace

// It takes the place of the C library's, in RocksDB too.
extern "C" ssize_t write(int fd, const void* bytes, size_t size) {
  struct stat facts {};
  if (is_full && fd > STDERR_FILENO && ::fstat(fd, &facts) == 0 && S_ISREG(facts.st_mode))
    return errno = ENOSPC, -1;
  return ::syscall(SYS_write, fd, bytes, size);
}

namespace ahead::server {
namespace {

using namespace std::chrono_literals;

struct FullDisk : testing::Test {
  ~FullDisk() override {
    is_full = false;
    std::ignore = remove_tree(folder);
  }

  std::unique_ptr<Database> open(const std::string& name) {
    EXPECT_TRUE(make_folder(folder + "/" + name));
    return std::move(*Database::open(folder + "/" + name, kMiB));
  }
  static Status save(Database& database, const std::string& value) {
    rocksdb::WriteBatch batch;
    for (const char* key : {"a", "z"}) batch.Put(database.rows(), key, value);  // tables overlap
    AHEAD_TRY(database.write(batch));
    return database.flush();
  }

  const std::string folder = testing::TempDir() + "full-disk-" + std::to_string(::getpid());
};

TEST_F(FullDisk, AStoreFailsAndClosesAfterAnotherHas) {
  auto first = open("first"), second = open("second");
  is_full = true;
  EXPECT_FALSE(save(*first, "lost"));
  std::this_thread::sleep_for(2s);  // RocksDB would now be between two tries at resuming it
  first.reset();
  EXPECT_FALSE(save(*second, "lost"));
  second.reset();
  is_full = false;
  EXPECT_TRUE(save(*open("second"), "saved"));
}

TEST_F(FullDisk, AStoreGoesOnAfterAFailedCompaction) {
  const auto database = open("store");
  const auto compact = [&] { return database->db().CompactRange({}, nullptr, nullptr); };
  ASSERT_TRUE(save(*database, "one") && save(*database, "two"));
  is_full = true;
  EXPECT_TRUE(compact().IsNoSpace());
  is_full = false;
  EXPECT_TRUE(save(*database, "three"));
  EXPECT_TRUE(compact().ok());
  EXPECT_EQ(database->property(database->rows(), "rocksdb.num-files-at-level0"), 0);
}

}  // namespace
}  // namespace ahead::server
