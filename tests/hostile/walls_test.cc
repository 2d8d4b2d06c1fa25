// An inode's number must be good for no more than its path is: see server/store/access.h.
#include <fcntl.h>
#include <gmock/gmock.h>

#include <thread>

#include "base/log.h"
#include "fs/content/chunk.h"
#include "hostile/lab.h"

namespace ahead::hostile {
namespace {

constexpr Ino kRoot = Ino::root;
constexpr uint32_t kProject = 500;

Mutation write_to(Ino ino, std::string_view data) {
  return {.verb = Verb::write, .ino = ino, .data = data};
}
Mutation change_mode(Ino ino, uint32_t mode) {
  return {.verb = Verb::set_attributes, .flags = Mutation::kSetMode, .ino = ino, .mode = mode};
}
Mutation move(Ino folder, std::string_view name, Ino to_folder, std::string_view to_name) {
  return {.verb = Verb::rename,
          .folder = folder,
          .name = name,
          .to_folder = to_folder,
          .to_name = to_name};
}
SignedHandle handle_of(const Inode& inode) { return {inode.ino, inode.version, inode.signature}; }

// Whether the server tells the user anything about the inode, or lets them change it.
bool reaches(RawClient& user, Ino ino) {
  const std::vector<Request::Question> questions = {
      FetchInodes{{ino}, kMiB}, FetchContent{ino, {}, {{0, kMiB}}},
      FetchListing{ino, kMiB},  FetchPath{ino, {"any"}},
      FetchXattrs{ino},         TestLock{ino}};
  bool reached = !user.ask(FetchTree{{ino}, kMiB, kMiB}).facts.inodes.empty();
  reached |= user.ask(FetchOutline{ino}).outline.has_value();
  for (const Request::Question& question : questions) {
    const Reply reply = user.ask(question);
    reached |= reply.error != ESTALE || !reply.facts.inodes.empty();
  }
  const std::vector<Step> steps = {
      Guess{Aspect::access, ino, {}, 0}, Guess{Aspect::name, ino, "any", 0},
      Mutation{.verb = Verb::write, .ino = ino},
      Mutation{.verb = Verb::lock, .flags = Mutation::kOnlyTests, .ino = ino, .mode = F_RDLCK}};
  for (const Step& step : steps) {
    const int outcome = user.run({step});
    reached |=
        (outcome != kWrongGuess && outcome != ESTALE) || !user.judgement().facts.inodes.empty();
  }
  return reached;
}

// Changes are told in order of their arrival, give or take a folder's rest. So once the watcher has
// heard of two later changes to the root, it would have heard of the earlier ones.
void wait_for_the_stream(RawClient& writer, RawClient& watcher) {
  for (int round = 0; round < 2; round++) {
    const std::string marker = concat("marker-", static_cast<uint64_t>(writer.new_ino()));
    writer.create(kRoot, marker, S_IFREG | 0644);
    ASSERT_TRUE(watcher.wait_until([&] { return watcher.has_heard(marker); }));
  }
}

// Bob made a folder and a file in a project, and has since left its group.
struct FormerMember : testing::Test {
  FormerMember() {
    const auto root = lab.session("root");
    project = root->create(kRoot, "project", S_IFDIR | 02770);
    root->run({Mutation{.verb = Verb::set_attributes,
                        .flags = Mutation::kSetGid,
                        .ino = project,
                        .gid = kProject}});
    bob = lab.session("bob", "1002:1002:500");
    folder = bob->create(project, "rtl", S_IFDIR | 0775);
    file = bob->create(folder, "top.v", S_IFREG | 0664, "draft");
    kept = {handle_of(bob->look_up("project/rtl")), handle_of(bob->look_up("project/rtl/top.v"))};
    EXPECT_EQ(bob->run({Mutation{.verb = Verb::lock, .ino = file, .mode = F_WRLCK}}), 0);
    Hello again;
    again.session = bob->session();
    again.connection = 2;
    lab.revoke("bob");
    // He takes up his old session, so that its locks do not lapse.
    lab.add_user("bob", "1002:1002");
    bob = lab.connect("bob", 1);
    EXPECT_TRUE(bob->begin_session(again));
    bob->send(PresentHandles{kept});
  }

