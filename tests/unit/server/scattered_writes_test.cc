// Small writes all over a large file, as a database makes them.
#include <random>

#include "fs/blocks.h"
#include "server/frontend/upkeep.h"
#include "server/rig.h"
#include "server/store/sweep.h"

namespace ahead::server {
namespace {

struct ScatteredWrites : Rig {
  ScatteredWrites() {
    run(ann, {create(Ino::root, "db", file)});
    write(0, noise(16 * kBlockBytes));
  }

  std::string noise(size_t size) {
    std::string bytes(size, '\0');
    for (char& byte : bytes) byte = random();
    return bytes;
  }
  void write(uint64_t offset, const std::string& bytes) {
    ASSERT_TRUE(
        passes(ann, {Mutation{.verb = Verb::write, .ino = file, .offset = offset, .data = bytes}}));
    model.resize(std::max(model.size(), offset + bytes.size()));
    model.replace(offset, bytes.size(), bytes);
  }
  void write_a_page() { write(random() % (model.size() / kPage) * kPage, noise(kPage)); }

  std::mt19937 random;
  const Ino file = ann.new_ino();
  std::string model;
  std::atomic<bool> stop = false;
};

TEST_F(ScatteredWrites, CostLittleMoreThanTheirBytes) {
  for (int i = 0; i < 1000; i++) write_a_page();
  ASSERT_TRUE(store->flush());
  EXPECT_LT(store->chunk_bytes(), model.size() + 1000 * 3 * kPage);
  ASSERT_TRUE(sweep(*store, stop));
  EXPECT_LT(store->chunk_bytes(), 2 * model.size());
  EXPECT_TRUE(content(file) == model);
}

TEST_F(ScatteredWrites, SurviveSweepsThoughWritesAreTakenBack) {
  std::jthread sweeper([&](std::stop_token done) {
    while (!done.stop_requested()) EXPECT_TRUE(sweep(*store, stop));
  });
  // Few values in few places, so that dead chunks keep coming back to life.
  for (int i = 0; i < 1000; i++) {
    write(random() % 4 * kPage, std::string(100, 'a' + random() % 3));
    ASSERT_TRUE(content(file) == model) << i;
  }
}

TEST_F(ScatteredWrites, ADamagedBaseIsMendedWithTheChunkThatNeedsIt) {
  const std::string base = model.substr(0, kBlockBytes);
  write(0, noise(kPage));
  EntryWriter damage;
  damage.add({chunk_key(hash_chunk(base)), std::string(kBlockBytes, 'x')});
  ASSERT_TRUE(store->apply(store->applied() + 1, std::array{damage.finish()}));
  // Another server has only what is live.
  store->mend_from([&](const Hash&) { return model.substr(0, kBlockBytes); });
  ASSERT_TRUE(sweep(*store, stop));
  EXPECT_TRUE(content(file) == model);
}

TEST_F(ScatteredWrites, APatchThatOutlivedItsBaseIsNotDamage) {
  const auto first_block = [&] { return model.substr(0, kBlockBytes); };
  const std::string original = first_block();
  // Chains are merged early, unless their chunks' hashes say otherwise.
  char next = 0;
  const auto start_that_may_lie_deepest = [&] {
    for (;;) {
      const std::string start(4, ++next);
      if (hash_chunk(start + original.substr(4)).bytes[0] % 8 == 0) return start;
    }
  };
  const std::string base_start = start_that_may_lie_deepest();
  write(0, base_start);
  const Hash base = hash_chunk(first_block());
  write(kPage, "leftover");
  const Hash leftover = hash_chunk(first_block());
  write(0, original);

  // Both are dead, and a sweep stops between them.
  ASSERT_TRUE(store->begin_sweep());
  ASSERT_TRUE(store->erase_chunks(std::array{base}));
  store->end_sweep();

  // The base comes back on top of as many patches as it may have.
  for (int depth = 1; depth < 15; depth++) write(0, start_that_may_lie_deepest());
  write(0, base_start);
  ASSERT_EQ(store->sound_chunk(base)->bases.size(), 15u);

  // As for a deduplicated batch, which may name any chunk.
  EXPECT_FALSE(store->latest().read(chunk_key(leftover)));
  EXPECT_TRUE(store->latest().sound());
  write(kPage, "leftover");
  EXPECT_TRUE(content(file) == model);
}

TEST_F(ScatteredWrites, AFileThatIsWrittenAtOnceIsKeptWhole) {
  const Ino small = ann.new_ino();
  ASSERT_TRUE(passes(ann, {create(Ino::root, "small", small), append(small, noise(10 * kPage))}));
  EXPECT_TRUE(store->sound_chunk(row(small)->inode.content)->bases.empty());
}

// Each write is saved by itself, and the store is flushed far more often than a server's would be.
struct SmallWrites : ScatteredWrites {
  static constexpr size_t kWrites = 10'000, kBytes = 100;

