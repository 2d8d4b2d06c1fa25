#include "server/sequencer/change_turns.h"

#include <gtest/gtest.h>

namespace ahead::server {
namespace {

constexpr uint32_t kAnn = 1001, kEve = 1003;
constexpr StreamId kFar{1}, kFarther{2}, kNear{3}, kNearer{4};
constexpr Ino kFile[] = {Ino{7}}, kOther[] = {Ino{8}};

Batch overtaken(StreamId stream, Time expiry) {
  return {.stream = stream, .expires = Expiry{{.time = expiry}}, .waits_for_turn = true};
}

TEST(ChangeTurns, AWriterWaitsOnlyForThoseWhoLinedUpBeforeIt) {
  ChangeTurns turns;
  turns.line_up(kAnn, overtaken(kFar, 100), kFile, 1);
  EXPECT_TRUE(turns.admit({kNear}, kOther, 2));
  EXPECT_FALSE(turns.admit({kNear}, kFile, 2));
  EXPECT_FALSE(turns.admit({kNearer}, kFile, 2));
  turns.line_up(kAnn, overtaken(kFarther, 100), kFile, 3);
  EXPECT_FALSE(turns.admit({kFarther}, kFile, 4));
  EXPECT_TRUE(turns.admit({kFar}, kFile, 4));
  turns.leave(kFar);
  for (const StreamId stream : {kNearer, kFarther, kNear})
    EXPECT_TRUE(turns.admit({stream}, kFile, 5));
}

TEST(ChangeTurns, ATurnEndsWithItsFirstExpiryHoweverOftenItIsAskedFor) {
  ChangeTurns turns;
  turns.line_up(kAnn, overtaken(kFar, 100), kFile, 1);
  turns.line_up(kAnn, overtaken(kFar, 200), kFile, 99);
  EXPECT_FALSE(turns.admit({kNear}, kFile, 100));
  turns.line_up(kAnn, overtaken(kFar, 300), kFile, 101);
  EXPECT_TRUE(turns.admit({kNear}, kFile, 102));
}

TEST(ChangeTurns, ABatchThatHasMissedAShortTurnGetsALongerOne) {
  ChangeTurns turns;
  const Batch slow = overtaken(kFar, INT64_MAX);
  turns.line_up(kAnn, slow, kFile, 0);
  EXPECT_FALSE(turns.admit({kNear}, kFile, 15 * kSecond));
  EXPECT_TRUE(turns.admit({kNear}, kFile, 16 * kSecond));
  turns.leave(kNear), turns.sweep(17 * kSecond);
  turns.line_up(kAnn, slow, kFile, 20 * kSecond);
  EXPECT_FALSE(turns.admit({kNear}, kFile, 60 * kSecond));
  EXPECT_TRUE(turns.admit({kNear}, kFile, 61 * kSecond));
}

TEST(ChangeTurns, OnlyTheBatchThatWaitedCountsFromItsFirstArrival) {
  ChangeTurns turns;
  turns.line_up(kAnn, overtaken(kFar, 100), kFile, 1);
  EXPECT_FALSE(turns.admit({kNear}, kFile, 2));
  EXPECT_EQ(turns.first_arrival({kFar}, 9), 1);
  EXPECT_EQ(turns.first_arrival({kNear}, 9), 2);
  EXPECT_EQ(turns.first_arrival({.stream = kNear, .id = 1}, 9), 9);
}

TEST(ChangeTurns, AUserWhoLinesUpWithoutEndIsRefusedAloneUntilHerTurnsAreOver) {
  ChangeTurns turns;
  std::vector<Ino> many;
  while (many.size() < ChangeTurns::kMostFiles / 64) many.push_back(Ino{100 + many.size()});
  for (uint64_t stream = 10; stream < 10 + 32; stream++)
    EXPECT_TRUE(turns.line_up(kEve, overtaken(StreamId{stream}, 100), many, 1));
  EXPECT_FALSE(turns.line_up(kEve, overtaken(kFar, 100), kFile, 1));
  EXPECT_TRUE(turns.line_up(kAnn, overtaken(kFarther, 100), many, 1));
  turns.sweep(101);
  EXPECT_TRUE(turns.line_up(kEve, overtaken(kFar, 200), many, 101));
}

}  // namespace
}  // namespace ahead::server
