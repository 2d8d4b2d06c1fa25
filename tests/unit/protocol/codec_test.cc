#include "wire/protocol/codec.h"

#include <gtest/gtest.h>

#include "wire/protocol/messages.h"

namespace ahead {
namespace {

using namespace std::string_literals;

TEST(Codec, TheBytesAreAsDocumented) {
  EXPECT_EQ(encode(300), "\xac\x02");
  EXPECT_EQ(encode("ab"s), "\2ab");
  EXPECT_EQ(encode(std::vector{1, 2}), "\2\1\2");
  EXPECT_EQ(encode(std::optional<int>()), "\0"s);
  EXPECT_EQ(encode(Hash{}), "\0"s);
  EXPECT_EQ(encode(ToServer{Hello{7, SessionId{8}, 9}}), "\0\7\x08\x09"s);
}

TEST(Codec, ExtremesComeBack) {
  EXPECT_EQ(decode<uint64_t>(encode(UINT64_MAX)), UINT64_MAX);
  EXPECT_EQ(decode<int32_t>(encode(-1)), -1);
  Inode inode{.ino = Ino{UINT64_MAX}, .mode = 0100644, .mtime = INT64_MIN, .has_xattrs = true};
  inode.content.bytes[31] = 1;
  EXPECT_EQ(decode<Inode>(encode(inode)), inode);
}

TEST(Codec, OnlyAWholeMessageDecodes) {
  const Judgement judgement{.verdict = {.id = 500, .conflicts = {{1, EEXIST}}, .inodes = {{}}},
                            .facts = {.chunks = {{ChunkKind::whole, "bytes"}}}};
  const std::string bytes = encode(ToClient{judgement});
  EXPECT_EQ(encode(decode<ToClient>(bytes).value()), bytes);
  EXPECT_FALSE(decode<ToClient>(bytes + '\0'));
  for (size_t size = 0; size < bytes.size(); size++) {
    EXPECT_FALSE(decode<ToClient>(bytes.substr(0, size))) << size;
  }
}

TEST(Codec, LiesAreRefused) {
  EXPECT_FALSE(decode<uint8_t>(encode(256)));
  EXPECT_FALSE(decode<bool>(encode(2)));
  EXPECT_FALSE(decode<uint64_t>(std::string(11, '\x80') + '\0'));
  EXPECT_FALSE(decode<std::string>(encode(UINT64_MAX) + "short"));
  EXPECT_FALSE(decode<std::vector<FetchSpace>>(encode(UINT64_MAX)));
  EXPECT_FALSE(decode<ToServer>(encode(std::variant_size_v<ToServer>)));
  EXPECT_FALSE(decode<Identity>(encode(Identity{.group_count = kMaxGroups + 1})));
}

}  // namespace
}  // namespace ahead
