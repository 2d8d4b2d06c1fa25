#include "client/link/handles.h"

#include <gtest/gtest.h>

namespace ahead::client {
namespace {

constexpr Ino kFolder{5}, kFile{100};

std::vector<SignedHandle> handles_for(Ino ino) { return {{ino, 0, 1}, {kFolder, 0, 1}}; }

TEST(PresentedHandles, EachInodeGetsOneMoreTry) {
  PresentedHandles presented;
  EXPECT_FALSE(presented.could_help(kFile, [](Ino) { return std::vector<SignedHandle>(); }));
  EXPECT_TRUE(presented.could_help(kFile, handles_for));
  EXPECT_EQ(presented.take().at(0).handles.size(), 2u);
  EXPECT_FALSE(presented.could_help(kFile, handles_for));
  EXPECT_TRUE(presented.take().empty());
}

TEST(PresentedHandles, MoreThanAServerRemembersEndWithTheFolderAndGetASecondTry) {
  PresentedHandles presented;
  for (int round = 0; round < 2; round++) {
    for (uint64_t i = 0; i < 3 * kMaxHandles; i++) {
      ASSERT_TRUE(presented.could_help(Ino{100 + i}, handles_for));
    }
    EXPECT_EQ(presented.take().back().handles.back().ino, kFolder);
  }
  EXPECT_FALSE(presented.could_help(kFile, handles_for));
}

}  // namespace
}  // namespace ahead::client
