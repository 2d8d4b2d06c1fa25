#include "run/supervisor/terminal/screen_queue.h"

#include <gtest/gtest.h>

#include "run/state/terminal_mark.h"

namespace ahead::run {
namespace {

constexpr uint64_t kSecret = 0x1234'5678'9abc'def0;

std::string mark(uint64_t value, uint64_t secret = kSecret) {
  const auto text = TerminalMark{secret, value}.text();
  return {text.begin(), text.end()};
}

std::string take_all(ScreenQueue& queue) {
  std::string all;
  for (std::string piece; !(piece = queue.take()).empty();) all += piece;
  return all;
}

TEST(ScreenQueue, FindsMarksWhereverAReadEnds) {
  const std::string zero(1, '\0'), foreign = mark(6, kSecret + 1);
  const std::string bytes = "a" + zero + mark(5) + "c" + foreign + mark(9) + "e";
  const std::string expected = "b\r\nc" + foreign + "e";
  for (size_t cut = 0; cut <= bytes.size(); cut++) {
    ScreenQueue queue(kSecret);
    queue.add_from_kernel(bytes.substr(0, cut));
    queue.add_from_kernel(bytes.substr(cut));
    EXPECT_EQ(take_all(queue), "a" + zero);
    queue.add_confirmed({5, 1}, "b\n");
    queue.add_confirmed({12, 0}, "");  // so the write at 9 was undone
    EXPECT_EQ(take_all(queue), expected);
    EXPECT_EQ(queue.all_bytes(), 0);
  }
}

TEST(ScreenQueue, PlacesOutputWhoseMarkIsLostOrLate) {
  ScreenQueue queue(kSecret);
  queue.add_from_kernel("a" + mark(3).substr(0, TerminalMark::kSize - 2) + mark(7) + "d");
  queue.add_confirmed({3, 0}, "b");
  queue.add_confirmed({7, 0}, "c");
  queue.add_confirmed({8, 0}, "e");
  queue.add_from_kernel(mark(8) + "f");
  EXPECT_EQ(take_all(queue), "abcdef");
}

TEST(ScreenQueue, LetsOnlyANoticePassHeldOutput) {
  ScreenQueue queue(kSecret);
  queue.add_from_kernel(mark(3) + "echo");
  queue.add_notice("waiting\n");
  EXPECT_EQ(take_all(queue), "waiting\r\n");
  queue.give_up_marks();
  EXPECT_EQ(take_all(queue), "echo");
}

TEST(ScreenQueue, EndsADrainOnceTheScreenHasTakenAllBeforeIt) {
  ScreenQueue queue(kSecret);
  queue.add_from_kernel(mark(3) + mark(TerminalMark::kDrain | 1));
  EXPECT_EQ(queue.take(), "");
  queue.add_confirmed({3, 0}, "line");
  EXPECT_EQ(queue.take(), "line");
  EXPECT_EQ(queue.progress().drained, 0);
  EXPECT_EQ(queue.take(), "");
  EXPECT_EQ(queue.progress().drained, 1);
}

}  // namespace
}  // namespace ahead::run
