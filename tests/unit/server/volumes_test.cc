// What a user with a client of their own making can do to a volume other than the root volume.
#include "server/rig.h"

namespace ahead::server {
namespace {

constexpr VolumeId kVolume{3};
constexpr Ino kTop = root_of(kVolume);

// It begins as the root volume, to make /project and hand out leases. Then it becomes /project/v.
struct Volumes : Rig {
  Volumes() {
    EXPECT_TRUE(passes(ann, {create(Ino::root, "project", project, S_IFDIR | 0700)}));
    for (User* user : {&ann, &bob}) {
      const Reply reply = ask<Reply>(*user, Request{1, LeaseInos{}});
      user->next = static_cast<uint64_t>(*reply.lease);
      user->stream = StreamId{user->next};
      leases[user] = {user->next, reply.lease_signature};
    }
    Inheritance inheritance = *manage({PinFolders{project, kVolume}}).inheritance;
    inheritance.above[0].name_below = "v";
    inheritance.above[1].name_below = "project";
    pinned = inheritance.above[0];

    sequencer.reset();
    store.reset();
    EXPECT_TRUE(remove_tree(folder));
    store = std::move(*Store::open(folder));
    log.waiting.clear();
    volume = kVolume;
    sequencer.emplace(Sequencer::Options{.volume = kVolume}, store->latest(), log, counters);
    const Inode root{.ino = kTop, .parent = project, .mode = S_IFDIR | 0777, .links = 2};
    EXPECT_EQ(manage({AnchorVolume{inheritance, root}}).error, 0);
    take_over();
  }

  Reply manage(const ManageVolumes& order) {
    // The sequencer tells a connection that it has been replaced, so each must outlive its call.
    User& administrator = connections.emplace_back(User{.caller = std::make_shared<Caller>()});
    administrator.caller->is_server = true;
    ask<Welcome>(administrator, Hello{.connection = ++administrators});
    return ask<Reply>(administrator, Request{1, order});
  }

  ToClient try_with(User& user, const SignedLease& lease, const Mutation& mutation) {
    Batch sent = batch(user, {mutation});
    sent.leases = {lease};
    send(user, sent);
    commit();
    return std::exchange(user.heard, {}).at(0);
  }
  int error_with_lease(User& user, const Mutation& mutation) {
    const Verdict verdict = std::get<Judgement>(try_with(user, leases[&user], mutation)).verdict;
    return verdict.conflicts.empty() ? 0 : verdict.conflicts[0].error;
  }
  Mutation new_file(User& user, std::string_view name) {
    return create(kTop, name, in_volume(kVolume, ++user.next));
  }
  bool reaches_top(const User& user) { return fetch(user, FetchInodes{{kTop}}).error == 0; }

  const Ino project = ann.new_ino();
  std::map<User*, SignedLease> leases;
  Ancestor pinned;
  uint64_t administrators = 0;
  std::deque<User> connections;
};

TEST_F(Volumes, TakeALeaseOnlyFromItsOwnUser) {
  bob.stream = ann.stream;
  EXPECT_TRUE(std::holds_alternative<Refusal>(try_with(bob, leases[&ann], new_file(bob, "f"))));
  EXPECT_EQ(error_with_lease(ann, new_file(ann, "f")), 0);
  EXPECT_EQ(error_with_lease(ann, new_file(bob, "g")), EINVAL);
  EXPECT_EQ(error_with_lease(ann, create(kTop, "g", ann.new_ino())), EINVAL);
  EXPECT_EQ(ask<Reply>(ann, Request{1, LeaseInos{}}).error, EINVAL);
}

// As when the root volume has gone back in time, and granted it again.
TEST_F(Volumes, RefuseALeaseThatAnotherSessionHasBrought) {
  sequencer->raise_version(kNewestVersion);
  const auto try_in_session = [&](uint64_t session, std::string_view name) {
    ann.caller = std::make_shared<Caller>(Caller{ann.identity});
    ann.stream = StreamId{++ann.next};
    ask<Welcome>(ann, Hello{.session = SessionId{session}, .connection = 1});
    return try_with(ann, leases[&ann], new_file(ann, name));
  };
  EXPECT_TRUE(std::holds_alternative<Judgement>(try_in_session(76, "f")));
  const ToClient answer = try_in_session(77, "g");
  ASSERT_TRUE(std::holds_alternative<Refusal>(answer));
  EXPECT_TRUE(std::get<Refusal>(answer).final);
}

TEST_F(Volumes, ThatAreLostGetNoSnapshot) {
  EntryWriter entry;
  entry.add({inode_key(kTop), std::nullopt});
  ASSERT_TRUE(store->apply(store->applied() + 1, std::array{entry.finish()}));
  sequencer.emplace(Sequencer::Options{.last = store->applied(), .volume = kVolume},
                    store->latest(), log, counters);
  manage({ReadVolumeTable{}});
  User& root = connections.back();
  EXPECT_EQ(ask<Reply>(root, Request{1, CreateSnapshot{.name = "before"}}).error, ESTALE);
  EXPECT_FALSE(store->latest().get(name_key(kTop, kSnapshotsFolder)));
}

TEST_F(Volumes, LetNoUserManageThemOrTouchAGhost) {
  EXPECT_EQ(ask<Reply>(ann, Request{1, ManageVolumes{UpdateGhost{9, pinned}}}).error, EACCES);
  EXPECT_EQ(error_with_lease(ann, create(kTop, "v", root_of(VolumeId{4}), S_IFDIR)), EINVAL);
  EXPECT_NE(error_with_lease(ann, chmod(project, 0777)), 0);
  EXPECT_EQ(fetch(ann, FetchListing{project}).error, ESTALE);
  EXPECT_FALSE(reaches_top(bob));
  EXPECT_EQ(error_with_lease(bob, new_file(bob, "f")), ESTALE);
  bob.caller = std::make_shared<Caller>(Caller{bob.identity});
  EXPECT_FALSE(ask<Welcome>(bob, Hello{.connection = ++bob.connections}).root.is_folder());
}

TEST_F(Volumes, AreNotOpenedByAStepOfAWallChangeThatComesLate) {
  const UpdateGhost loosen{1, pinned, Wall{S_IFDIR | 0755, ann.identity.uid, 0}};
  manage({loosen});
  EXPECT_TRUE(reaches_top(bob));
  manage({UpdateGhost{1, pinned}});
  EXPECT_FALSE(reaches_top(bob));
  manage({loosen});
  EXPECT_FALSE(reaches_top(bob));
  EXPECT_TRUE(reaches_top(ann));
}

}  // namespace
}  // namespace ahead::server
