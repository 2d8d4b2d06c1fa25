#include "client/cache/cache.h"

#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>
#include <random>

#include "fs/blocks.h"
#include "fs/content/draft.h"

namespace ahead::client {
namespace {

namespace stdfs = std::filesystem;

class CacheTest : public testing::Test {
 protected:
  CacheTest() { restart(); }
  ~CacheTest() { stdfs::remove_all(folder); }

  void restart(const std::string& owner = "me") {
    cache = std::move(*Cache::open(folder, 4 * kMiB));
    cache->restore(owner);
  }

  std::string noise(size_t size) {
    std::string bytes(size, '\0');
    for (char& byte : bytes) byte = random() | 1;
    return bytes;
  }

  Hash store(std::string_view bytes) {
    const ChunkBytes chunk{hash_chunk(bytes), bytes};
    EXPECT_TRUE(cache->segments().store({&chunk, 1}));
    return chunk.hash;
  }

  std::string read(const Hash& hash) {
    cache->find_checked(hash);
    auto bytes = cache->read_chunk(hash);
    return bytes ? *bytes : "not cached";
  }

  void damage(const stdfs::path& path, uint64_t offset) {
    std::fstream(path).seekp(offset).put('\xfe').put('\0');
  }

  stdfs::path folder = stdfs::temp_directory_path() / ("cache-test-" + std::to_string(getpid()));
  std::mt19937 random;
  std::unique_ptr<Cache> cache;
};

TEST_F(CacheTest, ALentSegmentsChunksAreFoundOnceItIsBackAndCanBeMapped) {
  const std::string first = noise(5000), second = noise(kBlockBytes);
  const std::array<ChunkBytes, 2> chunks{
      {{hash_chunk(first), first}, {hash_chunk(second), second}}};
  Segments::Loan loan = cache->segments().lend(0);
  loan.append(chunks);
  EXPECT_EQ(read(store("meanwhile")), "meanwhile");
  EXPECT_TRUE(cache->segments().check(loan.number));
  EXPECT_EQ(read(chunks[0].hash), "not cached");
  ASSERT_TRUE(cache->segments().take_back(loan));
  ASSERT_TRUE(cache->save(false));
  restart();
  EXPECT_EQ(read(chunks[0].hash), first);
  EXPECT_EQ(read(chunks[1].hash), second);
  EXPECT_EQ(cache->view().find_chunk(chunks[1].hash)->offset % kPage, 0u);
}

TEST_F(CacheTest, ASegmentThatIsCutShortWhileLentIsDropped) {
  for (const bool is_cut_first : {false, true}) {
    const std::string old = noise(kBlockBytes), fresh = noise(kBlockBytes);
    Segments::Loan loan = cache->segments().lend(0);
    loan.append(std::array{ChunkBytes{hash_chunk(old), old}});
    ASSERT_TRUE(cache->segments().take_back(loan));
    loan = cache->segments().lend(loan.number);
    const stdfs::path file = folder / std::to_string(loan.number);
    if (is_cut_first) stdfs::resize_file(file, 0);
    loan.append(std::array{ChunkBytes{hash_chunk(fresh), fresh}});
    if (!is_cut_first) stdfs::resize_file(file, kBlockBytes + 1);
    EXPECT_FALSE(cache->segments().take_back(loan));
    EXPECT_FALSE(cache->view().find_chunk(hash_chunk(old)));
    EXPECT_FALSE(cache->view().find_chunk(hash_chunk(fresh)));
  }
}

TEST_F(CacheTest, OutlastsARestartOfTheSameOwnerOnly) {
  const Hash hash = store("kept");
  cache->index().put_inode({.ino = Ino{9}, .mode = S_IFREG, .links = 1, .content = hash});
  ASSERT_TRUE(cache->save(true));
  restart();
  Inode inode;
  EXPECT_TRUE(cache->view().find_inode(Ino{9}, inode));
  EXPECT_EQ(read(hash), "kept");
  EXPECT_EQ(read(store("more")), "more");
  restart("another");
  EXPECT_FALSE(cache->view().find_inode(Ino{9}, inode));
  EXPECT_TRUE(stdfs::is_empty(folder));
}

TEST_F(CacheTest, ChecksContentAfterAnUncleanStop) {
  const Hash spoiled = store("spoiled"), sound = store("sound");
  const ChunkPlace place = *cache->view().find_chunk(spoiled);
  ASSERT_TRUE(cache->save(false));
  damage(folder / std::to_string(place.segment), place.offset);
  restart();
  EXPECT_EQ(read(spoiled), "not cached");
  EXPECT_EQ(read(sound), "sound");
}

TEST_F(CacheTest, ReadersFindOldContentOnlyOnceItHasBeenChecked) {
  const Hash spoiled = store("spoiled"), sound = store("sound"), replaced = store("replaced");
  for (const Hash& hash : {spoiled, replaced}) {
    const ChunkPlace place = *cache->view().find_chunk(hash);
    damage(folder / std::to_string(place.segment), place.offset);
  }
  // A run that ends before its check leaves the chunks for the next.
  for (int run = 0; run < 2; run++) {
    ASSERT_TRUE(cache->save(false));
    restart();
    cache->index().compact();
    EXPECT_FALSE(cache->view().find_chunk(sound));
  }
  std::vector<std::function<void()>> calls;
  cache->check_in_background([&](auto call) { calls.push_back(call); }).join();
  store("replaced");
  for (const auto& call : calls) call();
  EXPECT_EQ(*cache->read_chunk(sound), "sound");
  EXPECT_EQ(*cache->read_chunk(replaced), "replaced");
  EXPECT_FALSE(cache->find_checked(spoiled));
}

TEST_F(CacheTest, DropsADamagedIndex) {
  const Hash hash = store("lost");
  ASSERT_TRUE(cache->save(true));
  damage(folder / "index", stdfs::file_size(folder / "index") - 20);
  restart();
  EXPECT_EQ(read(hash), "not cached");
}

TEST_F(CacheTest, CanBeDeletedWhileInUse) {
  const Hash hash = store("again");
  stdfs::remove_all(folder);
  EXPECT_FALSE(cache->segments().check(cache->view().find_chunk(hash)->segment));
  EXPECT_EQ(read(hash), "not cached");
  store("again");
  EXPECT_TRUE(cache->segments().check(cache->view().find_chunk(hash)->segment));
  EXPECT_EQ(stdfs::status(folder).permissions(), stdfs::perms::owner_all);
}

TEST_F(CacheTest, EvictsWhatIsNotInUse) {
  const std::string hot = noise(60'000);
  const Hash used = store(hot);
  std::vector<Hash> others;
  for (int i = 0; i < 300; i++) {
    others.push_back(store(noise(60'000)));
    ASSERT_EQ(read(used), hot);
  }
  uint64_t on_disk = 0;
  for (const auto& entry : stdfs::directory_iterator(folder)) on_disk += entry.file_size();
  EXPECT_LE(on_disk, 4 * kMiB);
  EXPECT_EQ(read(others[10]), "not cached");
  EXPECT_NE(read(others[290]), "not cached");
}

TEST_F(CacheTest, OnlyPaddedChunksStartOnAPage) {
  const ChunkPlace small = *cache->view().find_chunk(store("small"));
  const ChunkPlace first = *cache->view().find_chunk(store(noise(64 * kKiB)));
  const ChunkPlace second = *cache->view().find_chunk(store(noise(20'000)));
  EXPECT_NE(small.offset % kPage, 0u);
  EXPECT_EQ(first.offset % kPage, 0u);
  EXPECT_EQ(second.offset, first.offset + 64 * kKiB);
  EXPECT_EQ(stdfs::file_size(folder / "1") % kPage, 0u);
}

TEST_F(CacheTest, ReadsAcrossBlocksAndHoles) {
  const std::string bytes = noise(70'000) + std::string(200'000, '\0') + noise(10) + '\0';
  Draft draft;
  draft.write(0, bytes);
  const auto root =
      draft.finish({}, [&](const Hash&, Chunk chunk, const Hash&) { store(chunk.bytes); });
  const Inode file{.size = bytes.size(), .content = *root};
  for (const uint64_t offset : {0, 65'530, 69'999, 140'000, 270'005}) {
    std::string got(bytes.size() - offset, 'x');
    ASSERT_TRUE(cache->read(file, offset, got));
    EXPECT_EQ(got, bytes.substr(offset));
  }
}

}  // namespace
}  // namespace ahead::client
