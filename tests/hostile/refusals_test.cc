// What the servers refuse an ordinary user who knows every inode number and hash.
#include <fcntl.h>
#include <gmock/gmock.h>

#include "fs/content/chunk.h"
#include "hostile/lab.h"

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

}  // namespace
}  // namespace ahead::hostile
