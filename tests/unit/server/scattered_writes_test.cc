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
  write(0, "base");
  const Hash base = hash_chunk(first_block());
  write(kPage, "leftover");
  const Hash leftover = hash_chunk(first_block());
  write(0, original);

  // Both are dead, and a sweep stops between them.
  ASSERT_TRUE(store->begin_sweep());
  ASSERT_TRUE(store->erase_chunks(std::array{base}));
  store->end_sweep();

  // The base comes back on top of as many patches as it may have.
  for (char other = 'A'; other < 'A' + 14; other++) write(0, std::string(4, other));
  write(0, "base");
  ASSERT_EQ(store->sound_chunk(base)->bases.size(), 15u);

  // As for a deduplicated batch, which may name any chunk.
  EXPECT_FALSE(store->latest().read(chunk_key(leftover)));
  EXPECT_TRUE(store->latest().sound());
  write(kPage, "leftover");
  EXPECT_TRUE(content(file) == model);
}

TEST_F(ScatteredWrites, AFileOfOneBlockIsKeptWhole) {
  const Ino small = ann.new_ino();
  ASSERT_TRUE(passes(ann, {create(Ino::root, "small", small), append(small, noise(10 * kPage))}));
  ASSERT_TRUE(passes(ann, {append(small, noise(kPage))}));
  EXPECT_TRUE(store->sound_chunk(row(small)->inode.content)->bases.empty());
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
