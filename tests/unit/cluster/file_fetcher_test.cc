#include "server/cluster/file_fetcher.h"

#include <gtest/gtest.h>

namespace ahead::server::cluster {
namespace {

using Spans = std::vector<std::pair<uint64_t, uint64_t>>;

Spans gaps(PackRange range, const Spans& places) {
  std::vector<PackedChunk> chunks;
  for (const auto& [from, end] : places)
    chunks.push_back({.place = {.offset = from, .size = uint32_t(end - from)}});
  Spans found;
  for (const PackRange gap : gaps_in(range, chunks)) found.emplace_back(gap.from, gap.end);
  return found;
}

TEST(GapsInAPack, OneBetweenTwoChunksCountsOnlyIfAChunkWouldFit) {
  EXPECT_EQ(gaps({0, 4000}, {{0, 1000}, {1255, 2000}, {2256, 4000}}), (Spans{{2000, 2256}}));
}

// A round takes a pack's length while the log may be writing it, and the next begins there.
TEST(GapsInAPack, OneAtEitherEndMayBePartOfAChunk) {
  EXPECT_EQ(gaps({4096, 8192}, {{4097, 8191}}), (Spans{{4096, 4097}, {8191, 8192}}));
  EXPECT_EQ(gaps({4096, 4100}, {}), (Spans{{4096, 4100}}));
}

}  // namespace
}  // namespace ahead::server::cluster
