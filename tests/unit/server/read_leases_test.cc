#include "server/rig.h"

namespace ahead::server {
namespace {

using namespace std::chrono_literals;
using Inos = std::vector<Ino>;

struct ReadLeaseTest : Rig {
  ReadLeaseTest() {
    run(bob, {create(Ino::root, "f", file, S_IFREG | 0666), create(Ino::root, "g", other)});
  }

  LeaseRenewal renew(const Inos& inos) {
    RenewLeases question;
    for (const Ino ino : inos) question.inodes.push_back({ino, row(ino)->inode.version});
    return *ask<Reply>(ann, Request{1, question}).renewal;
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

TEST_F(ReadLeaseTest, AWriteWaitsOnlyForThePromiseThatWasInForceWhenItCame) {
  EXPECT_TRUE(renew({file}).afresh);
  EXPECT_TRUE(write(other));
  EXPECT_FALSE(write(file));
  wait(9ms);
  const LeaseRenewal next = renew({});
  EXPECT_EQ(std::pair(next.afresh, next.broken), std::pair(false, Inos{file}));
  EXPECT_EQ(content(file), "");
  EXPECT_EQ(renew({file}).broken, Inos{file});
  wait(1ms);
  EXPECT_EQ(content(file), "x");
  EXPECT_TRUE(write(file));
}

TEST_F(ReadLeaseTest, AnAbsentClientHoldsUpNobodyAndHearsLater) {
  renew({file});
  wait(10ms);
  EXPECT_TRUE(write(file));
  EXPECT_EQ(renew({}).broken, Inos{file});
}

TEST_F(ReadLeaseTest, APromiseOutlastsItsConnectionAndItsSequencer) {
  renew({file});
  sequencer->disconnect(*ann.caller);
  EXPECT_FALSE(write(file));
  wait(10ms);
  take_over();
  sequencer->take_office(now);
  EXPECT_FALSE(write(file));
  wait(10ms);
  EXPECT_EQ(content(file), "xx");
  EXPECT_TRUE(renew({}).afresh);
}

TEST_F(ReadLeaseTest, NothingIsPromisedOfWhatIsOutOfReach) {
  const Ino closed = bob.new_ino(), secret = bob.new_ino();
  run(bob, {create(Ino::root, "closed", closed, S_IFDIR | 0700), create(closed, "f", secret)});
  EXPECT_EQ(renew({secret}).broken, Inos{secret});
}

}  // namespace
}  // namespace ahead::server
