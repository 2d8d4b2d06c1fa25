#include "client/fuse/lookup/lookup_prediction.h"

#include <gtest/gtest.h>

namespace ahead::client::mount {
namespace {

constexpr Inode kAbsent, kFolder{.ino = Ino{10}, .mode = S_IFDIR},
    kFile{.ino = Ino{11}, .mode = S_IFREG}, kOtherFile{.ino = Ino{12}, .mode = S_IFREG};
constexpr Ino kAtTheRoot[] = {Ino::root};

bool goes_on(std::vector<CallPath> paths, const char* name, Inode found, Inode previous = {},
             bool met = false) {
  return call_goes_on(paths, {name, found, previous, met, kAtTheRoot});
}

TEST(LookupPrediction, OnlyAFolderWithANameAfterItIsPassedThrough) {
  EXPECT_TRUE(goes_on({{"/mnt/a//./b"}}, "a", kFolder));
  EXPECT_FALSE(goes_on({{"/mnt/a/b"}}, "a", kFile));
  EXPECT_FALSE(goes_on({{"/mnt/a/b"}}, "a", kAbsent));
  EXPECT_FALSE(goes_on({{"/mnt/a/b"}}, "b", kFolder));
  EXPECT_FALSE(goes_on({{"/mnt/a/."}}, "a", kFolder));
  EXPECT_FALSE(goes_on({{"a/a"}}, "a", kFolder));
  EXPECT_FALSE(goes_on({{"through/a/local/symlink"}}, "elsewhere", kFolder));
}

TEST(LookupPrediction, APathMayClimbOutOfTheMount) {
  EXPECT_TRUE(goes_on({{"a/../b"}}, "a", kFolder));
  EXPECT_FALSE(goes_on({{"a/../../b"}}, "a", kFolder));
}

TEST(LookupPrediction, TheKernelAnswersSomeCallsItself) {
  EXPECT_TRUE(goes_on({{"a", Goal::create}}, "a", kAbsent));
  EXPECT_FALSE(goes_on({{"a", Goal::create}}, "a", kFolder));
  EXPECT_FALSE(goes_on({{"a/", Goal::create}}, "a", kAbsent));
  EXPECT_FALSE(goes_on({{"a", Goal::remove_file}}, "a", kFolder));
  const std::vector<CallPath> rename = {{"a", Goal::rename_source}, {"b", Goal::rename_target}};
  EXPECT_TRUE(goes_on(rename, "b", kOtherFile, kFile));
  EXPECT_FALSE(goes_on(rename, "b", kFile, kFile));
  EXPECT_FALSE(goes_on(rename, "b", kFile, kFolder));
}

TEST(LookupPrediction, ASourceAndATargetMayShareAName) {
  const std::vector<CallPath> move = {{"a/x", Goal::rename_source},
                                      {"b/x", Goal::rename_new_target}};
  EXPECT_TRUE(goes_on(move, "x", kFile, kFolder, false));
  EXPECT_FALSE(goes_on(move, "x", kAbsent, kFolder, false));
  EXPECT_TRUE(goes_on(move, "x", kAbsent, kFile, true));
  EXPECT_FALSE(goes_on(move, "x", kOtherFile, kFile, true));
  EXPECT_TRUE(may_leave_guesses_open(move, false));
  EXPECT_FALSE(may_leave_guesses_open(move, true));
}

TEST(LookupPrediction, TheRestOfAPathEndsWhereItClimbs) {
  const CallPath path = {"a/b/./c//d/../e"};
  EXPECT_EQ(names_after({&path, 1}, "b"), "c/d");
}

}  // namespace
}  // namespace ahead::client::mount
