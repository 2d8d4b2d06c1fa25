#include "run/state/dependents.h"

#include <gtest/gtest.h>

#include <set>

namespace ahead::run {
namespace {

using Rewinds = std::map<ProcessId, Position>;

constexpr ProcessId kA{1}, kB{2}, kC{3};
constexpr Key kFile = 100, kPipe = 101;

class DependentsTest : public testing::Test, protected Dependents {
 protected:
  DependentsTest() {
    for (const ProcessId process : {kA, kB}) {
      for (const Position at : {10, 20, 30}) add_checkpoint(process, at);
    }
  }
};

TEST_F(DependentsTest, GoesBackNoFurtherThanNeeded) {
  add_effect(kA, 15, kFile);
  add_dependency(kB, 35, kFile);
  fail(kA, 25);
  EXPECT_EQ(rewinds(), (Rewinds{{kA, 20}}));
  EXPECT_FALSE(stranded());
}

TEST_F(DependentsTest, AnEffectBeforeTheWrongGuessIsUndoneWithItsCheckpoint) {
  add_effect(kA, 21, kFile);
  add_dependency(kB, 35, kFile);
  fail(kA, 25);
  EXPECT_EQ(rewinds(), (Rewinds{{kA, 20}, {kB, 30}}));
}

TEST_F(DependentsTest, SparesThoseWhoLookedEarlierOrElsewhere) {
  add_dependency(kB, 24, kFile);
  add_effect(kA, 26, kFile);
  add_effect(kB, 27, kFile);
  add_dependency(kB, 28, kPipe);
  fail(kA, 25);
  EXPECT_EQ(rewinds(), (Rewinds{{kA, 20}}));
}

TEST_F(DependentsTest, ChildrenAreUnbornAndTakeTheirReaders) {
  add_birth(kA, 26, kC);
  add_checkpoint(kC, 27);
  add_effect(kC, 28, kPipe);
  add_dependency(kB, 29, kPipe);
  fail(kA, 25);
  EXPECT_EQ(rewinds(), (Rewinds{{kA, 20}, {kB, 20}, {kC, kUnborn}}));
  EXPECT_FALSE(stranded());
}

TEST_F(DependentsTest, CanComeRoundToAnEarlierCheckpoint) {
  add_effect(kB, 22, kPipe);
  add_dependency(kA, 23, kPipe);
  add_checkpoint(kA, 24);
  add_effect(kA, 26, kFile);
  add_dependency(kB, 27, kFile);
  fail(kA, 25);
  EXPECT_EQ(rewinds(), (Rewinds{{kA, 20}, {kB, 20}}));
}

TEST_F(DependentsTest, ALaterFailureChangesNothing) {
  fail(kA, 15);
  fail(kA, 35);
  EXPECT_EQ(rewinds(), (Rewinds{{kA, 10}}));
}

TEST_F(DependentsTest, SaysWhenThereIsNoCheckpoint) {
  fail(kA, 5);
  EXPECT_TRUE(stranded());
}

TEST(Keys, AnAppendLeavesAccessAlone) {
  const Ino file{7};
  std::set<Key> changed;
  for_each_changed_fact({.verb = Verb::write, .ino = file},
                        {.touches = {{file, Touch::Role::subject}}, .touch_count = 1},
                        [&](Key key) { changed.insert(key); });
  EXPECT_EQ(changed, (std::set{key_of(file, Aspect::content), key_of(file, Aspect::attributes)}));
}

TEST(Keys, SimilarFactsDiffer) {
  std::set<Key> keys;
  size_t made = 0;
  for (uint64_t ino = 1; ino <= 200; ino++) {
    for (int i = 0; i < 200; i++, made += 2) {
      keys.insert(key_of(Ino{ino}, std::to_string(i)));
      keys.insert(key_of(Ino{ino}, "a_longer_name_" + std::to_string(i)));
    }
    for (const Aspect aspect : {Aspect::access, Aspect::content, Aspect::attributes}) {
      keys.insert(key_of(Ino{ino}, aspect)), made++;
    }
  }
  EXPECT_EQ(keys.size(), made);
}

}  // namespace
}  // namespace ahead::run
