#include "server/sequencer/thread/scheduler.h"

#include <gtest/gtest.h>

#include "server/rig.h"

namespace ahead::server {
namespace {

using namespace std::chrono_literals;
using Queue = Scheduler::Queue;

struct SchedulerTest : Rig {
  static std::shared_ptr<Caller> connection_of(uint32_t uid) {
    return std::make_shared<Caller>(Caller{{.uid = uid}});
  }
  void add(const std::shared_ptr<Caller>& caller, ToServer message = Batch{}) {
    std::list<Work> arrived;
    arrived.push_back({caller, std::move(message)});
    scheduler.add(arrived, now);
  }
  // Handles the next message, if any may be, and returns its sender.
  std::shared_ptr<Caller> handle_next(Clock::duration took = {}, uint64_t logged = 0) {
    scheduler.advance(now, applied, applied);
    Queue* const queue = scheduler.take();
    if (!queue) return nullptr;
    const Work work = std::move(queue->work.front());
    queue->work.pop_front();
    const Clock::time_point began = std::exchange(now, now + took);
    scheduler.charge(*queue, began, now, logged, applied + 1);
    if (work.job) scheduler.release_job(*queue);
    scheduler.give_back(*queue);
    handled = *work.message;
    return work.caller;
  }
  void begin_job_for_next(uint64_t bytes) {
    Queue& queue = *scheduler.take();
    Drafts drafts;
    drafts[Ino::root].write(0, std::string_view(zeros).substr(0, bytes));
    queue.work.front().job = std::make_shared<ContentJob>(drafts, pending, store->latest());
    scheduler.wait_for_own_job(queue);
  }

  const std::string zeros = std::string(kMiB, 0);
  const std::shared_ptr<Caller> alice = connection_of(1), eve = connection_of(2);
  Clock::time_point now = Clock::time_point(1h);
  Position applied = 0;
  ToServer handled;
  PendingChunks pending;
  std::vector<Queue*> running;
  Scheduler scheduler{[this](Queue& queue, ContentJob&, bool) { running.push_back(&queue); }};
};

TEST_F(SchedulerTest, AThousandConnectionsGetNoLargerShareThanOne) {
  for (int i = 0; i < 1000; i++) add(connection_of(2));
  add(alice), add(alice);
  for (const uint32_t uid : {2, 1, 2, 1, 2}) EXPECT_EQ(handle_next()->user.uid, uid);
}

TEST_F(SchedulerTest, AUserRestsAfterALongMessageOnlyWhileOthersAreActive) {
  add(eve), add(eve), add(connection_of(2));
  for (int i = 0; i < 2; i++) EXPECT_TRUE(handle_next(50ms));
  add(alice);
  EXPECT_EQ(handle_next(), alice);
  EXPECT_EQ(handle_next(), nullptr);
  EXPECT_EQ(scheduler.next_due(), now + 50ms);
  now += 50ms;
  EXPECT_EQ(handle_next(), eve);
}

TEST_F(SchedulerTest, AUserWithMuchInTheLogWaitsForTheStore) {
  add(eve), add(connection_of(2)), add(alice), add(alice);
  EXPECT_EQ(handle_next({}, kUserLogBytes + 1), eve);
  EXPECT_EQ(handle_next(), alice);
  EXPECT_EQ(handle_next(), alice);
  EXPECT_EQ(handle_next(), nullptr);
  applied++;
  EXPECT_TRUE(handle_next());
}

TEST_F(SchedulerTest, OtherStreamsPassOneThatWaitsForItsJobButItsOwnEndDoesNot) {
  const StreamId slow{1}, other{2};
  add(alice, Batch{slow, 1}), add(alice, Batch{slow, 2}), add(alice, Batch{other, 7});
  begin_job_for_next(kMiB);
  add(alice, Batch{slow, 3}), add(alice, EndStream{slow});
  ASSERT_TRUE(handle_next());
  EXPECT_EQ(std::get<Batch>(handled).id, 7);
  EXPECT_EQ(handle_next(), nullptr);

  scheduler.job_done(*running.at(0));
  for (const uint64_t id : {1, 2, 3}) {
    ASSERT_TRUE(handle_next());
    EXPECT_EQ(std::get<Batch>(handled).id, id);
  }
  ASSERT_TRUE(handle_next());
  EXPECT_TRUE(std::holds_alternative<EndStream>(handled));
}

TEST_F(SchedulerTest, AUsersLargeJobsHoldUpNeitherOthersNorHisSmallOnes) {
  for (int i = 0; i < 10; i++) add(connection_of(2)), begin_job_for_next(kMiB);
  EXPECT_EQ(running.size(), kLargeContentJobsPerUser);
  add(alice), begin_job_for_next(kMiB);
  add(eve), begin_job_for_next(100);
  EXPECT_EQ(running.size(), kLargeContentJobsPerUser + 2);

  scheduler.job_done(*running[0]);
  ASSERT_TRUE(handle_next());
  EXPECT_EQ(running.size(), kLargeContentJobsPerUser + 3);
}

}  // namespace
}  // namespace ahead::server
