// Knowing or guessing a file's content must tell nothing about files that the user may not read.
#include <gmock/gmock.h>

#include "hostile/lab.h"
#include "wire/content/deduplicate.h"

namespace ahead::hostile {
namespace {

constexpr Ino kRoot = Ino::root;

Mutation change_mode(Ino ino, uint32_t mode) {
  return {.verb = Verb::set_attributes, .flags = Mutation::kSetMode, .ino = ino, .mode = mode};
}

struct Deduplication : testing::Test {
  // Writes the bytes to a file of Eve's without sending them, and returns the outcome.
  int claim(Ino origin, std::string_view bytes, std::vector<Ino> pins = {}) {
    const Batch batch = eve->next_batch({Mutation{.verb = Verb::write, .ino = mine, .data = bytes}});
    BlockHashes hashes;
    DeduplicatedBatch message =
        deduplicate(batch, hashes, [&](const Hash&) { return ChunkOrigin{origin}; }).value();
    message.pins = std::move(pins);
    eve->send(message);
    return eve->outcome();
  }

  const std::string secret = std::string(3000, '#') + "fuse_key = 731942";
  const std::string other = std::string(3000, '#') + "fuse_key = 000000";
  Lab lab;
  const std::unique_ptr<RawClient> alice = lab.session("alice", "1001:1001");
  const std::unique_ptr<RawClient> eve = lab.session("eve", "1003:1003");
  const Ino mine = eve->create(kRoot, "mine", S_IFREG | 0600);
};

TEST_F(Deduplication, ARightGuessAtAPrivateFileIsAnsweredAsAWrongOneIs) {
  const Ino closed = alice->create(kRoot, "closed", S_IFDIR | 0700);
  const Ino unlisted = alice->create(kRoot, "unlisted", S_IFDIR | 0711);
  const Ino readable = alice->create(kRoot, "readable", S_IFREG | 0644, other);
  for (const Ino origin : {alice->create(kRoot, "private", S_IFREG | 0600, secret),
                           alice->create(kRoot, "write-only", S_IFREG | 0622, secret),
                           alice->create(closed, "file", S_IFREG | 0644, secret),
                           alice->create(unlisted, "file", S_IFREG | 0644, secret),
                           alice->create(kRoot, "", S_IFREG | 0644, secret), readable, mine, kRoot,
                           Ino::none}) {
    EXPECT_EQ(claim(origin, secret, {origin}), kSkipped);
    EXPECT_EQ(claim(origin, secret), kSkipped);
  }
  EXPECT_EQ(claim(readable, other), 0);
  EXPECT_EQ(eve->look_up("mine").content, hash_chunk(other));
}

TEST_F(Deduplication, APinnedVersionServesOnlyWhileItsFileMayBeRead) {
  const Ino file = alice->create(kRoot, "file", S_IFREG | 0644, secret);
  EXPECT_EQ(claim(file, secret, {file}), 0);
  EXPECT_EQ(alice->run({Mutation{.verb = Verb::resize, .ino = file}}), 0);
  EXPECT_EQ(claim(file, secret), 0);
  EXPECT_EQ(alice->run({change_mode(file, 0600)}), 0);
  EXPECT_EQ(claim(file, secret), kSkipped);
}

}  // namespace
}  // namespace ahead::hostile
