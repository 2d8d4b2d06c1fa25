#include "server/sequencer/thread/admission_control.h"

#include <gmock/gmock.h>

namespace ahead::server {
namespace {

using testing::ElementsAre;

TEST(AdmissionControl, OnlyOtherStreamsSmallBatchesPassThoseThatWait) {
  constexpr StreamId kUpload{1}, kOther{2};
  AdmissionControl admission;
  std::vector<uint64_t> gone;
  const auto offer = [&](StreamId stream, uint64_t id, size_t bytes) {
    if (admission.lets_by({stream, id, 0, std::string(bytes, 'x')})) return gone.push_back(id);
    admission.enter(stream, id, bytes, [&gone, id] { gone.push_back(id); });
  };
  offer(kUpload, 1, kMaxUnansweredBytes), offer(kUpload, 2, kMiB), offer(kUpload, 3, 10);
  offer(kOther, 4, 10);
  admission.leave(kOther, 4);
  EXPECT_THAT(gone, ElementsAre(1, 4));
  admission.leave(kUpload, 1);
  offer(kUpload, 5, 10);
  EXPECT_THAT(gone, ElementsAre(1, 4, 2, 3, 5));
  for (const uint64_t id : {2, 3, 5}) admission.leave(kUpload, id);
  EXPECT_EQ(admission.bytes(), 0u);
}

}  // namespace
}  // namespace ahead::server
