#include "fs/content/draft.h"

#include <gtest/gtest.h>

#include <deque>
#include <random>
#include <unordered_map>

#include "content/read_range.h"
#include "fs/blocks.h"

namespace ahead {
namespace {

struct DraftTest : testing::Test {
  Hash finish(const Draft& draft) { return *draft.finish(source, sink); }

  std::unordered_map<Hash, std::string> chunks;
  int reads = 0;
  ChunkSource source = [this](const Hash& hash) { return reads++, chunks.at(hash); };
  ChunkSink sink = [this](const Hash& hash, Chunk chunk, const Hash&) {
    chunks[hash] = chunk.bytes;
  };
};

TEST_F(DraftTest, AOneBlockFileIsItsChunk) {
  Draft draft;
  draft.write(0, "abc");
  draft.resize(100);
  EXPECT_EQ(to_hex(finish(draft)),
            "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad");
}

TEST_F(DraftTest, RandomChangesMatchAPlainString) {
  std::mt19937_64 random(1);
  const auto place = [&] {
    const uint64_t blocks = random() % 20 == 0 ? 255 + random() % 3 : random() % 4;
    return blocks * kBlockBytes + (random() % 2 ? random() % 3 : random() % kBlockBytes);
  };
  std::string model;
  Hash root;
  for (int round = 0; round < 150; round++) {
    Draft draft(root, model.size());
    std::deque<std::string> written;
    for (int left = random() % 5; left > 0; left--) {
      const uint64_t at = place(), length = random() % (2 * kBlockBytes);
      if (const int verb = random() % 4; verb == 0) {
        draft.resize(at);
        model.resize(at);
      } else if (verb == 1) {
        draft.zero(at, length);
        for (uint64_t i = at; i < std::min(at + length, model.size()); i++) model[i] = 0;
      } else {
        std::string& bytes = written.emplace_back(length, '\0');
        for (char& byte : bytes) byte = random() % 3;
        draft.write(at, bytes);
        model.resize(std::max(model.size(), at + length));
        model.replace(at, length, bytes);
      }
    }
    root = finish(draft);
    Draft at_once;
    at_once.write(0, model);
    ASSERT_EQ(root, *at_once.finish(source, [](auto&&...) {}));
    ASSERT_TRUE(*read_range(source, root, model.size(), 0, UINT64_MAX) == model);
    const uint64_t at = random() % (model.size() + 1);
    ASSERT_TRUE(*read_range(source, root, model.size(), at, 70000) == model.substr(at, 70000));
  }
}

TEST_F(DraftTest, HolesAreFreeAndReplacingReadsNothing) {
  Draft sparse;
  sparse.write(kMaxFileSize - 1, "x");
  const Hash root = finish(sparse);
  EXPECT_EQ(chunks.size(), 1u + height_for(kMaxFileSize));

  Draft replaced(root, kMaxFileSize);
  replaced.resize(0);
  replaced.write(0, "new");
  EXPECT_EQ(finish(replaced), hash_chunk("new"));
  EXPECT_EQ(reads, 0);
}

TEST(Draft, CopiesOfOneFileHaveTheirHolesCountedByOneReadingOfItsIndexes) {
  constexpr uint64_t kIndexes = 40, kSize = kIndexes * span_at(1);
  std::unordered_map<Hash, std::string> chunks;
  const ChunkSource source = [&](const Hash& hash) { return Result(chunks.at(hash)); };
  const ChunkSink sink = [&](const Hash& hash, Chunk chunk, const Hash&) {
    chunks[hash] = std::move(chunk.bytes);
  };
  Draft original;
  for (uint64_t index = 0; index < kIndexes; index++)
    original.write(index * span_at(1) + index, "x");
  const Hash root = *original.finish(source, sink);

  size_t reads = 0;
  BlockCounter counter([&](const Hash& hash) { return reads++, source(hash); });
  for (uint64_t kept = 0; kept < kIndexes; kept++) {
    Draft copy(root, kSize);
    copy.count_holes(0);
    copy.resize(kept * span_at(1));
    EXPECT_GE(copy.bytes_to_count(), kIndexes * kIndexChunkBytes);
    HoleCount count;
    ASSERT_TRUE(copy.finish(source, sink, counter, count));
    EXPECT_EQ(count.holes, kept * (kFanOut - 1));
  }
  EXPECT_EQ(reads, kIndexes + 1);
}

}  // namespace
}  // namespace ahead
