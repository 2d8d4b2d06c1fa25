#include "server/store/marks.h"

#include <gtest/gtest.h>

#include <map>

#include "fs/content/chunk.h"

namespace ahead::server {
namespace {

TEST(Marks, AreExactWhenMostOfThemAreOnDisk) {
  Marks marks(testing::TempDir(), 700);
  std::map<decltype(Hash::bytes), bool> all;
  for (int i = 0; i < 10'000; i++) {
    const Hash hash = hash_chunk(std::to_string(i % 9000) + '.');
    all[hash.bytes] = i % 3 == 0;
    if (i % 3 == 0) marks.add(hash);
  }
  for (int pass = 0; pass < 2; pass++) {
    marks.rewind();
    for (const auto& [bytes, is_marked] : all) ASSERT_EQ(marks.has({bytes}), is_marked);
  }
  EXPECT_TRUE(marks.status());
}

TEST(Marks, KeepEverythingIfTheyCannotBeWritten) {
  Marks marks("/no/such/folder", 1);
  marks.add(hash_chunk("a"));
  marks.add(hash_chunk("b"));
  marks.rewind();
  EXPECT_FALSE(marks.status());
  EXPECT_TRUE(marks.has(hash_chunk("a")));
}

}  // namespace
}  // namespace ahead::server
