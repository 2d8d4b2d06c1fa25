// What the servers refuse an ordinary user who knows every inode number and hash.
#include <fcntl.h>
#include <gmock/gmock.h>

#include "fs/content/chunk.h"
#include "hostile/lab.h"
#include "wire/protocol/xattrs.h"

namespace ahead::hostile {
namespace {

struct Refusals : testing::Test {
  Lab lab;
  const std::unique_ptr<RawClient> alice = lab.session("alice", "1001:1001:500");
  const std::unique_ptr<RawClient> eve = lab.session("eve", "1003:1003");
  const Ino closed = alice->create(Ino::root, "closed", S_IFDIR | 0700);
  const Ino inside = alice->create(closed, "secret-name", S_IFREG | 0666, "secret-inside");
  const Ino own = alice->create(Ino::root, "own", S_IFREG | 0600, "secret-own");
};

TEST_F(Refusals, NoFetchOrGuessShowsWhatIsClosed) {
  const std::vector<Request::Question> questions = {
      FetchInodes{{inside, own}, kMiB},
      FetchContent{inside, hash_chunk("secret-inside"), {{0, kMiB}}},
      FetchContent{own, hash_chunk("secret-own"), {{0, kMiB}}},
      FetchListing{closed, kMiB},
      FetchTree{{Ino::root, closed}, kMiB, kMiB},
      FetchXattrs{inside}};
  for (const Request::Question& question : questions) EXPECT_NE(eve->ask(question).error, EIO);
  for (const Aspect aspect : {Aspect::access, Aspect::content, Aspect::attributes}) {
    for (const Version version : {0, 1, 2}) {
      EXPECT_EQ(eve->run({Guess{aspect, inside, {}, version}}), kWrongGuess);
    }
  }
  EXPECT_EQ(eve->run({Guess{Aspect::name, closed, "absent", 0}}), kWrongGuess);

  EXPECT_FALSE(eve->has_heard("secret"));
  EXPECT_FALSE(eve->has_heard(bytes_of(hash_chunk("secret-own"))));
  alice->ask(questions[0]);
  EXPECT_TRUE(alice->has_heard("secret-inside"));
}

TEST_F(Refusals, AdministrativeQuestionsNeedAnAdministrator) {
  EXPECT_EQ(eve->ask(FetchBackup{}).error, EACCES);
  EXPECT_EQ(eve->ask(CheckShare{}).error, EACCES);
  EXPECT_EQ(eve->ask(Revoke{1}).error, EACCES);
}

TEST_F(Refusals, MutationsNeedWhatTheyNeedOnALocalDisk) {
  const Ino root = Ino::root, mine = eve->create(root, "mine", S_IFREG | 0755);
  const std::vector<Mutation> mutations = {
      {.verb = Verb::write, .ino = inside, .data = "x"},
      {.verb = Verb::link, .ino = inside, .folder = root, .name = "link"},
      {.verb = Verb::link, .ino = own, .folder = root, .name = "link"},
      {.verb = Verb::remove, .folder = root, .name = "own"},
      {.verb = Verb::rename, .folder = root, .name = "own", .to_folder = root, .to_name = "moved"},
      {.verb = Verb::set_attributes, .flags = Mutation::kSetUid, .ino = mine, .uid = 0},
      {.verb = Verb::set_attributes, .flags = Mutation::kSetGid, .ino = mine, .gid = 500},
      {.verb = Verb::create, .ino = eve->new_ino(), .folder = root, .name = "d", .mode = S_IFCHR},
      {.verb = Verb::create, .ino = alice->new_ino(), .folder = root, .name = "n", .mode = S_IFREG},
      {.verb = Verb::lock, .ino = own, .mode = F_RDLCK}};
  for (const Mutation& mutation : mutations) {
    EXPECT_GT(eve->run({mutation}), 0) << "mutation " << &mutation - mutations.data();
  }

  const Ino program = alice->create(root, "program", S_IFREG | 06777);
  EXPECT_EQ(eve->run({Mutation{.verb = Verb::write, .ino = program, .data = "x"}}), 0);
  EXPECT_EQ(eve->look_up("program").mode, S_IFREG | 0777);
}

TEST_F(Refusals, AFileThatHoldsAHashDoesNotBecomeAnIndexThatLeadsToIt) {
  const Hash wanted = hash_chunk("secret-own");
  const Ino mine = eve->create(Ino::root, "mine", S_IFREG | 0644, bytes_of(wanted));
  EXPECT_EQ(eve->run({Mutation{.verb = Verb::resize, .ino = mine, .offset = kMiB}}), 0);
  EXPECT_EQ(eve->ask(FetchContent{mine, wanted, {{0, kMiB}}}).error, 0);
  EXPECT_FALSE(eve->has_heard("secret"));
}

TEST_F(Refusals, AWriteLockNeedsTheRightToWrite) {
  const Ino readable = alice->create(Ino::root, "readable", S_IFREG | 0644);
  const Ino writable = alice->create(Ino::root, "writable", S_IFREG | 0622);
  const auto lock = [&](Ino ino, uint32_t type, uint32_t flags = 0) {
    return eve->run({Mutation{.verb = Verb::lock, .flags = flags, .ino = ino, .mode = type}});
  };
  EXPECT_EQ(lock(readable, F_WRLCK), EACCES);
  EXPECT_EQ(lock(readable, F_RDLCK, Mutation::kMapped), EACCES);
  EXPECT_EQ(lock(readable, F_WRLCK, Mutation::kFlock | Mutation::kMapped), EACCES);
  EXPECT_EQ(lock(writable, F_RDLCK), EACCES);
  EXPECT_EQ(eve->ask(TestLock{own}).error, EACCES);

  EXPECT_EQ(lock(readable, F_RDLCK), 0);
  EXPECT_EQ(lock(writable, F_WRLCK), 0);
  // As on a local disk. It stands in the way of other flock locks only.
  EXPECT_EQ(lock(readable, F_WRLCK, Mutation::kFlock), 0);
  EXPECT_EQ(alice->run({Mutation{.verb = Verb::lock, .ino = readable, .mode = F_RDLCK}}), 0);
}

TEST_F(Refusals, NoChangeLeavesAFilesCtimeAsItWas) {
  const Ino shared = alice->create(Ino::root, "shared", S_IFREG | 0666, "original");
  const Time first = eve->look_up("shared").ctime;
  Time before = first;
  for (const Time claimed : {first, first - 1, Time{1}, INT64_MIN, INT64_MAX, INT64_MAX, first}) {
    EXPECT_EQ(
        eve->run({Mutation{.verb = Verb::write, .time = claimed, .ino = shared, .data = "x"}}), 0);
    const Time after = eve->look_up("shared").ctime;
    EXPECT_GT(after, before) << "after claiming " << claimed;
    EXPECT_LT(after, wall_time().count() + 60 * kSecond);
    before = after;
  }
}

TEST_F(Refusals, NothingIsTakenThatCouldNotBeRestored) {
  using namespace std::string_literals;
  for (const std::string& target : {"\0"s, "a\0"s, "a\0b"s}) {
    const Mutation symlink{.verb = Verb::create,
                           .ino = eve->new_ino(),
                           .folder = Ino::root,
                           .name = "link",
                           .mode = S_IFLNK | 0777,
                           .data = target};
    EXPECT_EQ(eve->run({symlink}), EINVAL);
  }

  const auto set_xattrs = [&](Ino ino, const std::string& bytes) {
    return eve->run({Mutation{.verb = Verb::set_xattrs, .ino = ino, .data = bytes}});
  };
  const Ino file = eve->create(Ino::root, "file", S_IFREG | 0644);
  for (const std::string& bytes :
       {"not a list"s, encode(Xattrs{}), encode_xattrs({{"security.capability", "x"}}),
        encode_xattrs({{"user.", "x"}}), encode_xattrs({{"user.a\0b"s, "x"}}),
        encode_xattrs({{"user." + std::string(kMaxName, 'n'), "x"}}),
        encode_xattrs({{"user.a", "1"}, {"user.a", "2"}})}) {
    EXPECT_EQ(set_xattrs(file, bytes), EINVAL);
  }
  const std::string valid = encode_xattrs({{"user.a", "1\0"s}});
  EXPECT_EQ(set_xattrs(eve->create(Ino::root, "link", S_IFLNK | 0777, "file"), valid), EPERM);
  EXPECT_EQ(set_xattrs(Ino::root, valid), EPERM);
  EXPECT_EQ(set_xattrs(file, valid), 0);

  const std::string backup = lab.scratch() + "/backup";
  const Lab other;
  const Output restored =
      shell("set -e; ahead fsck " + lab.folder() + "; ahead backup " + lab.folder() + " " + backup +
            "; ahead restore " + other.folder() + " " + backup + "; ahead fsck " + other.folder());
  EXPECT_EQ(restored.status, 0) << restored.text;
}

}  // namespace
}  // namespace ahead::hostile
