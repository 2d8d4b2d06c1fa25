#include "client/fetch/link_gauge.h"

#include <gtest/gtest.h>

namespace ahead::client {
namespace {

using namespace std::chrono_literals;

constexpr auto kTrip = 60ms;

// A fetch that has a link of that many bytes in each round trip to itself.
void fetch(LinkGauge& gauge, uint64_t bytes, uint64_t link) {
  gauge.note(kTrip + Clock::duration(kTrip) * bytes / link, bytes, bytes);
}

TEST(LinkGauge, OneFetchShowsTheLinksWidth) {
  for (const uint64_t link : {256 * kKiB, 8 * kMiB}) {
    LinkGauge gauge;
    fetch(gauge, 0, link);
    fetch(gauge, kMiB, link);
    EXPECT_NEAR(gauge.bytes_per_round_trip(), link, kKiB);
  }
}

TEST(LinkGauge, AFirstFetchIsNotTakenForAnInstantOne) {
  LinkGauge gauge;
  fetch(gauge, kMiB, 256 * kKiB);
  fetch(gauge, 0, 256 * kKiB);
  EXPECT_LE(gauge.bytes_per_round_trip(), 256 * kKiB);
}

TEST(LinkGauge, OnlyLongTransfersShowThatTheLinkHasNarrowed) {
  LinkGauge gauge;
  fetch(gauge, 0, 8 * kMiB);
  fetch(gauge, kMiB, 8 * kMiB);
  for (int i = 0; i < 30; i++) fetch(gauge, 128 * kKiB, 8 * kMiB);
  EXPECT_NEAR(gauge.bytes_per_round_trip(), 8 * kMiB, kKiB);
  for (int i = 0; i < 30; i++) fetch(gauge, kMiB, 256 * kKiB);
  EXPECT_NEAR(gauge.bytes_per_round_trip(), 256 * kKiB, kKiB);
}

}  // namespace
}  // namespace ahead::client
