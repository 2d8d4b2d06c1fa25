// Each read that the store makes of its disk fails in turn, or returns a flipped bit. The store
// must then answer rightly or call itself unsound, and must have lost nothing once the disk works.
#include <gmock/gmock.h>
#include <sys/syscall.h>

#include <filesystem>
#include <fstream>
#include <map>
#include <random>

#include "base/durable.h"
#include "server/store/database.h"
#include "server/store/marks.h"
#include "server/store/sweep.h"

namespace {

enum class Fault : uint8_t { error, flip };
Fault fault;
thread_local int reads_before_fault = -1;
// Is given what every read returns, on any thread: RocksDB opens tables on threads of its own.
std::function<void(std::span<char>)> spoil;

}  // namespace

// It takes the place of the C library's, in RocksDB too.
extern "C" ssize_t pread(int fd, void* to, size_t size, off_t at) {
  const bool strikes = reads_before_fault >= 0 && reads_before_fault-- == 0;
  if (strikes && fault == Fault::error) return errno = EIO, -1;
  const ssize_t got = ::syscall(SYS_pread64, fd, to, size, at);
  // In a block of a table, this is within the first key.
  if (strikes && got > 0) static_cast<char*>(to)[std::min<ssize_t>(got - 1, 4)] ^= 0x40;
  if (spoil && got > 0) spoil({static_cast<char*>(to), static_cast<size_t>(got)});
  return got;
}
extern "C" ssize_t pread64(int fd, void* to, size_t size, off_t at) {
  return pread(fd, to, size, at);
}
// Hundreds of stores are opened, and the power never fails.
extern "C" int fsync(int) { return 0; }
extern "C" int fdatasync(int) { return 0; }

namespace ahead::server {
namespace {

namespace stdfs = std::filesystem;

constexpr uint64_t kFiles = 48;

struct FailingReads : testing::TestWithParam<Fault> {
  // Files of one block, every other one written to twice more, in many small tables.
  FailingReads() {
    fault = GetParam();
    auto store = std::move(*Store::open(original));
    std::mt19937 random;
    for (uint64_t number = 2; number < 2 + kFiles; number++) {
      std::string bytes(400, '\0');
      for (char& byte : bytes) byte = random() | 1;
      EXPECT_TRUE(write(*store, Ino{number}, bytes));
      if (number % 2 == 1) continue;
      for (const char* flag : {"BBBB", "CCCC"}) {
        EXPECT_TRUE(write(*store, Ino{number}, flag + bytes.substr(4)));
      }
    }
    store.reset();
    const auto database = std::move(*Database::open(original, kMiB));
    rocksdb::CompactRangeOptions options;
    options.bottommost_level_compaction = rocksdb::BottommostLevelCompaction::kForce;
    for (auto* const family : {database->rows(), database->chunks()}) {
      const std::unordered_map<std::string, std::string> small = {
          {"target_file_size_base", "1"}, {"block_based_table_factory", "{block_size=512}"}};
      EXPECT_TRUE(database->db().SetOptions(family, small).ok());
      EXPECT_TRUE(database->db().CompactRange(options, family, nullptr, nullptr).ok());
      std::string tables;
      database->db().GetProperty(family, "rocksdb.num-files-at-level6", &tables);
      EXPECT_GT(std::stoi(tables), 3);
    }
  }
  ~FailingReads() override { std::ignore = remove_tree(folder); }

  Status write(Store& store, Ino ino, const std::string& bytes) {
    const InodeRow row{{.ino = ino, .size = bytes.size(), .content = hash_chunk(bytes)}};
    EntryWriter entry;
    if (const auto old = files.find(ino); old != files.end()) {
      entry.add({patch_key(row.inode.content),
                 *make_patch(bytes, hash_chunk(old->second), old->second, bytes.size())});
    } else {
      entry.add({chunk_key(row.inode.content), bytes});
    }
    entry.add({inode_key(ino), encode(row)});
    AHEAD_TRY(store.apply(store.applied() + 1, std::array{entry.finish()}));
    files[ino] = bytes;
    return {};
  }

  // Runs `use` on a fresh copy of the store for each read that it makes.
  void with_each_read_failing(const std::function<void(Store&)>& use) {
    const auto original_files = files;
    for (int read = 0, has_struck = true; has_struck && !HasFailure(); read++) {
      SCOPED_TRACE(testing::Message() << "read " << read);
      files = original_files;
      stdfs::remove_all(copy);
      stdfs::copy(original, copy);
      auto store = std::move(*Store::open(copy));
      reads_before_fault = read;
      use(*store);
      has_struck = std::exchange(reads_before_fault, -1) < 0;
      EXPECT_TRUE(has_struck || (read > 0 && store->latest().sound()));
      store.reset();
      store = std::move(*Store::open(copy));
      for (const auto& [ino, bytes] : files) {
        ASSERT_EQ(store->latest().read(chunk_key(hash_chunk(bytes))), bytes);
      }
    }
  }