  Lab lab;
  const std::unique_ptr<RawClient> alice = lab.session("alice", "1001:1001:500");
  std::unique_ptr<RawClient> bob;
  Ino project{}, folder{}, file{};
  std::vector<SignedHandle> kept;
};

TEST_F(FormerMember, ReachesNothingByNumberThoughHeOwnsItAndKeptItsHandles) {
  EXPECT_EQ(alice->run({write_to(file, "secret edit")}), 0);
  const Ino added = alice->create(folder, "secret.v", S_IFREG | 0666, "secret addition");
  for (const Ino ino : {folder, file, added}) EXPECT_FALSE(reaches(*bob, ino));
  EXPECT_FALSE(bob->has_heard("secret"));
  EXPECT_TRUE(reaches(*alice, file));
}

TEST_F(FormerMember, ChangesAndMovesNothing) {
  const Mutation link{.verb = Verb::link, .ino = file, .folder = kRoot, .name = "out"};
  for (const Mutation& mutation : {write_to(file, "tampered"), change_mode(file, 0666), link,
                                   move(folder, "top.v", kRoot, "out")}) {
    EXPECT_EQ(bob->run({mutation}), ESTALE);
  }
  EXPECT_EQ(bob->run({move(project, "rtl", kRoot, "out")}), EACCES);
}

TEST_F(FormerMember, IsStreamedNothing) {
  const auto member = lab.session("carol", "1004:1004:500");
  for (RawClient* watcher : {bob.get(), member.get()}) {
    watcher->send(Watch{{project, folder, file}});
    watcher->ask(FetchSpace{});
  }
  alice->create(folder, "secret.v", S_IFREG | 0666, "secret addition");
  EXPECT_TRUE(member->wait_until([&] { return member->has_heard("secret addition"); }));
  wait_for_the_stream(*alice, *bob);
  EXPECT_FALSE(bob->has_heard("secret"));
}

TEST_F(FormerMember, DoesNotGetHisOwnFileBackOnceItIsRemoved) {
  EXPECT_EQ(alice->run({write_to(file, "secret edit"),
                        Mutation{.verb = Verb::remove, .folder = folder, .name = "top.v"}}),
            0);
  EXPECT_FALSE(reaches(*bob, file));
}

TEST_F(FormerMember, LosesHisLocksOnceTheyStandInAMembersWay) {
  const Mutation lock{.verb = Verb::lock, .ino = file, .mode = F_WRLCK};
  for (int tries = 0; tries < 300 && alice->run({lock}) == EAGAIN; tries++) {
    bob->ask(FetchSpace{});
    std::this_thread::sleep_for(100ms);
  }
  EXPECT_EQ(alice->run({lock}), 0);
}

struct Walls : testing::Test {
  Lab lab;
  const std::unique_ptr<RawClient> alice = lab.session("alice", "1001:1001");
  const std::unique_ptr<RawClient> eve = lab.session("eve", "1003:1003");
  const Ino drop = alice->create(kRoot, "drop", S_IFDIR | 0711);
  const Ino hidden = alice->create(drop, "k3j9x7q2", S_IFDIR | 0755);
  const Ino file = alice->create(hidden, "file", S_IFREG | 0644, "secret");
};

TEST_F(Walls, WhatIsBelowAnUnlistedNameNeedsThatName) {
  EXPECT_FALSE(reaches(*eve, hidden));
  EXPECT_FALSE(reaches(*eve, file));
  eve->send(Watch{{hidden}});
  eve->ask(FetchSpace{});
  alice->create(hidden, "secret-too", S_IFREG | 0644);
  wait_for_the_stream(*alice, *eve);
  EXPECT_FALSE(eve->has_heard("secret"));

  EXPECT_EQ(eve->look_up("drop/k3j9x7q2").ino, hidden);
  EXPECT_TRUE(reaches(*eve, file));
}

TEST_F(Walls, AHandleStandsForAnUnlistedNameUntilThatChanges) {
  const SignedHandle handle = handle_of(eve->look_up("drop/k3j9x7q2"));
  const auto again = lab.session("eve");
  EXPECT_FALSE(reaches(*again, file));
  again->send(PresentHandles{{handle}});
  EXPECT_TRUE(reaches(*again, file));

  EXPECT_EQ(alice->run({move(drop, "k3j9x7q2", drop, "p8w2m5z1")}), 0);
  again->send(PresentHandles{{handle}});
  EXPECT_FALSE(reaches(*eve, file));
  EXPECT_FALSE(reaches(*again, file));
}

TEST_F(Walls, AForgedHandleGetsNothingAndEndsTheGuessing) {
  const SignedHandle real = handle_of(alice->look_up("drop/k3j9x7q2"));
  eve->send(PresentHandles{{{real.ino, real.version + 1, real.signature}}});
  eve->send(PresentHandles{{real}});
  EXPECT_FALSE(reaches(*eve, file));
}

TEST_F(Walls, ARemovedFileIsOnlyForThoseWhoWereShownItWhileItHadAName) {
  const Ino removed = alice->create(kRoot, "removed", S_IFREG | 0644, "secret");
  const SignedHandle handle = handle_of(eve->look_up("removed"));
  EXPECT_EQ(alice->run({Mutation{.verb = Verb::remove, .folder = kRoot, .name = "removed"}}), 0);

  const auto latecomer = lab.session("mallory", "1004:1004");
  const Ino unnamed = alice->create(kRoot, "", S_IFREG | 0644, "secret");
  wait_for_the_stream(*alice, *latecomer);
  for (const Changes& changes : latecomer->changes()) {
    for (const Inode& told : changes.facts.inodes)
      latecomer->send(PresentHandles{{handle_of(told)}});
  }
  EXPECT_FALSE(reaches(*latecomer, removed));
  EXPECT_FALSE(reaches(*latecomer, unnamed));
  EXPECT_FALSE(latecomer->has_heard("secret"));

  eve->send(PresentHandles{{handle}});
  EXPECT_TRUE(reaches(*eve, removed));
}

TEST_F(Walls, ANumberThatIsOutOfReachLooksJustLikeAnUnusedOne) {
  EXPECT_FALSE(reaches(*eve, alice->new_ino()));
  EXPECT_FALSE(reaches(*eve, file));
}

TEST_F(Walls, ReadLeasesEndWhenAFolderAboveIsClosed) {
  const auto hear = [&] { return std::get<LeaseNews>(eve->receive().value()); };
  const Ino folder = eve->look_up("drop/k3j9x7q2").ino;
  const auto take = [&] {
    eve->send(KeepLeases{.asked_at = 1, .wanted = {folder}});
    EXPECT_TRUE(hear().recalled.empty());
    return hear().granted.at(0).cover;
  };
  EXPECT_EQ(take(), Cover::files);
  EXPECT_EQ(alice->run({change_mode(drop, 0700)}), 0);
  EXPECT_EQ(hear().recalled.at(0).cover, Cover::nothing);
  EXPECT_EQ(alice->run({write_to(file, "edit")}), 0);
  EXPECT_EQ(take(), Cover::nothing);
  EXPECT_TRUE(eve->ask(FetchVersions{{{folder, Cover::files}}}).versions.empty());
}

TEST_F(Walls, ALockBelowAnUnlistedNameOutlastsAReconnect) {
  const Mutation lock{
      .verb = Verb::lock, .ino = eve->look_up("drop/k3j9x7q2/file").ino, .mode = F_RDLCK};
  EXPECT_EQ(eve->run({lock}), 0);
  Hello again;
  again.session = eve->session();
  again.connection = 2;
  const auto reconnected = lab.connect("eve", 1);
  EXPECT_TRUE(reconnected->begin_session(again));
  for (int tries = 0; tries < 5; tries++, std::this_thread::sleep_for(100ms)) {
    EXPECT_EQ(alice->run({Mutation{.verb = Verb::lock, .ino = file, .mode = F_WRLCK}}), EAGAIN);
  }
}

TEST(LaggingFollower, StreamsNothingToAUserWhoWasRevokedMeanwhile) {
  Lab lab(3);
  const auto alice = lab.session("alice", "1001:1001");
  const int follower = lab.leader() % 3 + 1;
  const auto subscribe = [&](const std::string& name, const std::string& ids) {
    lab.add_user(name, ids);
    auto watcher = lab.connect(name, follower);
    watcher->send(Subscribe{alice->welcome().cluster, SessionId{1}});
    EXPECT_TRUE(watcher->wait_until([&] { return !watcher->changes().empty(); }));
    return watcher;
  };
  const auto leaver = subscribe("leaver", "1002:1002"), stayer = subscribe("stayer", "1003:1003");

  lab.command("server", concat(follower, " pause"));
  for (int i = 0; i < 200; i++) alice->create(kRoot, concat("secret-before-", i), S_IFREG | 0644);
  lab.revoke("leaver");
  alice->create(kRoot, "secret-after", S_IFREG | 0644);
  lab.command("server", concat(follower, " resume"));

  EXPECT_TRUE(leaver->is_dropped());
  EXPECT_FALSE(leaver->has_heard("secret"));
  EXPECT_TRUE(stayer->wait_until([&] { return stayer->has_heard("secret-after"); }));
}

}  // namespace
}  // namespace ahead::hostile
