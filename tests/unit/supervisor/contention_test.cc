#include "run/supervisor/batches/contention.h"

#include "state/mapped_job.h"

namespace ahead::run {
namespace {

constexpr Key kFact = 42;
constexpr Time kRoundTrip = 60 * kMillisecond;

class ContentionTest : public MappedJob {
 protected:
  void fail() { contention_.note_failure(kFact, now_, kRoundTrip); }
  Time time_until_guessed_again() {
    const Time start = now_;
    while (job().contended.has(kFact)) contention_.cool(now_ += 10 * kMillisecond);
    return now_ - start;
  }

  Contention contention_;
  Time now_ = kSecond;
};

TEST_F(ContentionTest, AFactThatFailsNowAndThenIsStillGuessed) {
  for (int day = 0; day < 3; day++) {
    fail();
    EXPECT_FALSE(job().contended.has(kFact));
    contention_.cool(now_ += 86'400 * kSecond);
  }
}

TEST_F(ContentionTest, SoIsOneThatFailsOftenButPassesInBetween) {
  for (int saves = 0; saves < 10; saves++) {
    fail(), fail();
    EXPECT_FALSE(job().contended.has(kFact));
    contention_.note_pass(kFact);
  }
}

TEST_F(ContentionTest, OneThatKeepsFailingIsAskedForEverLongerUpToALimit) {
  fail(), fail();
  Time last = 0;
  for (int failures = 0; failures < 4; failures++) {
    fail();
    const Time period = time_until_guessed_again();
    EXPECT_GT(period, last * 3 / 2);
    last = period;
  }
  for (int failures = 0; failures < 100; failures++) fail();
  EXPECT_LT(time_until_guessed_again(), 60 * kSecond);
}

}  // namespace
}  // namespace ahead::run
