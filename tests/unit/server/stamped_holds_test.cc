// simulate-stamps compares honest stamps with none. These are the cases that it cannot make.
#include "rig.h"

namespace ahead::server {
namespace {

struct StampedHoldsTest : Rig {
  StampedHoldsTest() {
    sequencer->raise_version(kNewestVersion);
    EXPECT_TRUE(passes(ann, {create(Ino::root, "ann's", anns, S_IFDIR | 0777),
                             create(anns, "open", open, S_IFREG | 0666)}));
    EXPECT_TRUE(passes(
        bob, {create(Ino::root, "bob's", bobs, S_IFDIR | 0700), create(bobs, "secret", secret)}));
    sequencer->set_time_of_day(kSecond);
  }

  // Ann vouches for this guess with the stamp of her own directory.
  Time hold_by_stamp(Ino file, size_t times = 1) {
    const Guess guess{Aspect::content, file, {}, row(file)->inode.content_version};
    Batch asking = batch(ann, std::vector<Step>(times, guess));
    asking.hold = 100 * kMillisecond;
    asking.stamps = {{{anns, row(anns)->inode.content_version, row(open)->inode.version}},
                     std::vector<uint16_t>(times, 1)};
    const uint64_t stamped = counters.guesses_stamped;
    const Time held = ask<Judgement>(ann, asking).verdict.held;
    EXPECT_EQ(counters.guesses_stamped, stamped + times);
    return held;
  }

  bool must_wait(const Mutation& change) {
    std::shared_ptr<ContentJob> job;
    Respond respond = [](const ToClient&) {};
    return sequencer->try_handle(bob.caller, batch(bob, {change}), respond, job).kind ==
           Sequencer::Progress::Kind::waiting;
  }

  const Ino anns = ann.new_ino(), open = ann.new_ino();
  const Ino bobs = bob.new_ino(), secret = bob.new_ino();
};

TEST_F(StampedHoldsTest, AFalseClaimHoldsNoFileThatIsOutOfReach) {
  ASSERT_GT(hold_by_stamp(secret), 0);
  ASSERT_GT(hold_by_stamp(open), 0);
  EXPECT_FALSE(must_wait(append(secret, "more")));
  EXPECT_TRUE(must_wait(append(open, "more")));
}

TEST_F(StampedHoldsTest, AUserWhoHoldsTooMuchGetsNoMoreUntilThatIsOver) {
  constexpr size_t kAtOnce = 100'000;
  size_t held = 0;
  while (held < 100 * kAtOnce && hold_by_stamp(open, kAtOnce) > 0) held += kAtOnce;
  EXPECT_EQ(held, 20 * kAtOnce);
  sequencer->set_clock(Clock::time_point(std::chrono::seconds(1)));
  EXPECT_GT(hold_by_stamp(open, kAtOnce), 0);
}

}  // namespace
}  // namespace ahead::server
