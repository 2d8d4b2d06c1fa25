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
  EXPECT_EQ(encode(ToServer{Hello{7, SessionId{8}, 9, 0}}), "\0\7\x08\x09"s);
  EXPECT_EQ(encode(ToServer{Hello{7, SessionId{8}, 9, 6}}), "\0\7\x08\x09\0\0\1\6"s);
}

TEST(Codec, ExtremesComeBack) {
  EXPECT_EQ(decode<uint64_t>(encode(UINT64_MAX)), UINT64_MAX);
  EXPECT_EQ(decode<int32_t>(encode(-1)), -1);
  Inode inode{.ino = Ino{UINT64_MAX}, .mode = 0100644, .mtime = INT64_MIN, .has_xattrs = true};
  inode.content.bytes[31] = 1;
  EXPECT_EQ(decode<Inode>(encode(inode)), inode);
}

TEST(Codec, AProgramThatSkipsAddedMembersGetsAModeThatIsSafeWithoutTheList) {
  const Inode listed{.mode = 0100664, .granted = Inode::kUnjudged, .lists = {.overstated = 064}};
  const std::string bytes = encode(listed);
  EXPECT_EQ(decode<Inode>(bytes), listed);
  Inode as_before;
  Decoder{bytes}(as_before);
  EXPECT_EQ(as_before, Inode{.mode = 0100600});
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

// One record, as three successive releases would declare it.
namespace first {
struct Item {
  std::string name;
  AHEAD_FIELDS(name)
};
struct List {
  std::vector<Item> items;
  uint32_t count = 0;
  AHEAD_FIELDS(items, count)
};
}  // namespace first

namespace second {
struct Item {
  std::string name;
  uint32_t colour = 0;
  AHEAD_FIELDS(name)
  AHEAD_ADDED_FIELDS(colour)
};
struct List {
  std::vector<Item> items;
  uint32_t count = 0;
  AHEAD_FIELDS(items, count)
};
}  // namespace second

namespace third {
struct Item {
  std::string name;
  uint32_t colour = 0;
  std::vector<second::Item> parts;
  AHEAD_FIELDS(name)
  AHEAD_ADDED_FIELDS(colour, parts)
};
struct List {
  std::vector<Item> items;
  uint32_t count = 0;
  std::optional<uint64_t> owner;
  AHEAD_FIELDS(items, count)
  AHEAD_ADDED_FIELDS(owner)
};
}  // namespace third

const third::List kNewest{{{"a", 1, {{"part", 9}}}, {"b"}, {"c", 3}}, 7, 0};

TEST(Codec, AddedMembersCostNothingUntilTheyAreUsed) {
  const std::string old = encode(first::List{{{"a"}, {"b"}}, 7});
  EXPECT_EQ(encode(third::List{{{"a"}, {"b"}}, 7}), old);
  const third::List read = decode<third::List>(old).value();
  EXPECT_EQ(read.items.at(1).name, "b");
  EXPECT_EQ(read.items.at(1).colour, 0u);
  EXPECT_FALSE(read.owner);
}

TEST(Codec, AddedMembersComeBackToTheirOwnStruct) {
  const third::List read = decode<third::List>(encode(kNewest)).value();
  EXPECT_EQ(read.owner, 0u);
  EXPECT_EQ(read.items.at(0).parts.at(0).colour, 9u);
  EXPECT_EQ(read.items.at(1).colour, 0u);
  EXPECT_EQ(read.items.at(2).colour, 3u);
}

TEST(Codec, AnOlderReleaseSkipsTheMembersThatItDoesNotKnow) {
  const std::string bytes = encode(kNewest);
  EXPECT_EQ(encode(decode<first::List>(bytes).value()),
            encode(first::List{{{"a"}, {"b"}, {"c"}}, 7}));
  EXPECT_EQ(encode(decode<second::List>(bytes).value()),
            encode(second::List{{{"a", 1}, {"b"}, {"c", 3}}, 7}));
}

TEST(Codec, MalformedTaggedFieldsAreRefused) {
  const std::string fixed = encode(first::Item{"a"}), colour = encode(TaggedField{0, 0, "\5"});
  EXPECT_EQ(decode<second::Item>(fixed + colour).value().colour, 5u);
  EXPECT_FALSE(decode<second::Item>(fixed + colour + colour));
  EXPECT_FALSE(decode<second::Item>(fixed + colour.substr(0, 3)));
  EXPECT_FALSE(decode<second::Item>(fixed + encode(TaggedField{0, 0, encode(UINT64_MAX)})));
}

}  // namespace
}  // namespace ahead
