// The servers enforce access lists by themselves, whatever a client makes of them.
#include <fcntl.h>
#include <gmock/gmock.h>

#include "hostile/lab.h"

namespace ahead::hostile {
namespace {

constexpr uint32_t kBob = 1002;

// The owner may do all, and the mask hides nothing.
std::string list_for_bob(uint16_t bob, uint16_t group, uint16_t others) {
  const std::array<ListEntry, 5> entries = {{{ACL_USER_OBJ, 7},
                                             {ACL_USER, bob, kBob},
                                             {ACL_GROUP_OBJ, group},
                                             {ACL_MASK, 7},
                                             {ACL_OTHER, others}}};
  return std::string(kListHeader)
      .append(reinterpret_cast<const char*>(entries.data()), sizeof entries);
}

// Carol is in the group of alice's files, and bob is not.
struct AccessListsTest : testing::Test {
  int set(Ino ino, const std::string& list, ListKind kind = ListKind::access) const {
    return alice->run({setting_of_list(ino, kind, list)});
  }
  static bool reads(RawClient& user, Ino ino) {
    return !user.ask(FetchContent{ino, {}, {{0, kMiB}}}).facts.chunks.empty();
  }
  static int write(RawClient& user, Ino ino) {
    return user.run({Mutation{.verb = Verb::write, .ino = ino, .data = "x"}});
  }

