#include "base/proc.h"

#include <gtest/gtest.h>
#include <unistd.h>

namespace ahead {
namespace {

TEST(Proc, AProgramsNameCannotPassForFields) {
  std::string text = "7 (a) T 1 (b\n) S";
  for (int field = 4; field <= 52; field++) text += " " + std::to_string(field);
  const auto stat = ProcStat::parse(text + "\n");
  ASSERT_TRUE(stat);
  EXPECT_EQ(stat->state, 'S');
  EXPECT_EQ(stat->session, 6);
  EXPECT_EQ(stat->faults, 10U + 12U);
  EXPECT_EQ(stat->threads, 20U);
  EXPECT_EQ(stat->started, 22U);
  EXPECT_EQ(stat->exit_code, 52);
  EXPECT_FALSE(ProcStat::parse(""));
}

TEST(Proc, ALabelMatchesOnlyItsOwnLine) {
  const ProcStatus status(
      "Name:\tPid:\t9\nState:\tD (disk sleep)\nPPid:\t3\nPid:\t4\nGroups:\t \nNStgid:\t4\t1\n"
      "VmPeak:\t    2048 kB\nSigIgn:\t0000000000300010\n");
  EXPECT_EQ(status.state(), 'D');
  EXPECT_EQ(status.number("Pid"), 4U);
  EXPECT_TRUE(status.numbers("Groups").empty());
  EXPECT_EQ(status.numbers("NStgid"), (std::vector<uint64_t>{4, 1}));
  EXPECT_EQ(status.numbers("VmPeak"), std::vector<uint64_t>{2048});
  EXPECT_EQ(status.signals("SigIgn"), 0x300010U);
  EXPECT_EQ(status.signals("SigCgt"), 0U);
}

TEST(Proc, ReadsThisProcess) {
  EXPECT_EQ(parent_of(getpid()), getppid());
  EXPECT_EQ(ProcStat::read(getpid()).value_or(ProcStat{}).session, getsid(0));
  EXPECT_FALSE(ProcStatus::read(-1));
}

}  // namespace
}  // namespace ahead
