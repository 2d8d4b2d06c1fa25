// What the sequencer does at the limits in docs/protocol.md.
#include <deque>

#include "rig.h"

namespace ahead::server {
namespace {

using LimitTest = Rig;

TEST_F(LimitTest, ABatchThatWouldRewriteTooMuchIsRefusedWhole) {
  const std::string label(60'000, 'x');
  std::vector<Step> steps;
  std::deque<std::string> names;
  while (names.size() * label.size() <= kMaxEntryBytes) {
    const Ino ino = ann.new_ino();
    steps.emplace_back(create(Ino::root, names.emplace_back(std::to_string(names.size())), ino));
    steps.emplace_back(Mutation{.verb = Verb::set_xattrs, .ino = ino, .data = label});
  }
  const Verdict verdict = run(ann, steps).verdict;
  ASSERT_EQ(verdict.conflicts.size(), 1);
  EXPECT_EQ(verdict.conflicts[0].error, E2BIG);
  EXPECT_TRUE(passes(bob, {name_is(Ino::root, "0", Ino{})}));
}

TEST_F(LimitTest, AResizeThatClaimsToAppendIsHeldToTheLargestSize) {
  const Ino ino = ann.new_ino();
  ASSERT_TRUE(passes(ann, {create(Ino::root, "file", ino)}));
  const Mutation resize{
      .verb = Verb::resize, .flags = Mutation::kAppend, .ino = ino, .offset = UINT64_MAX};
  const Verdict verdict = run(ann, {resize}).verdict;
  ASSERT_EQ(verdict.conflicts.size(), 1);
  EXPECT_EQ(verdict.conflicts[0].error, EFBIG);
}

TEST_F(LimitTest, AStreamIsRememberedForThirtyDaysOfSilence) {
  ASSERT_TRUE(passes(ann, {create(Ino::root, "file", ann.new_ino())}));
  sequencer->disconnect(*ann.caller);
  pass_time(kStreamLifetimeNanoseconds - kSecond);
  EXPECT_TRUE(store->latest().get(stream_key(ann.stream)));
  pass_time(2 * kSecond);
  EXPECT_FALSE(store->latest().get(stream_key(ann.stream)));
}

}  // namespace
}  // namespace ahead::server