  Lab lab;
  const std::unique_ptr<RawClient> alice = lab.session("alice", "1001:500"),
                                   bob = lab.session("bob", "1002:1002"),
                                   carol = lab.session("carol", "1003:500");
  const Ino folder = alice->create(Ino::root, "project", S_IFDIR | 0755);
  const Ino file = alice->create(folder, "netlist", S_IFREG | 0666, "a secret");
};

TEST_F(AccessListsTest, ADeniedUserGetsNothingOfAFileThatAllOthersMayUse) {
  ASSERT_EQ(set(file, list_for_bob(0, 6, 6)), 0);
  EXPECT_FALSE(reads(*bob, file));
  EXPECT_EQ(bob->ask(FetchXattrs{file}).error, EACCES);
  EXPECT_EQ(bob->ask(TestLock{file}).error, EACCES);
  EXPECT_EQ(bob->look_up("project/netlist").content, kHiddenContent);
  bob->ask(FetchTree{{Ino::root}, kMiB, kMiB});
  EXPECT_EQ(write(*bob, file), EACCES);
  EXPECT_EQ(bob->run({Mutation{.verb = Verb::lock, .ino = file, .mode = F_RDLCK}}), EACCES);
  EXPECT_EQ(bob->run({Mutation{.verb = Verb::link, .ino = file, .folder = Ino::root, .name = "l"}}),
            EPERM);
  EXPECT_EQ(bob->run({Mutation{.verb = Verb::create,
                               .flags = Mutation::kCopies,
                               .ino = bob->new_ino(),
                               .folder = Ino::root,
                               .name = "copy",
                               .to_folder = file,
                               .mode = S_IFREG | 0600}}),
            EACCES);
  EXPECT_FALSE(bob->has_heard("a secret"));

  // He and carol watch the folder, and are told of one change in two ways.
  carol->ask(FetchListing{folder});
  ASSERT_EQ(alice->run({Mutation{.verb = Verb::write, .ino = file, .data = "new secret"}}), 0);
  alice->create(folder, "marker", S_IFREG | 0644);
  ASSERT_TRUE(carol->wait_until([&] { return carol->has_heard("new secret"); }));
  ASSERT_TRUE(bob->wait_until([&] { return bob->has_heard("marker"); }));
  EXPECT_FALSE(bob->has_heard("new secret"));
}

TEST_F(AccessListsTest, TheMaskIsNotTheOwningGroupsAndChmodNarrowsIt) {
  ASSERT_EQ(set(file, list_for_bob(6, 0, 0)), 0);
  EXPECT_EQ(carol->look_up("project/netlist").mode, S_IFREG | 0770);
  EXPECT_FALSE(reads(*carol, file));
  EXPECT_EQ(write(*carol, file), EACCES);
  EXPECT_EQ(write(*bob, file), 0);
  ASSERT_EQ(
      alice->run({Mutation{
          .verb = Verb::set_attributes, .flags = Mutation::kSetMode, .ino = file, .mode = 0640}}),
      0);
  EXPECT_EQ(write(*bob, file), EACCES);
  EXPECT_TRUE(reads(*bob, file));
}

TEST_F(AccessListsTest, AFoldersListIsAWallAroundAllBelowIt) {
  const Inode before = bob->look_up("project/netlist");
  ASSERT_EQ(set(folder, list_for_bob(0, 5, 5)), 0);
  EXPECT_EQ(bob->ask(FetchInodes{{file}}).error, ESTALE);
  EXPECT_EQ(bob->ask(FetchListing{folder}).error, EACCES);
  EXPECT_EQ(bob->ask(FetchPath{folder, {"netlist"}}).error, EACCES);
  EXPECT_THAT(bob->ask(FetchVersions{{{folder, Cover::files}}}).versions, testing::IsEmpty());
  EXPECT_EQ(write(*bob, file), ESTALE);
  EXPECT_EQ(bob->run({Guess{Aspect::content, file, {}, before.content_version}}), kWrongGuess);
  EXPECT_EQ(bob->run({Guess{Aspect::name, folder, "netlist", uint64_t(file)}}), kWrongGuess);
  EXPECT_TRUE(reads(*carol, file));
}

TEST_F(AccessListsTest, OnlyTheOwnerSetsOneAndOnlyAValidOne) {
  const std::string list = list_for_bob(7, 7, 7);
  EXPECT_EQ(bob->run({setting_of_list(file, ListKind::access, list)}), EPERM);
  EXPECT_EQ(set(file, list, ListKind::defaults), EACCES);
  for (size_t size = 1; size < list.size(); size++) {
    if (size == kListHeader.size()) continue;
    EXPECT_EQ(set(file, list.substr(0, size)), EINVAL) << size;
  }
  EXPECT_EQ(set(file, list_for_bob(8, 7, 7)), EINVAL);
  EXPECT_EQ(
      alice->run({Mutation{.verb = Verb::set_xattrs, .flags = Mutation::kAccessList, .ino = file}}),
      EINVAL);
  // What makes an older server refuse a list, and not store it as attributes.
  EXPECT_EQ(alice->run({Mutation{.verb = Verb::set_xattrs, .ino = file, .data = list}}), EINVAL);
  EXPECT_FALSE(bob->look_up("project/netlist").has_list());
}

TEST_F(AccessListsTest, TheServersHandADefaultListOnForAClientThatKnowsOfNone) {
  ASSERT_EQ(set(folder, list_for_bob(0, 4, 4), ListKind::defaults), 0);
  const Ino made = alice->create(folder, "new", S_IFREG | 0666, "a secret");
  EXPECT_EQ(carol->look_up("project/new").mode, S_IFREG | 0664);
  EXPECT_FALSE(reads(*bob, made));
  EXPECT_TRUE(reads(*carol, made));
  EXPECT_EQ(write(*carol, made), EACCES);
}

TEST_F(AccessListsTest, AGuessOfOtherRightsThanTheUserHasIsWrong) {
  ASSERT_EQ(set(file, list_for_bob(4, 6, 0)), 0);
  const auto guess_as = [&](RawClient& user) {
    return Guess{
        Aspect::access, file, {}, version_of(user.look_up("project/netlist"), Aspect::access)};
  };
  EXPECT_EQ(bob->run({guess_as(*bob)}), 0);
  EXPECT_EQ(bob->run({guess_as(*carol)}), kWrongGuess);
}

TEST_F(AccessListsTest, NoOfficeKeyCoversWhatAListKeepsFromSomebody) {
  ASSERT_EQ(set(file, list_for_bob(0, 6, 6)), 0);
  const FetchContent content{file, {}, {{0, kMiB}}};
  EXPECT_THAT(carol->ask(content, true).office_keys.at(0).files, testing::IsEmpty());
  ASSERT_EQ(set(folder, list_for_bob(0, 5, 5)), 0);
  EXPECT_TRUE(carol->ask(content, true).office_keys.at(0).is_private);
}

TEST_F(AccessListsTest, AnOlderProgramGetsNoBackupThatLacksThem) {
  const auto root = lab.session("root");
  EXPECT_EQ(root->ask(FetchBackup{}).error, 0);
  ASSERT_EQ(set(file, list_for_bob(0, 6, 6)), 0);
  EXPECT_EQ(root->ask(FetchBackup{}).error, EOPNOTSUPP);
  EXPECT_THAT(root->ask(FetchBackup{.keeps_lists = true}).facts.lists, testing::SizeIs(1));
}

}  // namespace
}  // namespace ahead::hostile
