// simulate-stamps compares honest stamps with none. These are cases that it seldom or never makes.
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
  Time hold_by_stamp(Ino file, size_t times = 1, std::optional<Mutation> then = {}) {
    std::vector<Step> steps(times,
                            Guess{Aspect::content, file, {}, row(file)->inode.content_version});
    if (then) steps.emplace_back(*then);
    Batch asking = batch(ann, steps);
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

  Mutation move_away() const {
    return {.verb = Verb::rename,
            .folder = anns,
            .name = "open",
            .to_folder = Ino::root,
            .to_name = "moved"};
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

TEST_F(StampedHoldsTest, AFileThatTheSameBatchMovesStaysHeld) {
  ASSERT_GT(hold_by_stamp(open, 1, move_away()), 0);
  EXPECT_TRUE(must_wait(append(open, "more")));
}

TEST_F(StampedHoldsTest, NoWriteToThatFileIsBackdatedIntoItsHold) {
  ASSERT_GT(hold_by_stamp(open, 1, move_away()), 0);
  sequencer->set_clock(Clock::time_point(std::chrono::seconds(1)));
  sequencer->set_time_of_day(2 * kSecond);
  const auto write_as_of = [&](Time time) {
    Batch dated = batch(bob, {append(open, "more")});
    dated.date = Date{run(ann, {}).verdict.clock->epoch, time}, dated.dated_steps = 1;
    return ask<Judgement>(bob, dated).verdict.outcome;
  };
  EXPECT_EQ(write_as_of(50 * kMillisecond), Outcome::failed);
  EXPECT_EQ(write_as_of(150 * kMillisecond), Outcome::passed);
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
