#include "client/link/session.h"

#include <gmock/gmock.h>

#include "client/link/timing.h"
#include "wire/protocol/steps.h"

namespace ahead::client {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using enum Verdict::Outcome;

constexpr StreamId kStream{5};

class SessionTest : public testing::Test {
 protected:
  SessionTest() { session.connected(); }

  void submit(uint64_t id, uint64_t after, size_t bytes = 0, StreamId stream = kStream) {
    StepWriter steps;
    steps.add(Mutation{
        .verb = Verb::write, .flags = Mutation::kHasAuthor, .data = std::string(bytes, 'x')});
    session.submit(
        {stream, id, after, std::move(steps).finish()},
        [this](const Batch& batch, Result<Judgement> judgement) {
          const char* names[] = {" passed", " failed", " skipped"};
          heard.push_back(std::to_string(batch.id) +
                          (judgement ? names[int(judgement->verdict.outcome)] : " error"));
        },
        {.find_origin = [this](const Hash&) {
          return server_has_all ? std::optional(ChunkOrigin{}) : std::nullopt;
        }});
  }
  void judge(uint64_t id, Verdict::Outcome outcome, StreamId stream = kStream) {
    session.receive(Judgement{{stream, id, outcome}});
  }
  std::vector<std::string> take_sent() { return std::exchange(sent, {}); }

