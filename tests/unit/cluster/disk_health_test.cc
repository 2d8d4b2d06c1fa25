#include "server/cluster/disk_health.h"

#include <gtest/gtest.h>

#include "server/store/read_watch.h"

namespace ahead::server::cluster {
namespace {

using namespace std::chrono_literals;

struct HangDetectorTest : testing::Test {
  // Calls `step` before each look, and returns how long it took to resign; a minute for never.
  std::chrono::milliseconds time_to_resign(
      const std::function<void(std::chrono::milliseconds)>& step) {
    auto now = 0ms;
    for (; now < 1min; now += 50ms) {
      step(now);
      if (detector.observe(view, signs, 50ms)) break;
    }
    return now;
  }
  static void probe_every(std::chrono::milliseconds period, Report& server,
                          std::chrono::milliseconds now) {
    server.disk_probes = now / period;
  }

  PeerView view{.self = {.id = 1}, .heard = {{.id = 2, .votes = true}}};
  Report& peer = view.heard[0];
  HangDetector::Signs signs;
  HangDetector detector{300ms};
};

TEST_F(HangDetectorTest, ADiskThatFinishesNothingHasHung) {
  EXPECT_LE(time_to_resign([&](auto now) { probe_every(150ms, peer, now); }), 3600ms);
}

TEST_F(HangDetectorTest, ItIsSoonerSaidWhileAReadIsStuck) {
  ReadWatch watch;
  const ReadWatch::Read stuck(watch);
  const auto time = time_to_resign([&](auto now) {
    probe_every(150ms, peer, now);
    const ReadWatch::Read from_the_cache(watch);
    signs.reads_wait_for_disk = watch.finds_one_stuck();
  });
  EXPECT_LE(time, 600ms);
}

TEST_F(HangDetectorTest, ASlowDiskHasNotHung) {
  EXPECT_EQ(time_to_resign([&](auto now) {
              probe_every(150ms, peer, now);
              probe_every(3s, view.self, now);
            }),
            1min);
}

TEST_F(HangDetectorTest, AnOverloadedDiskThatKeepsWritingBlobsHasNotHung) {
  EXPECT_EQ(time_to_resign([&](auto now) {
              probe_every(150ms, peer, now);
              signs.blobs_written = now / 1s;
            }),
            1min);
}

TEST_F(HangDetectorTest, NobodyResignsWhenEveryDiskIsAsBad) {
  EXPECT_EQ(time_to_resign([&](auto now) {
              probe_every(3s, peer, now);
              probe_every(5s, view.self, now);
            }),
            1min);
}

TEST_F(HangDetectorTest, ABlockedStoreHasHungOnceAnotherIsAhead) {
  signs.applier_time = 1s;
  EXPECT_EQ(time_to_resign([](auto) {}), 1min);
  peer.applied = 1;
  EXPECT_LE(time_to_resign([](auto) {}), 600ms);
}

TEST_F(HangDetectorTest, AStoreThatGetsLittleOfABusyProcessorHasFarLonger) {
  peer.applied = 1;
  const auto time = time_to_resign([&](auto now) { signs.applier_time = now / 400ms * 1ms; });
  EXPECT_GT(time, 4s);
  EXPECT_LT(time, 6s);
}

}  // namespace
}  // namespace ahead::server::cluster
