#include "server/rig.h"
#include "server/store/fsck.h"
#include "server/store/usage.h"

namespace ahead::server {
namespace {

Mutation allocate(Ino file, uint64_t size) {
  return {.verb = Verb::write, .ino = file, .offset = size};
}

struct Quotas : Rig {
  Quotas() { connect(root); }

  void upgrade() {
    sequencer->raise_version(kNewestVersion);
    commit();
  }
  int order(User& user, const Request::Question& question) {
    return ask<Reply>(user, Request{1, question}).error;
  }
  int64_t used(QuotaId id) { return store->latest().get(usage_key(id)).value_or(UsageRow{}).bytes; }
  QuotaReport count() { return *UsageCount(store->latest()).next().quotas; }
  std::vector<std::string> problems() {
    std::vector<std::string> all;
    for (Fsck fsck(store->latest()); !fsck.done();)
      std::ranges::copy(fsck.next().problems, std::back_inserter(all));
    return all;
  }
  // The error of a batch whose writes have returned to their program.
  int error_of_returned(User& user, const std::vector<Step>& steps) {
    Batch returned = batch(user, steps);
    returned.has_returned = true;
    const Verdict verdict = ask<Judgement>(user, returned).verdict;
    return verdict.conflicts.empty() ? 0 : verdict.conflicts[0].error;
  }

