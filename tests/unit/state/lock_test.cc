#include "run/state/lock.h"

#include <unistd.h>

#include <csignal>

#include "mapped_job.h"

namespace ahead::run {
namespace {

class WakeupsTest : public MappedJob {
 protected:
  void SetUp() override {
    MappedJob::SetUp();
    sigemptyset(&child_signal_);
    sigaddset(&child_signal_, SIGCHLD);
    ::sigprocmask(SIG_BLOCK, &child_signal_, nullptr);
  }
  bool takes_child_signal() const {
    const timespec at_once{};
    return ::sigtimedwait(&child_signal_, nullptr, &at_once) == SIGCHLD;
  }

  const Wakeups for_us_{.parent = ::getpid()};
  sigset_t child_signal_;
};

TEST_F(WakeupsTest, WhatAStoppedSenderOwesIsSentForIt) {
  ASSERT_TRUE(job().wakeups_under_way.add(for_us_));
  await_wakeups();
  EXPECT_TRUE(takes_child_signal());
  EXPECT_TRUE(job().wakeups_under_way.is_empty());
}

TEST_F(WakeupsTest, ASenderThatWasWrittenOffDoesNotHideTheNext) {
  WakeupsUnderWay& under_way = job().wakeups_under_way;
  const auto stopped = under_way.add(for_us_);
  await_child_signal(::getpid());
  EXPECT_TRUE(takes_child_signal());

  ASSERT_EQ(under_way.add(for_us_)->slot, stopped->slot);
  under_way.remove(*stopped);
  await_child_signal(::getpid());
  EXPECT_TRUE(takes_child_signal());
}

TEST_F(WakeupsTest, AParentWaitsOnlyForItsOwnSignal) {
  job().wakeups_under_way.add(for_us_);
  await_child_signal(::getpid() + 1);
  EXPECT_FALSE(takes_child_signal());
}

TEST_F(WakeupsTest, WithNoSlotLeftTheyAreSentUnderTheLock) {
  while (job().wakeups_under_way.add({.supervisor = true})) {
  }
  job().wakeups = for_us_;
  unlock_job();
  EXPECT_TRUE(takes_child_signal());
}

}  // namespace
}  // namespace ahead::run
