#include "server/frontend/memory_budget.h"

#include <gtest/gtest.h>

namespace ahead::server {
namespace {

struct MemoryBudgetTest : testing::Test {
  MemoryBudget budget{100};
  int wakes = 0;
  MemoryBudget::Account first{budget, 1, [] {}}, second{budget, 1, [this] { wakes++; }};
};

TEST_F(MemoryBudgetTest, AUserWaitsForHisOwnAnswersAndNobodyElseDoes) {
  first.add_unanswered(90);
  EXPECT_FALSE(second.hold_partial(20));
  EXPECT_TRUE(MemoryBudget::Account(budget, 2, [] {}).hold_partial(100));
  EXPECT_EQ(wakes, 0);
  first.add_unanswered(-90);
  EXPECT_EQ(wakes, 1);
  EXPECT_TRUE(second.hold_partial(20));
}

TEST_F(MemoryBudgetTest, HalfReceivedMessagesFinishOneAtATime) {
  EXPECT_TRUE(first.hold_partial(50));
  EXPECT_TRUE(second.hold_partial(50));
  EXPECT_TRUE(first.hold_partial(60));
  EXPECT_FALSE(second.hold_partial(60));
  EXPECT_TRUE(first.hold_partial(200));
  first.hold_partial(0);
  EXPECT_EQ(wakes, 1);
  EXPECT_TRUE(second.hold_partial(200));
}

TEST_F(MemoryBudgetTest, AllAUsersConnectionsRestAfterOneHasTakenLong) {
  using namespace std::chrono_literals;
  const Clock::time_point start(1h);
  first.charge_time(start, start + 1ms);
  EXPECT_LE(second.rests_until(), start + 1ms);
  first.charge_time(start + 1ms, start + 51ms);
  EXPECT_GT(second.rests_until(), start + 90ms);
  EXPECT_LT(MemoryBudget::Account(budget, 2, [] {}).rests_until(), start);
}

TEST_F(MemoryBudgetTest, AClosedConnectionGivesBackWhatItHeld) {
  {
    MemoryBudget::Account closing(budget, 1, [] {});
    EXPECT_TRUE(closing.hold_partial(200));
    EXPECT_FALSE(second.hold_partial(10));
  }
  EXPECT_EQ(wakes, 1);
  EXPECT_FALSE(second.is_exhausted());
}

}  // namespace
}  // namespace ahead::server
