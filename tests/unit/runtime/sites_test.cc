#include "run/runtime/arch/sites.h"

#include <gtest/gtest.h>

#include <cstring>

namespace ahead::run {
namespace {

using Code = std::vector<uint8_t>;

constexpr size_t kSite = 64;
constexpr uint8_t kNop = 0x90, kJump = 0xe9;

// A page with these instructions at kSite, and `room` zeros at its end for the stubs.
Code page_with(const Code& instructions, size_t room = 1024) {
  Code page(4096, kNop);
  std::ranges::copy(instructions, &page[kSite]);
  std::fill(page.end() - room, page.end(), 0);
  return page;
}

Code patched(Code page) { return patch_sites(page), page; }

size_t target_of_jump(const Code& page, size_t at) {
  int32_t distance;
  std::memcpy(&distance, &page[at + 1], sizeof distance);
  EXPECT_EQ(page[at], kJump);
  return at + 5 + distance;
}

const Code kClose{0xb8, SYS_close, 0, 0, 0, 0x0f, 0x05};  // mov $number,%eax; syscall
// xor %eax,%eax; syscall; cmp $-4096,%rax
const Code kRead{0x31, 0xc0, 0x0f, 0x05, 0x48, 0x3d, 0x00, 0xf0, 0xff, 0xff};

TEST(Sites, OnlyTheMoveIsReplacedSoThatAJumpToTheSyscallStillWorks) {
  ASSERT_TRUE(has_sites(page_with(kClose)));
  const Code page = patched(page_with(kClose));
  const size_t stub = target_of_jump(page, kSite);
  EXPECT_GE(stub, 4096 - 1024);
  EXPECT_TRUE(std::equal(kClose.begin(), kClose.begin() + 5, &page[stub]));
  EXPECT_TRUE(page[kSite + 5] == 0x0f && page[kSite + 6] == 0x05);
}

TEST(Sites, ACallThatNeedsASignalFrameIsLeftToTrap) {
  const Code page = page_with({0xb8, SYS_clone, 0, 0, 0, 0x0f, 0x05});
  EXPECT_FALSE(has_sites(page));
  EXPECT_EQ(patched(page), page);
}

TEST(Sites, InstructionsThatSomethingJumpsIntoAreLeftAlone) {
  Code page = page_with(kRead);
  EXPECT_GE(target_of_jump(patched(page), kSite + 2), 4096 - 1024);
  page[kSite - 2] = 0xeb, page[kSite - 1] = 4;  // a short jump to the cmp
  EXPECT_EQ(patched(page), page);
}

TEST(Sites, BytesThatSeemToJumpIntoTheMiddleOfAnInstructionAreNoJump) {
  Code page = page_with(kRead);
  page[kSite - 2] = 0xeb, page[kSite - 1] = 6;
  EXPECT_GE(target_of_jump(patched(page), kSite + 2), 4096 - 1024);
}

TEST(Sites, CodeWithNoRoomForAStubIsLeftAlone) {
  const Code page = page_with(kClose, 40);
  EXPECT_EQ(patched(page), page);
}

}  // namespace
}  // namespace ahead::run
