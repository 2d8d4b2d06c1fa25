#include "server/volumes/sleep.h"

#include <gtest/gtest.h>

namespace ahead::server::volumes {
namespace {

using namespace std::chrono_literals;

constexpr VolumeId kOne{1};
constexpr FoundingId kFounding{7};

struct SleepTest : testing::Test {
  void add(uint32_t id, std::optional<SleepNote> note) {
    all.push_back({.id = VolumeId{id}});
    sleep.add(all.back(), std::move(note), now);
  }
  std::set<VolumeId> plan(FoundingId founding = kFounding) {
    return sleep.plan(all, founding, now, 1000);
  }

  const SleepNote note{kFounding, {.applied = 5}};
  Sleep sleep{{.after = 1h, .awake_volumes = 8}};
  std::vector<Sleep::Facts> all;
  Clock::time_point now = Clock::time_point(10h);
};

TEST_F(SleepTest, ANoteCountsOnlyOnceAMajorityHasNoMore) {
  add(1, note);
  EXPECT_TRUE(plan().empty());
  sleep.hear({}, false, now);
  EXPECT_FALSE(sleep.is_current(kOne));
  sleep.hear({{.asleep = {{kOne, 0, 5}}}}, true, now);
  EXPECT_TRUE(sleep.is_current(kOne));
  sleep.hear({{.asleep = {{kOne, 0, 6}}}}, true, now);
  EXPECT_FALSE(sleep.is_current(kOne));
  EXPECT_EQ(plan().size(), 1);
}

TEST_F(SleepTest, ANoteDoesNotCoverForAStoreThatFailsToOpen) {
  add(1, note);
  sleep.hear({}, true, now);
  sleep.ask_for(kOne, now);
  plan();
  EXPECT_TRUE(sleep.is_current(kOne));
  sleep.observe(kOne, {}, {}, now + 1min);
  EXPECT_FALSE(sleep.is_current(kOne));
}

TEST_F(SleepTest, AWakingThatChangesNothingDoesNotBringItsChoresForward) {
  constexpr VolumeId kDeleted{2}, kNew{3};
  add(1, SleepNote{.founding = kFounding, .status = {.content_bytes = 9}, .chores_at = 5000});
  add(2, note);
  add(3, std::nullopt);
  EXPECT_EQ(sleep.put_off_chores({.id = kOne, .applied = 7, .content_bytes = 9}, 1010), 5000);
  EXPECT_EQ(sleep.put_off_chores({.id = kOne, .content_bytes = 9}, 6000), 6000);
  EXPECT_EQ(sleep.put_off_chores({.id = kOne, .content_bytes = 10}, 1010), 1010);
  EXPECT_EQ(sleep.put_off_chores({.id = kDeleted}, 1010), 0);
  EXPECT_EQ(sleep.put_off_chores({.id = kNew}, 1010), 1010);
}

TEST_F(SleepTest, ANoteOfAnotherFoundingCountsForNothing) {
  add(1, note);
  sleep.hear({}, true, now);
  EXPECT_EQ(plan(FoundingId{8}).size(), 1);
  EXPECT_FALSE(sleep.is_current(kOne));
}

TEST_F(SleepTest, AnEmptyDiskOpensAFewAtATimeAndAnyThatIsAskedFor) {
  for (uint32_t id = 1; id <= 1000; id++) add(id, std::nullopt);
  EXPECT_EQ(plan().size(), 8);
  sleep.ask_for(VolumeId{900}, now);
  sleep.hear({{.awake = {{VolumeId{901}}}}}, true, now);
  EXPECT_EQ(plan().size(), 10);
}

TEST_F(SleepTest, TheSequencerWaitsForEveryPeerThatIsUp) {
  add(1, std::nullopt);
  plan();
  const Sleep::Signs idle{.applied = 5, .is_sequencer = true, .is_needed = false, .last_used = now};
  const cluster::Slumbers ready{.awake = {{kOne, 0, 5, true}}}, late{.awake = {{kOne, 0, 4, true}}};
  const auto done = [] { return true; };
  sleep.observe(kOne, idle, done, now += 59min);
  EXPECT_TRUE(sleep.hear({ready, ready}, true, now).empty());
  sleep.observe(kOne, idle, done, now += 1min);
  EXPECT_TRUE(sleep.hear({ready, late}, true, now).empty());
  EXPECT_TRUE(sleep.hear({ready, {}}, true, now).empty());
  const auto tired = sleep.hear({ready, ready}, true, now);
  ASSERT_EQ(tired.size(), 1);
  sleep.ask_for(kOne, now);
  sleep.answer({.put_to_bed = tired});
  EXPECT_FALSE(sleep.is_dozing(kOne));
}

TEST(VolumeNumbers, NoTwoVolumesShareAnInodeAndTheFirstKeepTheirs) {
  constexpr uint64_t kLastLease = kLaterVolumeBit - kLeaseInos;
  std::set<Ino> seen;
  for (uint32_t id = 0; id < kMaxVolumes; id++) {
    const VolumeId volume{id};
    for (const uint64_t number :
         {uint64_t{1}, kLeaseInos, kLastLease + lease_size_in(volume) - 1}) {
      const Ino ino = in_volume(volume, number);
      ASSERT_EQ(volume_of(ino), volume);
      ASSERT_EQ(volume_of(in_slot(SnapshotSlot::folder, ino)), volume);
      ASSERT_EQ(number_within_volume(ino), number);
      ASSERT_FALSE(in_snapshot(ino));
      ASSERT_TRUE(seen.insert(ino).second);
      ASSERT_TRUE(is_later(volume) || uint64_t(ino) == (uint64_t{id} << 54 | number));
    }
  }
}

}  // namespace
}  // namespace ahead::server::volumes
