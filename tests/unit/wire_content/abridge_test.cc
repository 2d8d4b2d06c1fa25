#include "wire/content/abridge.h"

#include <gtest/gtest.h>

#include "fs/blocks.h"
#include "wire/protocol/steps.h"

namespace ahead {
namespace {

class AbridgeTest : public testing::Test {
 protected:
  AbridgeTest() {
    const std::string data = "head" + known + std::string(5000, 'n');
    StepWriter steps;
    steps.add(Mutation{.verb = Verb::write, .offset = kBlockBytes - 4, .data = data});
    batch.steps = std::move(steps).finish();
    BlockHashes hashes;
    abridged = *abridge(batch, hashes, [&](const Hash& hash) { return hash == hash_chunk(known); });
  }

  const std::string known = std::string(kBlockBytes - 9, 'k') + std::string(9, '\0');
  const ChunkSource server = [&](const Hash&) {
    return std::string(without_trailing_zeros(known));
  };
  Batch batch{StreamId{1}, 7, 6};
  AbridgedBatch abridged;
};

TEST_F(AbridgeTest, RestoresTheSameBatch) {
  EXPECT_LT(encode(abridged).size(), 5200u);
  EXPECT_EQ(encode(unabridge(abridged, server)), encode(batch));
}

TEST_F(AbridgeTest, AHashAloneGetsNothing) {
  abridged.omissions[0].proof = abridged.omissions[0].chunk;
  const Batch forged = unabridge(abridged, server);
  EXPECT_EQ(forged.steps, "");
  EXPECT_EQ(forged.after, forged.id);
}

TEST_F(AbridgeTest, AMissingChunkOrABadPositionSkipsTheBatch) {
  EXPECT_EQ(unabridge(abridged, [](const Hash&) { return Error{ENOENT}; }).after, batch.id);
  abridged.omissions[0].position = UINT64_MAX;
  EXPECT_EQ(unabridge(abridged, server).after, batch.id);
}

}  // namespace
}  // namespace ahead