  const std::string folder = mkdtemp((testing::TempDir() + "reads-XXXXXX").data());
  const std::string original = folder + "/original", copy = folder + "/copy";
  std::map<Ino, std::string> files;
  std::atomic<bool> stop = false;
};

TEST_P(FailingReads, AScanIsWholeOrUnsound) {
  with_each_read_failing([](Store& store) {
    uint64_t inodes = 0;
    store.latest().scan(prefix_of(Table::inodes), {}, [&](auto, auto) { return ++inodes; });
    EXPECT_TRUE(inodes == kFiles || !store.latest().sound()) << inodes;
  });
}

TEST_P(FailingReads, ChunksThatAreReadTogetherAreRightOrUnsound) {
  std::vector<std::string> keys;
  std::vector<std::optional<std::string>> expected;
  for (const auto& [ino, bytes] : files) {
    if (uint64_t(ino) % 4 != 1) continue;
    keys.push_back(chunk_key(hash_chunk(bytes)));
    expected.emplace_back(bytes);
  }
  with_each_read_failing([&](Store& store) {
    EXPECT_TRUE(store.latest().read_many(keys) == expected || !store.latest().sound());
  });
}

TEST_P(FailingReads, ASweepErasesNothingThatIsLive) {
  with_each_read_failing([&](Store& store) { std::ignore = sweep(store, stop); });
}

TEST_P(FailingReads, AWriteThatIsTakenBackDestroysNothing) {
  with_each_read_failing([&](Store& store) {
    std::ignore = write(store, Ino{2}, "BBBB" + files.at(Ino{2}).substr(4));
  });
}

TEST_P(FailingReads, ASweepsMarksHoldEverythingThatWasAdded) {
  std::map<decltype(Hash::bytes), bool> all;
  Marks marks(folder, 700);
  for (int i = 0; i < 2000; i++) {
    const Hash hash = hash_chunk(std::to_string(i) + '.');
    marks.add(hash);
    all[hash.bytes] = true;
  }
  EXPECT_EQ(marks.count(), all.size());
  reads_before_fault = 0;
  marks.rewind();
  for (const auto& [bytes, is_marked] : all) ASSERT_TRUE(marks.has({bytes}));
  EXPECT_FALSE(marks.status());
}

INSTANTIATE_TEST_SUITE_P(Store, FailingReads, testing::Values(Fault::error, Fault::flip));

// Debian's RocksDB aborts on a block that makes no sense, so it must never parse an unchecked one.
struct UncheckedBytes : testing::Test {
  UncheckedBytes() {
    const auto store = std::move(*Store::open(folder));
    EntryWriter entry;
    for (const std::string& bytes : chunks) entry.add({chunk_key(hash_chunk(bytes)), bytes});
    EXPECT_TRUE(store->apply(1, std::array{entry.finish()}));
  }
  ~UncheckedBytes() override {
    spoil = {};
    std::ignore = remove_tree(folder);
  }

  // Runs `use` once for each of `bits` in each of the last `bytes` of each read that it makes.
  static void with_each_flip(size_t bytes, uint8_t bits, const std::function<void()>& use) {
    for (size_t flip = 0, has_struck = 1; has_struck && !HasFailure(); flip++) {
      if (!(bits >> flip % 8 & 1)) continue;
      std::atomic<size_t> passed = 0;
      spoil = [&](std::span<char> got) {
        for (char& byte : got.last(std::min(bytes, got.size()))) {
          if (passed++ == flip / 8) byte = static_cast<char>(byte ^ 1 << flip % 8);
        }
      };
      use();
      has_struck = passed > flip / 8;
    }
  }

  void expect_whole_scan_or_damage(const Result<std::unique_ptr<Store>>& store) const {
    if (!store) return;
    std::vector<std::string> keys, expected;
    (*store)->latest().scan(prefix_of(Table::chunks), {}, [&](auto key, auto bytes) {
      EXPECT_TRUE(bytes.empty() || hash_chunk(bytes) == hash_of(key));
      return keys.emplace_back(key), true;
    });
    if (!(*store)->latest().sound()) return;
    expected.reserve(chunks.size());
    for (const std::string& bytes : chunks) expected.push_back(chunk_key(hash_chunk(bytes)));
    EXPECT_THAT(keys, testing::UnorderedElementsAreArray(expected));
  }

  const std::string folder = mkdtemp((testing::TempDir() + "reads-XXXXXX").data());
  const std::vector<std::string> chunks = {std::string(300, 'a'), std::string(300, 'b'), "small"};
};

TEST_F(UncheckedBytes, NoneAreParsedWhenATableIsOpened) {
  with_each_flip(200, 0x80, [&] { expect_whole_scan_or_damage(Store::open_to_read(folder)); });
}

TEST_F(UncheckedBytes, NoneAreParsedInLookingForADamagedBlob) {
  for (const auto& file : stdfs::directory_iterator(folder)) {
    if (file.path().extension() == ".blob") std::fstream(file.path()).seekp(200).put('?');
  }
  with_each_flip(9, 0x81, [&] {
    auto later = std::exchange(spoil, {});
    const auto store = Store::open(folder, 0);
    spoil = std::move(later);
    expect_whole_scan_or_damage(store);
  });
}

}  // namespace
}  // namespace ahead::server