  std::vector<std::string> sent, heard;
  TimeFloor floor;  // the last that was sent
  bool server_has_all = false;
  Session session{[this](std::string bytes, Lane lane) {
    const ToServer message = *decode<ToServer>(bytes);
    std::string text = std::holds_alternative<EndStream>(message) ? "end" : "request";
    if (const auto* batch = std::get_if<Batch>(&message)) {
      text = std::to_string(batch->id) + " after " + std::to_string(batch->after);
      if (batch->crossing && batch->crossing->floor)
        text += " above " + std::to_string((floor = *batch->crossing->floor).last_given);
    }
    if (std::holds_alternative<DeduplicatedBatch>(message)) text = "deduplicated";
    sent.push_back(lane == Lane::bulk ? text + " bulk" : text);
  }};
};

TEST_F(SessionTest, ResendsWhatIsOpenWithWhatItHasHeard) {
  submit(1, 0), submit(2, 1), submit(3, 2);
  EXPECT_THAT(take_sent(), ElementsAre("1 after 0", "2 after 1", "3 after 2"));
  judge(1, passed);
  session.disconnected();
  submit(4, 3);
  session.connected();
  EXPECT_THAT(take_sent(), ElementsAre("2 after 0", "3 after 2", "4 after 3"));
  EXPECT_THAT(heard, ElementsAre("1 passed"));
}

TEST_F(SessionTest, SendsNothingBehindADateThatANewSequencerWillRefuse) {
  Batch dated{kStream, 1};
  dated.date = Date{.epoch = 7};
  session.submit(dated, [](const Batch&, const Result<Judgement>&) {});
  submit(2, 1), submit(3, 2);
  EXPECT_THAT(take_sent(), ElementsAre("1 after 0", "2 after 1", "3 after 2"));
  session.connected();
  EXPECT_THAT(take_sent(), ElementsAre("1 after 0"));
  judge(1, passed);  // as it had been before the failover
  EXPECT_THAT(take_sent(), ElementsAre("2 after 0", "3 after 2"));
}

TEST_F(SessionTest, LearnsItsFloorFromARepeatedVerdict) {
  submit(1, 0);
  session.connected();
  Inode restamped{.ino = Ino{9}};
  restamped.ctime = 70;
  session.receive(Judgement{{kStream, 1, passed, {}, {restamped}}});
  take_sent();
  submit(2, 0);
  EXPECT_THAT(take_sent(), ElementsAre("2 after 0 above 70"));
}

TEST_F(SessionTest, LeavesOutOfThatFloorAProcessWhoseFileHasKeptItsTime) {
  StepWriter steps;
  const auto change = [&](uint32_t author, Time time, Ino ino, std::string_view name = {}) {
    steps.add(Mutation{.verb = name.empty() ? Verb::resize : Verb::link,
                       .flags = Mutation::kHasAuthor,
                       .time = time,
                       .ino = ino,
                       .name = name,
                       .author = author});
  };
  change(1, 10, Ino{7}), change(2, 11, Ino{8}), change(2, 12, Ino{8}),
      change(3, 13, Ino{9}, "name");
  session.submit({kStream, 1, 0, std::move(steps).finish()}, [](const Batch&, auto) {});
  session.connected();
  session.receive(Judgement{{kStream,
                             1,
                             passed,
                             {},
                             {{.ino = Ino{7}, .ctime = 70},
                              {.ino = Ino{8}, .ctime = 12},
                              {.ino = Ino{9}, .ctime = 13}}}});
  submit(2, 0);
  EXPECT_THAT(floor.authors, ElementsAre(1, 3));
}

TEST_F(SessionTest, NeverResendsWhatFollowsAFailure) {
  submit(1, 0), submit(2, 1);
  take_sent();
  judge(1, failed);
  submit(3, 2), submit(4, 0);
  judge(2, skipped);
  session.connected();
  EXPECT_THAT(take_sent(), ElementsAre("4 after 0", "4 after 0"));
  EXPECT_THAT(heard, ElementsAre("1 failed", "2 skipped", "3 skipped"));
}

TEST_F(SessionTest, SendsLittleAheadAfterFailingOnABusyServer) {
  submit(1, 0);
  session.receive(Judgement{.verdict = {kStream, 1, failed, {{0}}}, .busy = true});
  take_sent();
  submit(2, 0), submit(3, 2), submit(4, 3), submit(5, 4), submit(6, 5), submit(7, 6);
  EXPECT_THAT(take_sent(), ElementsAre("2 after 0", "3 after 2", "4 after 3"));
  session.receive(Judgement{.verdict = {kStream, 2, passed}, .busy = true});
  EXPECT_THAT(take_sent(), ElementsAre("5 after 4"));
  judge(3, passed);
  EXPECT_THAT(take_sent(), ElementsAre("6 after 5", "7 after 6"));
}

TEST_F(SessionTest, StreamsTakeTurnsAtTheWindowForLargeBatches) {
  constexpr StreamId kOther{6}, kSmall{7};
  constexpr size_t kHalf = kBulkWindowBytes / 2;
  submit(1, 0, kHalf), submit(2, 1, kHalf), submit(3, 2, kHalf), submit(4, 3, kHalf);
  submit(10, 0, kHalf, kOther), submit(20, 0, 10, kSmall);
  EXPECT_THAT(take_sent(), ElementsAre("1 after 0 bulk", "2 after 1 bulk", "20 after 0"));
  judge(1, passed);
  EXPECT_THAT(take_sent(), ElementsAre("10 after 0 bulk"));
  judge(10, passed, kOther);
  EXPECT_THAT(take_sent(), ElementsAre("3 after 2 bulk"));
}

TEST_F(SessionTest, HoldsAnUnchainedBatchUntilItIsFirst) {
  submit(1, 0), submit(2, 0);
  EXPECT_THAT(take_sent(), ElementsAre("1 after 0"));
  judge(1, passed);
  EXPECT_THAT(take_sent(), ElementsAre("2 after 0"));
}

TEST_F(SessionTest, OnlyOtherStreamsOvertakeALargeBatch) {
  submit(1, 0, kMiB), submit(2, 1), submit(9, 0, 0, StreamId{6});
  EXPECT_THAT(take_sent(), ElementsAre("1 after 0 bulk", "2 after 1 bulk", "9 after 0"));
  judge(1, passed), judge(2, passed), submit(3, 2);
  EXPECT_THAT(take_sent(), ElementsAre("3 after 0"));
}

TEST_F(SessionTest, SendsWholeWhatTheServerCouldNotRestore) {
  server_has_all = true;
  submit(1, 0), submit(2, 1, 5000), submit(3, 2, 5000);
  EXPECT_THAT(take_sent(), ElementsAre("1 after 0", "deduplicated", "deduplicated"));
  judge(1, passed), judge(2, skipped);
  EXPECT_THAT(take_sent(), ElementsAre("2 after 0", "3 after 2"));
  judge(3, skipped), judge(2, passed), judge(3, passed);
  EXPECT_THAT(heard, ElementsAre("1 passed", "2 passed", "3 passed"));
}

TEST_F(SessionTest, EndsAStreamAfterItsBatchesAndUntilThatIsKnownToHaveArrived) {
  submit(1, 0);
  session.end_stream(kStream);
  EXPECT_THAT(take_sent(), ElementsAre("1 after 0"));
  judge(1, passed);
  session.connected();
  EXPECT_THAT(take_sent(), ElementsAre("end", "end"));
  submit(9, 0, 0, StreamId{6}), judge(9, passed, StreamId{6});
  take_sent();
  session.connected();
  EXPECT_THAT(take_sent(), IsEmpty());
}

TEST_F(SessionTest, AStreamThatWasGivenUpStaysBroken) {
  int error = 0;
  submit(1, 0);
  session.ask({.question = FetchSpace{}}, [&](Reply reply) { error = reply.error; });
  session.disconnected();
  session.give_up({EIO, "no server"});
  take_sent();
  session.connected();
  submit(2, 0);
  EXPECT_THAT(take_sent(), IsEmpty());
  EXPECT_THAT(heard, ElementsAre("1 error", "2 error"));
  EXPECT_EQ(error, EIO);
  EXPECT_FALSE(session.waiting());
}

TEST(Timing, CorrectsOnlyACertainSkew) {
  Timing timing;
  timing.add_sample(8 * kSecond, 100 * kSecond, 93 * kSecond);
  EXPECT_EQ(timing.clock_offset(), 0);
  timing.add_sample(kSecond / 1000, 100 * kSecond, 100 * kSecond + kSecond / 10);
  EXPECT_EQ(timing.clock_offset(), kSecond / 10);
  timing.add_sample(kSecond / 10, 100 * kSecond, 100 * kSecond - kSecond / 5);
  EXPECT_EQ(timing.clock_offset(), -kSecond / 10);
}

TEST(Timing, TakesALargeSkewFromTheMiddleOfTheRoundTrip) {
  Timing timing;
  timing.add_sample(2 * kSecond, 100 * kSecond, 399 * kSecond);
  EXPECT_EQ(timing.clock_offset(), 300 * kSecond);
  timing.add_sample(8 * kSecond, 200 * kSecond, 499 * kSecond);
  EXPECT_EQ(timing.clock_offset(), 300 * kSecond);
  timing.add_sample(2 * kSecond, 600 * kSecond, 599 * kSecond);
  EXPECT_EQ(timing.clock_offset(), 0);
}

TEST(Timing, APingThatWasHeldUpDoesNotPutTheClockInTheServersFuture) {
  constexpr Time kSkew = 2 * kSecond, kOneWay = 30 * kMillisecond, kNow = 100 * kSecond;
  Timing timing;
  timing.add_sample(2 * kOneWay, kNow, kNow - kOneWay);
  ASSERT_TRUE(timing.note_past_reading(kNow, kNow + kSkew - kOneWay - 5 * kMillisecond));
  timing.add_sample(1800 * kMillisecond, kNow, kNow + kSkew - kOneWay);
  EXPECT_EQ(timing.clock_offset(), kSkew);
}

TEST(Timing, TakesAVerySlowPingForTheRoundTripOnlyIfTheNextIsSlowToo) {
  constexpr Time kUsual = 60 * kMillisecond, kSlow = 10 * kSecond;
  Timing timing;
  for (const Time round_trip : {kUsual, kSlow, kUsual, kSlow}) {
    timing.add_sample(round_trip, 0, 0);
    EXPECT_EQ(timing.round_trip(), kUsual);
  }
  for (int ping = 0; ping < 8; ping++) timing.add_sample(kSlow, 0, 0);
  EXPECT_GT(timing.round_trip(), kSlow * 99 / 100);
}

}  // namespace
}  // namespace ahead::client
