#include "run/policy/cuts.h"

#include <gtest/gtest.h>

#include "run/policy/checkpoints.h"

namespace ahead::run {
namespace {

constexpr Time kRoundTrip = 60 * kMillisecond, kStart = 1000 * kSecond;

// How long a batch stays open beside a busy process whose next checkpoint costs so much.
Time open_for(CutTimer timer, Time cost, bool is_awaited) {
  const auto dearest = [&](Time least) { return cost > least ? cost : 0; };
  for (Time now = kStart;; now = timer.deadline(kRoundTrip, false)) {
    if (timer.is_due(now, kRoundTrip, {}) && !timer.spares(now, is_awaited, dearest))
      return now - kStart;
  }
}

TEST(Cuts, ACheapCheckpointDelaysNothing) {
  EXPECT_EQ(open_for(CutTimer({}), kMillisecond / 2, false), 20 * kMillisecond);
}

TEST(Cuts, ABatchStaysOpenInProportionToTheCheckpointThatItWouldCost) {
  const Time open = open_for(CutTimer({}), 30 * kMillisecond, false);
  EXPECT_GE(open, 300 * kMillisecond);
  EXPECT_LE(open, 350 * kMillisecond);
}

TEST(Cuts, OutputAndSavesLagOnlySoFar) {
  EXPECT_EQ(open_for(CutTimer({}), 60 * kSecond, true), 150 * kMillisecond);
  EXPECT_EQ(open_for(CutTimer({}), 60 * kSecond, false), 4 * kSecond);
}

TEST(Cuts, BatchesAreShortAfterAWrongGuess) {
  CutTimer timer({});
  timer.note_failure(kStart - kMillisecond);
  EXPECT_EQ(open_for(timer, 60 * kSecond, false), 150 * kMillisecond);
}

TEST(Cuts, WhoeverWaitsHasABatchClosedThatWasBeingSpared) {
  CutTimer timer({});
  timer.is_due(kStart, kRoundTrip, {});
  ASSERT_TRUE(timer.spares(kStart + kSecond, false, [](Time) { return kSecond; }));
  EXPECT_FALSE(timer.is_due(kStart + kSecond + 1, kRoundTrip, {}));
  EXPECT_TRUE(timer.is_due(kStart + kSecond + 1, kRoundTrip, {.is_urgent = true}));
}

TEST(NextCheckpoint, GoesByThePagesThatWereTouchedAndNotByAllThatThereAre) {
  NextCheckpoint next;
  next.update(1, 250'000, kGiB);
  EXPECT_GT(next.cost, 500 * kMillisecond);
  next.update(2, 250'100, kGiB);
  EXPECT_LT(next.cost, 50 * kMillisecond);
  next.update(2, 400'000, kGiB);
  EXPECT_GT(next.cost, 400 * kMillisecond);
}

TEST(NextCheckpoint, StartsAfreshWithTheCountOfAResumedCheckpoint) {
  NextCheckpoint next;
  next.update(1, 250'000, kGiB);
  next.update(2, 10, kGiB);
  EXPECT_LT(next.cost, 50 * kMillisecond);
}

}  // namespace
}  // namespace ahead::run
