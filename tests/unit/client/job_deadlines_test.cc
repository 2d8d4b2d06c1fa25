#include "client/daemon/job_deadlines.h"

#include <gtest/gtest.h>

#include <thread>

namespace ahead::client {
namespace {

using namespace std::chrono_literals;

// The life of a job's batch, if the one before had this verdict, and only after twice its life.
Time life_after(Verdict late) {
  JobDeadlines deadlines;
  Batch batch{.stream = StreamId{1}, .id = 1, .expires = Expiry{}};
  deadlines.add(batch.stream, false);
  const auto send = [&] { return deadlines.expiry_for(batch, Date{}, 0, 0)->date.time; };
  std::this_thread::sleep_for(2 * std::chrono::nanoseconds(send()));
  late.stream = batch.stream;
  late.id = batch.id++;
  deadlines.note_verdict(late);
  return send();
}

// A job or a daemon that is killed cannot end before that life is over.
TEST(JobDeadlines, AVerdictThatIsHeardLateDoesNotCountAsASlowLink) {
  EXPECT_LT(life_after({.outcome = Verdict::Outcome::passed}), 7 * kSecond);
}

TEST(JobDeadlines, ABatchThatHasExpiredGetsTwiceItsWait) {
  EXPECT_GE(life_after({.outcome = Verdict::Outcome::failed,
                        .conflicts = {{.error = Conflict::kExpired}}}),
            10 * kSecond);
}

}  // namespace
}  // namespace ahead::client
