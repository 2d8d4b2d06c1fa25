#include "server/cluster/readers.h"

#include <gmock/gmock.h>

namespace ahead::server::cluster {
namespace {

using testing::ElementsAre;

TEST(Readers, GoOnOnlyOnceTheirEntryIsApplied) {
  Readers readers;
  std::vector<Position> told;
  readers.reached(3);
  for (const Position goal : {6, 3, 4}) {
    readers.await(goal, [&told, goal](bool current) { told.push_back(current ? goal : 0); });
  }
  EXPECT_THAT(told, ElementsAre(3));
  readers.reached(5);
  EXPECT_THAT(told, ElementsAre(3, 4));
  readers.reached(6);
  EXPECT_THAT(told, ElementsAre(3, 4, 6));
}

TEST(Readers, AreTurnedAwayByAServerThatIsFarBehind) {
  Readers readers;
  std::vector<bool> told;
  const auto note = [&](bool current) { told.push_back(current); };
  readers.turn_away(true);
  readers.enlist(note);
  readers.turn_away(false);
  readers.enlist(note);
  EXPECT_THAT(told, ElementsAre(false));
  EXPECT_EQ(readers.take_enlisted({}).size(), 1);
}

}  // namespace
}  // namespace ahead::server::cluster
