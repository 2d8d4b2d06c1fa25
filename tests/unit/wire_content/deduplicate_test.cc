#include "wire/content/deduplicate.h"

#include <gtest/gtest.h>

#include "fs/blocks.h"
#include "wire/protocol/steps.h"

namespace ahead {
namespace {

class DeduplicateTest : public testing::Test {
 protected:
  DeduplicateTest() {
    const std::string data = "head" + known + std::string(5000, 'n');
    StepWriter steps;
    steps.add(Mutation{.verb = Verb::write, .offset = kBlockBytes - 4, .data = data});
    batch.steps = std::move(steps).finish();
    BlockHashes hashes;
    deduplicated = *deduplicate(batch, hashes, [&](const Hash& hash) {
      return hash == hash_chunk(known) ? std::optional(ChunkOrigin{}) : std::nullopt;
    });
  }

  const std::string known = std::string(kBlockBytes - 9, 'k') + std::string(9, '\0');
  const std::function<std::optional<std::string>(const Omission&)> server = [&](const Omission&) {
    return std::string(without_trailing_zeros(known));
  };
  Batch batch{StreamId{1}, 7, 6};
  DeduplicatedBatch deduplicated;
};

TEST_F(DeduplicateTest, RestoresTheSameBatch) {
  EXPECT_LT(encode(deduplicated).size(), 5200u);
  EXPECT_EQ(encode(restore_duplicates(deduplicated, server)), encode(batch));
}

TEST_F(DeduplicateTest, AMissingChunkOrABadPositionSkipsTheBatch) {
  EXPECT_EQ(restore_duplicates(deduplicated, [](const Omission&) { return std::nullopt; }).after,
            batch.id);
  deduplicated.omissions[0].position = UINT64_MAX;
  EXPECT_EQ(restore_duplicates(deduplicated, server).after, batch.id);
}

}  // namespace
}  // namespace ahead