  User root{{.uid = 0}};
  const std::string kilobyte = std::string(1024, 'k');
};

TEST_F(Quotas, AnOlderStoreIsCountedWhileItIsWrittenTo) {
  const Ino old = ann.new_ino(), doomed = ann.new_ino(), late = bob.new_ino();
  ASSERT_TRUE(passes(ann, {create(Ino::root, "old", old), append(old, kilobyte),
                           create(Ino::root, "doomed", doomed), append(doomed, kilobyte)}));
  EntryWriter uncounted;  // as before version 7
  for (const QuotaId id : {QuotaId::volume, QuotaId{1000}})
    uncounted.add({usage_key(id), std::nullopt});
  ASSERT_TRUE(store->apply(store->applied() + 1, std::vector{uncounted.finish()}));
  take_over();
  connect(root);
  EXPECT_EQ(order(root, SetQuota{Ino::root, QuotaId::volume, 4096}), EAGAIN);
  ASSERT_TRUE(passes(ann, {append(old, kilobyte)}));

  const QuotaReport corrections = count();
  ASSERT_TRUE(passes(ann, {remove(Ino::root, "doomed")}));
  ASSERT_TRUE(passes(bob, {create(Ino::root, "late", late)}));
  EXPECT_EQ(order(root, CorrectUsage{Ino::root, corrections}), 0);
  // The answer was lost with the sequencer, so the same order comes again.
  take_over();
  connect(root);
  EXPECT_EQ(order(root, CorrectUsage{Ino::root, corrections}), 0);

  EXPECT_EQ(used(QuotaId{1000}), 2048);
  EXPECT_EQ(used(QuotaId::volume), 2048 + 512);
  EXPECT_TRUE(problems().empty());
}

TEST_F(Quotas, TheRefusalNamesTheMutationAndLeavesNothing) {
  upgrade();
  ASSERT_EQ(order(root, SetQuota{Ino::root, QuotaId::volume, 2048}), 0);
  const Ino file = ann.new_ino();
  const Verdict verdict = run(ann, {create(Ino::root, "file", file), append(file, kilobyte),
                                    append(file, kilobyte), append(file, "1")})
                              .verdict;
  ASSERT_EQ(verdict.conflicts.size(), 1u);
  EXPECT_EQ(verdict.conflicts[0].step, 3u);
  EXPECT_EQ(verdict.conflicts[0].error, EDQUOT);
  EXPECT_EQ(verdict.room, 2048u);
  EXPECT_EQ(used(QuotaId::volume), 0);
}

TEST_F(Quotas, AWriteThatHasReturnedIsSavedThoughTheNewLimitIsFarBelowTheUsage) {
  upgrade();
  const Ino file = ann.new_ino();
  ASSERT_TRUE(passes(ann, {create(Ino::root, "file", file), allocate(file, 3 * kGiB)}));
  ASSERT_EQ(order(root, SetQuota{Ino::root, QuotaId::volume, 1024}), 0);
  ASSERT_EQ(order(root, SetQuota{Ino::root, QuotaId::each_user, 512}), 0);
  EXPECT_EQ(error_of_returned(ann, {append(file, kilobyte)}), 0);
  EXPECT_EQ(used(QuotaId::volume), int64_t(3 * kGiB + 1024));
  EXPECT_EQ(error_of(ann, append(file, kilobyte)), EDQUOT);
  EXPECT_TRUE(problems().empty());
}

TEST_F(Quotas, AWriteThatHasReturnedMayFillAHoleBeyondTheLimit) {
  upgrade();
  const Ino file = ann.new_ino();
  ASSERT_TRUE(passes(ann, {create(Ino::root, "file", file),
                           Mutation{.verb = Verb::resize, .ino = file, .offset = kMiB}}));
  ASSERT_EQ(order(root, SetQuota{Ino::root, QuotaId::volume, 1024}), 0);
  const Mutation write{.verb = Verb::write, .ino = file, .data = kilobyte};
  EXPECT_EQ(error_of(ann, write), EDQUOT);
  EXPECT_EQ(error_of_returned(ann, {write}), 0);
  EXPECT_EQ(used(QuotaId::volume), int64_t(kBlockBytes));
}

TEST_F(Quotas, AnOverdraftIsBoundedThroughAnElectionAndEndsWhenItIsPaidBack) {
  upgrade();
  for (const QuotaId id : {QuotaId::volume, QuotaId::each_user, QuotaId{1000}}) {
    const Ino file = ann.new_ino();
    ASSERT_EQ(order(root, SetQuota{Ino::root, id, 1024}), 0);
    ASSERT_TRUE(passes(ann, {create(Ino::root, "file", file), append(file, kilobyte)}));
    ASSERT_EQ(error_of_returned(ann, {allocate(file, kMaxOverdraftBytes)}), 0);
    take_over();
    connect(root);
    EXPECT_EQ(error_of_returned(ann, {append(file, kilobyte)}), 0);
    EXPECT_EQ(error_of_returned(ann, {append(file, "1")}), EDQUOT);
    ASSERT_TRUE(passes(ann, {remove(Ino::root, "file")}));
    ASSERT_EQ(order(root, SetQuota{Ino::root, id, std::nullopt}), 0);
  }
  EXPECT_TRUE(problems().empty());
}

TEST_F(Quotas, OnlyRootSetsThemOrSeesOtherUsers) {
  upgrade();
  ASSERT_TRUE(passes(bob, {create(Ino::root, "file", bob.new_ino())}));
  EXPECT_EQ(order(ann, SetQuota{Ino::root, QuotaId{1001}, 0}), EACCES);
  EXPECT_EQ(order(ann, CorrectUsage{Ino::root, {1, {{QuotaId{1000}, -5000}}}}), EACCES);
  EXPECT_EQ(list_quotas(store->latest(), ann.identity).quotas.size(), 1u);
  EXPECT_EQ(list_quotas(store->latest(), root.identity).quotas.size(), 2u);
}

TEST_F(Quotas, FsckFindsAWrongRow) {
  upgrade();
  ASSERT_EQ(order(root, CorrectUsage{Ino::root, {1, {{QuotaId{1000}, 512, 1}}}}), 0);
  EXPECT_EQ(problems().size(), 1u);
  ASSERT_EQ(order(root, CorrectUsage{Ino::root, count()}), 0);
  EXPECT_TRUE(problems().empty());
}

}  // namespace
}  // namespace ahead::server
