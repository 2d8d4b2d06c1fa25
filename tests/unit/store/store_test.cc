#include "server/store/store.h"

#include <gmock/gmock.h>

#include <filesystem>
#include <fstream>
#include <map>
#include <random>

#include "base/durable.h"
#include "server/store/database.h"
#include "server/store/entry.h"
#include "server/store/sweep.h"

namespace ahead::server {
namespace {

struct StoreTest : testing::Test {
  ~StoreTest() override {
    store.reset();
    std::ignore = remove_tree(folder);
  }

  // A file of one block, in place of whatever that inode held.
  Hash put_file(Ino ino) {
    std::string bytes(60'000, '\0');
    for (char& byte : bytes) byte = random() | 1;
    const InodeRow row{{.ino = ino, .size = bytes.size(), .content = hash_chunk(bytes)}};
    EntryWriter entry;
    entry.add({chunk_key(row.inode.content), bytes});
    entry.add({inode_key(ino), encode(row)});
    EXPECT_TRUE(store->apply(store->applied() + 1, std::array{entry.finish()}));
    return row.inode.content;
  }

  std::mt19937 random;
  std::string folder = mkdtemp((testing::TempDir() + "store-XXXXXX").data());
  std::unique_ptr<Store> store = std::move(*Store::open(folder + "/store"));
};

TEST_F(StoreTest, ACheckpointHoldsUnflushedEntries) {
  const Hash hash = put_file(Ino{2});
  ASSERT_TRUE(store->checkpoint(folder + "/copy"));
  put_file(Ino{3});
  store = std::move(*Store::open(folder + "/copy"));
  EXPECT_EQ(store->applied(), 1u);
  EXPECT_TRUE(store->latest().chunk(hash));
}

TEST_F(StoreTest, AnotherFormatIsAClearError) {
  store.reset();
  auto database = std::move(*Database::open(folder + "/store", kMiB));
  ASSERT_TRUE(database->db()
                  .Put({}, database->rows(), std::string_view(progress_key()), "\x63 and so on")
                  .ok());
  database.reset();
  const auto reopened = Store::open(folder + "/store");
  ASSERT_FALSE(reopened);
  EXPECT_THAT(reopened.error().message, testing::HasSubstr("has format 99"));
}

TEST_F(StoreTest, AFlippedBitIsNeverServed) {
  const Hash hash = put_file(Ino{2});
  store.reset();
  for (const auto& file : std::filesystem::directory_iterator(folder + "/store")) {
    if (file.path().extension() != ".blob") continue;
    std::fstream blob(file.path(), std::ios::in | std::ios::out | std::ios::binary);
    const char byte = blob.seekg(30'000).get();
    blob.seekp(30'000).put(byte ^ 4);
  }
  store = std::move(*Store::open(folder + "/store"));
  int alarms = 0;
  store->on_damage([&](Error) { alarms++; });
  EXPECT_FALSE(store->latest().read_many(std::array{chunk_key(hash)}).at(0));
  EXPECT_EQ(store->latest().chunk(hash).error().code, EIO);
  EXPECT_EQ(alarms, 1);
  EXPECT_FALSE(store->apply(2, std::array{EntryWriter().finish()}));
}

TEST_F(StoreTest, ASweepMendsADamagedChunkAndGoesOn) {
  std::map<std::string, std::string> chunks;
  for (uint64_t ino = 2; ino < 12; ino++) {
    const Hash hash = put_file(Ino{ino});
    chunks[chunk_key(hash)] = *store->latest().chunk(hash);
  }
  store.reset();
  for (const auto& file : std::filesystem::directory_iterator(folder + "/store")) {
    if (file.path().extension() != ".blob") continue;
    std::fstream blob(file.path(), std::ios::in | std::ios::out | std::ios::binary);
    for (const int at : {30'000, 90'000, 330'000, 590'000}) blob.seekp(at).put(0);
  }
  store = std::move(*Store::open(folder + "/store"));
  int mended = 0;
  store->mend_from([&](const Hash& hash) { return mended++, chunks.at(chunk_key(hash)); });
  std::atomic<bool> stop = false;
  ASSERT_TRUE(sweep(*store, stop));
  for (const auto& [key, bytes] : chunks) EXPECT_EQ(store->latest().read(key), bytes);
  EXPECT_EQ(mended, 4);
}

TEST_F(StoreTest, ASweepMendsAChunkThatIsMissing) {
  put_file(Ino{2});
  const Hash hash = put_file(Ino{3});
  const std::string bytes = *store->latest().chunk(hash);
  EntryWriter entry;
  entry.add({chunk_key(hash), std::nullopt});
  ASSERT_TRUE(store->apply(3, std::array{entry.finish()}));
  store->mend_from([&](const Hash&) { return bytes; });
  std::atomic<bool> stop = false;
  ASSERT_TRUE(sweep(*store, stop));
  EXPECT_EQ(store->latest().read(chunk_key(hash)), bytes);
}

TEST_F(StoreTest, OneThatHasLostItsFileCurrentIsNotBegunAnew) {
  const Hash hash = put_file(Ino{2});
  store.reset();
  ASSERT_TRUE(rename_path(folder + "/store/CURRENT", folder + "/CURRENT"));
  for (int start = 0; start < 3; start++) ASSERT_FALSE(Store::open(folder + "/store"));
  ASSERT_TRUE(rename_path(folder + "/CURRENT", folder + "/store/CURRENT"));
  store = std::move(*Store::open(folder + "/store"));
  EXPECT_TRUE(store->latest().chunk(hash));
}

TEST_F(StoreTest, WhatIsWrittenDuringASweepIsNotTakenForGarbage) {
  // A chunk that is missing makes the sweep call back in the middle.
  const Hash hash = put_file(Ino{2});
  const std::string bytes = *store->latest().chunk(hash);
  EntryWriter entry;
  entry.add({chunk_key(hash), std::nullopt});
  ASSERT_TRUE(store->apply(2, std::array{entry.finish()}));
  for (uint64_t ino = 20; ino < 24; ino++) put_file(Ino{ino});
  std::vector<std::string> blobs;
  store->mend_from([&](const Hash&) {
    for (uint64_t ino = 3; ino < 20; ino++) put_file(Ino{ino});
    EXPECT_TRUE(store->flush());
    blobs = *list_folder(folder + "/store");
    std::erase_if(blobs, [](const std::string& name) { return !name.ends_with(".blob"); });
    return std::optional(bytes);
  });
  std::atomic<bool> stop = false;
  ASSERT_TRUE(sweep(*store, stop));
  ASSERT_FALSE(blobs.empty());
  EXPECT_THAT(*list_folder(folder + "/store"), testing::IsSupersetOf(blobs));
}

TEST_F(StoreTest, SweepingGivesTheRoomBack) {
  Hash last;
  for (int i = 0; i < 100; i++) last = put_file(Ino{2});
  ASSERT_TRUE(store->flush());
  ASSERT_GT(store->chunk_bytes(), 6'000'000u);
  std::atomic<bool> stop = false;
  EXPECT_EQ(sweep(*store, stop)->dead_bytes, 99 * 60'000u);
  EXPECT_LT(store->chunk_bytes(), 100'000u);
  EXPECT_TRUE(store->latest().chunk(last));
}

}  // namespace
}  // namespace ahead::server
