// Knowing or guessing a file's content must tell nothing about files that the user may not read.
#include <gmock/gmock.h>

#include <thread>

#include "base/durable.h"
#include "base/fd.h"
#include "base/log.h"
#include "client/office/encryption.h"
#include "client/office/office_link.h"
#include "fs/blocks.h"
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
    const Batch batch =
        eve->next_batch({Mutation{.verb = Verb::write, .ino = mine, .data = bytes}});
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
  for (const Ino origin :
       {alice->create(kRoot, "private", S_IFREG | 0600, secret),
        alice->create(kRoot, "write-only", S_IFREG | 0622, secret),
        alice->create(closed, "file", S_IFREG | 0644, secret),
        alice->create(unlisted, "file", S_IFREG | 0644, secret),
        alice->create(kRoot, "", S_IFREG | 0644, secret), readable, mine, kRoot, Ino::none}) {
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

// Carol uses an office cache, which anybody on the office's network can ask for anything.
struct Office : testing::Test {
  Office() {
    const std::string config = lab.scratch() + "/office.toml", log = lab.scratch() + "/log";
    EXPECT_TRUE(replace_file(config, "listen = '127.0.0.1:0'\nfolder = 'office'\n"));
    pid = shell(concat("ahead office-cache --config ", config, " >", log, " 2>&1 & echo $!")).text;
    const std::string port = shell(concat("timeout 60 sh -c 'until grep -q listening ", log,
                                          "; do sleep 0.02; done'; grep -o '[0-9]*$' ", log))
                                 .text;
    address = concat("127.0.0.1:", std::stoi(port));
    alice->run({Mutation{
        .verb = Verb::set_attributes, .flags = Mutation::kSetGid, .ino = project, .gid = 500}});
  }
  ~Office() override { shell("kill " + pid); }

  // Carol starts only now, or the change stream would have brought her the files.
  void warm(const std::string& path) {
    if (!std::exchange(mounted, true)) {
      lab.mount("carol", "1004:1004:500", concat("--set \"office_cache = '", address, "'\""));
      shell(concat("timeout 60 sh -c 'until grep -q \"using the office\" ", lab.folder(),
                   "/carol/log; do sleep 0.02; done'"));
    }
    const Output output = lab.on_mount("carol", "ahead warm " + path);
    ASSERT_EQ(output.status, 0) << output.text;
  }

  OfficeKey key_of(RawClient& user, Ino folder) {
    return user.ask(FetchListing{folder}, true).office_keys.at(0);
  }

  // A client hands a blob in a moment after it has used it, and its blobs arrive in order.
  bool comes_to_yield(const OfficeKey& key, const Hash& hash) {
    for (const auto end = Clock::now() + 30s; Clock::now() < end;
         std::this_thread::sleep_for(20ms)) {
      if (yields(key, hash)) return true;
    }
    return false;
  }

  // Whether somebody with that key gets a file from the cache by knowing its hash.
  bool yields(const OfficeKey& key, const Hash& hash) {
    asio::io_context io;
    client::office::OfficeLink link(io, address);
    while (!link.connected()) io.run_one();
    std::optional<bool> found;
    const Hash secret = client::office::secret_of(key, hash);
    link.get({&secret, 1}, [&](auto answers) { found = answers.at(0).blob.has_value(); });
    while (!found) io.run_one();
    // Or the next to ask would wait for us to fetch it.
    if (!*found) link.put(secret, "");
    io.poll();
    return *found;
  }

  Lab lab;
  const std::unique_ptr<RawClient> alice = lab.session("alice", "1001:1001:500");
  const Ino project = alice->create(kRoot, "project", S_IFDIR | 02770);
  std::string pid, address;
  bool mounted = false;
};

TEST_F(Office, AHashOrAGuessGetsAnOutsiderNothing) {
  const auto eve = lab.session("eve", "1003:1003");
  const Ino drop = alice->create(kRoot, "drop", S_IFDIR | 0711);
  const Ino hidden = alice->create(drop, "k3j9", S_IFDIR | 0755);
  const Ino open = alice->create(kRoot, "open", S_IFDIR | 02777);
  alice->run({Mutation{
      .verb = Verb::set_attributes, .flags = Mutation::kSetGid, .ino = open, .gid = 500}});
  alice->create(project, "pin", S_IFREG | 0644, "pin=4821");
  alice->create(hidden, "pin", S_IFREG | 0644, "pin=1111");
  alice->create(open, "pin", S_IFREG | 0640, "pin=2222");
  alice->create(open, "public", S_IFREG | 0644, "public");
  for (const char* path : {"project", "drop/k3j9", "open"}) warm(path);
  EXPECT_TRUE(comes_to_yield(key_of(*alice, project), hash_chunk("pin=4821")));
  EXPECT_TRUE(comes_to_yield(key_of(*alice, hidden), hash_chunk("pin=1111")));
  EXPECT_TRUE(comes_to_yield(key_of(*eve, kRoot), hash_chunk("public")));

  for (const OfficeKey& key : {key_of(*eve, kRoot), key_of(*eve, open),
                               key_of(*eve, eve->create(kRoot, "own", S_IFDIR | 0700))}) {
    for (const char* guess : {"pin=4821", "pin=1111", "pin=2222"}) {
      EXPECT_FALSE(yields(key, hash_chunk(guess)));
    }
  }
  EXPECT_TRUE(eve->ask(FetchListing{project}, true).office_keys.empty());
}

TEST_F(Office, TheKeysThatARevokedMemberKeptOpenNothingNew) {
  const OfficeKey kept = key_of(*lab.session("bob", "1002:1002:500"), project);
  alice->create(project, "before", S_IFREG | 0644, "before");
  warm("project");
  EXPECT_TRUE(comes_to_yield(kept, hash_chunk("before")));

  lab.revoke("bob");
  const Ino after = alice->create(project, "after", S_IFREG | 0644);
  // Too large for the change stream to bring, so Carol asks the cache under the key that she knows.
  const std::string content(kBlockBytes + 1, 'a');
  alice->run({Mutation{.verb = Verb::write, .ino = after, .data = content}});
  EXPECT_EQ(lab.on_mount("carol", "cat project/after >/dev/null").status, 0);
  const Hash root = alice->look_up("project/after").content;
  EXPECT_TRUE(comes_to_yield(key_of(*alice, project), root));
  EXPECT_FALSE(yields(kept, root));
}

TEST_F(Office, ABundleHoldsNoHashThatSomeOfItsAudienceMayNotSee) {
  const Ino open = alice->create(kRoot, "open", S_IFDIR | 0755);
  alice->create(open, "a", S_IFREG | 0644, "public");
  alice->create(open, "b", S_IFREG | 0600, "pin=4821");
  const auto digest_for = [&](RawClient& user) {
    return user.ask(FetchTree{.folders = {open}, .budget = kMiB, .digests = true}, true)
        .digests.at(0);
  };
  EXPECT_EQ(digest_for(*alice).hash, digest_for(*lab.session("eve", "1003:1003")).hash);
  EXPECT_TRUE(alice->has_heard(bytes_of(hash_chunk("pin=4821"))));
}

}  // namespace
}  // namespace ahead::hostile
