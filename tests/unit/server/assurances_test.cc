#include "server/rig.h"

namespace ahead::server {
namespace {

using namespace std::chrono_literals;
using Inos = std::vector<Ino>;

struct AssuranceTest : Rig {
  AssuranceTest() {
    run(bob, {create(Ino::root, "f", file, S_IFREG | 0666), create(Ino::root, "g", other)});
  }

  Assured assure(const Inos& inos) {
    Assure question;
    for (const Ino ino : inos) question.inodes.push_back({ino, row(ino)->inode.version});
    return *ask<Reply>(ann, Request{1, question}).assured;
  }
  void wait(Clock::duration time) {
    sequencer->set_clock(now += time);
    commit();
  }
  // Whether it was saved at once.
  bool write(Ino ino) {
    bob.heard.clear();
    send(bob, batch(bob, {append(ino, "x")}));
    commit();
    return !bob.heard.empty();
  }

  Ino file = bob.new_ino(), other = bob.new_ino();
  Clock::time_point now;
};

TEST_F(AssuranceTest, AWriteWaitsOnlyForThePromiseThatWasInForceWhenItCame) {
  EXPECT_TRUE(assure({file}).afresh);
  EXPECT_TRUE(write(other));
  EXPECT_FALSE(write(file));
  wait(9ms);
  const Assured next = assure({});
  EXPECT_EQ(std::pair(next.afresh, next.broken), std::pair(false, Inos{file}));
  EXPECT_EQ(content(file), "");
  EXPECT_EQ(assure({file}).broken, Inos{file});
  wait(1ms);
  EXPECT_EQ(content(file), "x");
  EXPECT_TRUE(write(file));
}

TEST_F(AssuranceTest, AnAbsentClientHoldsUpNobodyAndHearsLater) {
  assure({file});
  wait(10ms);
  EXPECT_TRUE(write(file));
  EXPECT_EQ(assure({}).broken, Inos{file});
}

TEST_F(AssuranceTest, APromiseOutlastsItsConnectionAndItsSequencer) {
  assure({file});
  sequencer->disconnect(*ann.caller);
  EXPECT_FALSE(write(file));
  wait(10ms);
  take_over();
  sequencer->take_office(now);
  EXPECT_FALSE(write(file));
  wait(10ms);
  EXPECT_EQ(content(file), "xx");
  EXPECT_TRUE(assure({}).afresh);
}

TEST_F(AssuranceTest, NothingIsPromisedOfWhatIsOutOfReach) {
  const Ino closed = bob.new_ino(), secret = bob.new_ino();
  run(bob, {create(Ino::root, "closed", closed, S_IFDIR | 0700), create(closed, "f", secret)});
  EXPECT_EQ(assure({secret}).broken, Inos{secret});
}

}  // namespace
}  // namespace ahead::server