  void expect_little_on_disk(const std::function<uint64_t()>& next_offset) {
    ASSERT_TRUE(store->flush());
    const uint64_t stored = store->chunk_bytes(), logged = store->bytes_applied();
    for (size_t i = 1; i <= kWrites; i++) {
      write(next_offset(), noise(kBytes));
      if (i % 1000 == 0) {
        ASSERT_TRUE(store->flush());
      }
    }
    EXPECT_LT(store->chunk_bytes() - stored, 5 * kWrites * kBytes);
    EXPECT_LT(store->bytes_applied() - logged, 6 * kWrites * kBytes);
    EXPECT_TRUE(content(file) == model);
  }
};

TEST_F(SmallWrites, AppendsHoldUnderFiveTimesTheirSize) {
  expect_little_on_disk([&] { return model.size(); });
}

TEST_F(SmallWrites, OverwritesHoldUnderFiveTimesTheirSize) {
  expect_little_on_disk([&] { return random() % (model.size() - kBytes); });
}

TEST_F(SmallWrites, WritesIntoHolesHoldUnderFiveTimesTheirSize) {
  expect_little_on_disk([&] { return kMiB + random() % (15 * kMiB); });
}

// Early deletion must never take a patch that another file, or another place, still needs.
TEST_F(ScatteredWrites, FilesThatKeepBecomingAlikeLoseNothing) {
  struct File {
    Ino ino;
    std::string model;
  };
  std::vector<File> files;
  const std::string start = noise(2 * kKiB);
  for (const char* name : {"a", "b", "c"}) {
    const Ino ino = files.emplace_back(File{ann.new_ino(), start}).ino;
    ASSERT_TRUE(passes(ann, {create(Ino::root, name, ino), append(ino, start)}));
  }
  for (int round = 0; round < 3000; round++) {
    // Mostly one file goes ahead, and the others follow it there by the same or by other steps.
    std::deque<std::string> texts;
    for (int left = 1 + random() % 3; left > 0; left--) {
      File& one = files[random() % 4 % files.size()];
      const uint64_t offset = random() % 2 * kBlockBytes + random() % 2 * 64;
      const std::string text =
          random() % 3 ? std::to_string(round / 8) : files[0].model.substr(0, 8);
      one.model.resize(std::max(one.model.size(), offset + text.size()));
      one.model.replace(offset, text.size(), text);
      send(ann,
           batch(ann,
                 {Mutation{.verb = Verb::write, .ino = one.ino, .offset = offset, .data = text}}));
      if (random() % 2) sequencer->close_entry();
    }
    commit();
    if (round % 500 == 499) {
      ASSERT_TRUE(sweep(*store, stop));
    }
    for (const File& one : files) ASSERT_TRUE(content(one.ino) == one.model) << round;
  }
}

TEST_F(ScatteredWrites, AWriteThatAFailoverCutShortLeavesTheOldContent) {
  for (int round = 0; round < 100; round++) {
    for (int saved = random() % 12; saved > 0; saved--) write(0, noise(4));
    // The chunks of a large batch are logged ahead of its rows, which here never come.
    const std::string bytes = noise(4);
    send(ann, batch(ann, {Mutation{.verb = Verb::write, .ino = file, .data = bytes}}));
    sequencer->close_entry();
    EntryWriter chunks;
    for (const auto entry = Entry::parse(log.waiting.at(0)); const Row& row : entry->rows) {
      if (holds_content(table_of(row.key))) chunks.add(row);
    }
    ASSERT_TRUE(store->apply(store->applied() + 1, std::array{chunks.finish(true)}));
    take_over();
    ASSERT_TRUE(content(file) == model) << round;
  }
}

TEST(SweepSigns, ASweepBeginsLongBeforeGarbageCouldFillTheDisk) {
  const auto due = [](uint64_t written, uint64_t free, int64_t periods = 0) {
    return SweepSigns{periods, written, 100 * kGiB, free}.call_for_a_sweep();
  };
  EXPECT_TRUE(due(3 * kGiB, 10 * kGiB));
  EXPECT_FALSE(due(3 * kGiB, 1000 * kGiB));
  EXPECT_FALSE(due(kMiB, 0));
  EXPECT_TRUE(due(kMiB, 0, 1));
}

}  // namespace
}  // namespace ahead::server
