// The numbers of inodes and streams: nobody can use them up, and none is used twice.
#include "server/rig.h"

namespace ahead::server {
namespace {

struct NumbersTest : Rig {
  NumbersTest() { sequencer->raise_version(kNewestVersion); }

  std::optional<Ino> lease(User& user) { return ask<Reply>(user, Request{1, LeaseInos{}}).lease; }
  uint64_t leases_given() { return store->latest().get(share_key())->leases; }
};

TEST_F(NumbersTest, AUserWhoHasHadHisShareGetsNoMoreAfterAFailoverAndOthersDo) {
  // Each term of office makes him waste the rest of an extent, which is the quickest way.
  for (bool is_refused = false; !is_refused; take_over()) {
    for (size_t i = 0; i < kSingleLeasesPerUser; i++) send(ann, Request{1, LeaseInos{}});
    is_refused = !lease(ann);
  }
  for (size_t i = 0; i < kLeasesPerExtent; i++) send(ann, Request{1, LeaseInos{}});
  take_over();
  EXPECT_FALSE(lease(ann));
  EXPECT_LT(leases_given(), (uint64_t{1} << kSnapshotSlotShift) / kLeaseInos / 2);
  EXPECT_TRUE(lease(bob));
}

TEST_F(NumbersTest, AUserWhoStartsAClientNowAndThenNeverTakesAnExtent) {
  for (size_t day = 0; day < 4 * kSingleLeasesPerUser; day++) {
    pass_time(86'400 * kSecond);
    ASSERT_TRUE(lease(ann));
  }
  EXPECT_LT(leases_given(), kLeasesPerExtent);
}

TEST_F(NumbersTest, TheNumberOfACollectedInodeIsRefusedForGoodAndItsNeighboursAreNot) {
  const Ino before = ann.new_ino(), named = ann.new_ino(), unnamed = ann.new_ino();
  ASSERT_TRUE(passes(ann, {create(Ino::root, "f", named), remove(Ino::root, "f"),
                           create(Ino::root, "", unnamed)}));
  for (int i = 0; i < 3; i++) pass_time(600 * kSecond);
  ASSERT_FALSE(row(named) || row(unnamed));
  take_over();
  EXPECT_EQ(error_of(ann, create(Ino::root, "g", named)), EINVAL);
  EXPECT_EQ(error_of(ann, create(Ino::root, "g", unnamed, S_IFDIR | 0777)), EINVAL);
  EXPECT_TRUE(passes(ann, {create(Ino::root, "g", before), create(Ino::root, "h", ann.new_ino())}));
}

struct UpgradedNumbersTest : Rig {
  // A colleague's cache may hold that inode for ever.
  Inode make_and_collect(Ino number) {
    EXPECT_TRUE(passes(ann, {create(Ino::root, "f", number)}));
    const Inode inode = row(number)->inode;
    EXPECT_TRUE(passes(ann, {remove(Ino::root, "f")}));
    for (int i = 0; i < 3; i++) pass_time(600 * kSecond);
    EXPECT_FALSE(row(number));
    return inode;
  }

  // Leaves the store as a release of that version would have. Before 8, none noted numbers.
  void age_store(FormatVersion version, Ino collected = Ino::none) {
    ShareRow share = *store->latest().get(share_key());
    share.raised_to = version;
    EntryWriter entry;
    entry.add({share_key(), encode(share)});
    if (collected != Ino::none) {
      entry.add({used_numbers_key(collected), std::nullopt});
      entry.add({numbers_taken_key(ann.identity.uid), std::nullopt});
    }
    const std::vector entries{entry.finish()};
    ASSERT_TRUE(store->apply(store->applied() + 1, entries));
    take_over();
  }

  void expect_to_be_told_apart(const Inode& old) {
    ASSERT_TRUE(passes(ann, {create(Ino::root, "g", old.ino)}));
    for (const Aspect aspect : {Aspect::attributes, Aspect::content, Aspect::access}) {
      Guess guess{.aspect = aspect, .ino = old.ino, .value = version_of(old, aspect)};
      EXPECT_FALSE(passes(bob, {guess}));
      guess.value = version_of(row(old.ino)->inode, aspect);
      EXPECT_TRUE(passes(bob, {guess}));
    }
    const Ino fresh{uint64_t(*ask<Reply>(ann, Request{1, LeaseInos{}}).lease) + 1};
    ASSERT_TRUE(passes(ann, {create(Ino::root, "h", fresh)}));
    EXPECT_EQ(row(fresh)->inode.version, old.version);
  }
};

TEST_F(UpgradedNumbersTest, AnInodeWithANumberFromBeforeVersion8PassesForNoOldOne) {
  const Inode old = make_and_collect(ann.new_ino());
  age_store(7, old.ino);
  expect_to_be_told_apart(old);
}

TEST_F(UpgradedNumbersTest, NorDoesItInAStoreThatHasBeenAtVersion8InBetween) {
  const Inode old = make_and_collect(ann.new_ino());
  age_store(8, old.ino);
  ASSERT_TRUE(ask<Reply>(ann, Request{1, LeaseInos{}}).lease);
  expect_to_be_told_apart(old);
}

TEST_F(UpgradedNumbersTest, LeasesThatHaveAllBeenCountedCostNothing) {
  for (User* const user : {&ann, &bob}) {
    for (size_t i = 0; i < kSingleLeasesPerUser + 2; i++) send(*user, Request{1, LeaseInos{}});
  }
  commit();
  age_store(8);
  EXPECT_EQ(store->latest().get(share_key())->cluster_version(), kOldestVersion);
  EXPECT_EQ(store->latest().get(share_key())->last_untraced_lease, 0);
}

}  // namespace
}  // namespace ahead::server
