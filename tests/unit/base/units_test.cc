#include "base/units.h"

#include <gtest/gtest.h>

namespace ahead {
namespace {

using namespace std::chrono_literals;

TEST(Units, Sizes) {
  EXPECT_EQ(*parse_size("32MiB"), 32 << 20);
  EXPECT_EQ(*parse_size("1.5KB"), 1500);
  EXPECT_EQ(*parse_size("7"), 7);
  EXPECT_EQ(*parse_size("32 mib"), 32 << 20);
  for (const char* wrong : {"", "MiB", "-1", "nan", "inf", "3 apples", "1,5GiB", "99999999999TB"}) {
    EXPECT_FALSE(parse_size(wrong)) << wrong;
  }
  EXPECT_EQ(format_size(1536), "1.5 KiB");
}

TEST(Units, Counts) {
  EXPECT_EQ(format_count(1, "batch"), "1 batch");
  EXPECT_EQ(format_count(2, "batch"), "2 batches");
  EXPECT_EQ(format_count(0, "file"), "0 files");
}

TEST(Units, Durations) {
  EXPECT_EQ(*parse_duration("60ms"), 60ms);
  EXPECT_EQ(*parse_duration("2.5s"), 2500ms);
  EXPECT_EQ(*parse_duration("0"), 0s);
  EXPECT_EQ(*parse_duration("60 ms"), 60ms);
  EXPECT_FALSE(parse_duration("1M"));
  EXPECT_FALSE(parse_duration("60"));
  EXPECT_EQ(format_duration(60ms), "60 ms");
}

}  // namespace
}  // namespace ahead
