#include <fcntl.h>

#include "fs/blocks.h"
#include "server/rig.h"
#include "server/store/sweep.h"

namespace ahead::server {
namespace {

using SequencerTest = Rig;
constexpr Ino kRoot = Ino::root;

TEST_F(SequencerTest, AWrongGuessFailsTheWholeBatchAndNothingReachesTheLog) {
  const Ino header = bob.new_ino(), made = ann.new_ino();
  ASSERT_TRUE(passes(bob, {create(kRoot, "header", header), append(header, "new")}));

  const Batch wrong =
      batch(ann, {create(kRoot, "made", made), append(made, "secret"),
                  Guess{Aspect::content, header, {}, 0}, name_is(kRoot, "made", made),
                  name_is(kRoot, "header", Ino::none)});
  send(ann, wrong);
  send(ann, batch(ann, {create(kRoot, "later", ann.new_ino())}, wrong.id));
  sequencer->close_entry();
  EXPECT_TRUE(log.waiting.empty());

  const auto failed = std::get<Judgement>(ann.heard.at(0));
  ASSERT_EQ(failed.verdict.conflicts.size(), 2u);
  EXPECT_EQ(failed.verdict.conflicts[0].step, 2u);
  EXPECT_EQ(failed.verdict.conflicts[0].changed_by, bob.identity.uid);
  EXPECT_EQ(failed.facts.chunks.at(0).bytes, "new");
  EXPECT_EQ(failed.facts.names.at(0).names.at(0).ino, header);
  EXPECT_EQ(std::get<Judgement>(ann.heard.at(1)).verdict.outcome, Outcome::skipped);
  EXPECT_TRUE(passes(ann, {name_is(kRoot, "made", Ino::none)}));
}

TEST_F(SequencerTest, AVerdictWaitsForJustTheEntriesThatItSaw) {
  const Ino old = ann.new_ino(), fresh = ann.new_ino();
  ASSERT_TRUE(passes(ann, {create(kRoot, "old", old)}));
  ASSERT_TRUE(passes(ann, {create(kRoot, "fresh", fresh)}));
  send(ann, batch(ann, {append(fresh, "x")}));
  send(bob, batch(bob, {Guess{Aspect::content, old, {}, 0}}));
  send(bob, batch(bob, {Guess{Aspect::content, fresh, {}, 0}}));
  EXPECT_EQ(ann.heard.size(), 0u);
  EXPECT_EQ(bob.heard.size(), 1u);
  commit();
  EXPECT_EQ(ann.heard.size(), 1u);
  EXPECT_EQ(bob.heard.size(), 2u);
}

TEST_F(SequencerTest, ResentBatchesApplyOnceAcrossATakeover) {
  const Ino file = ann.new_ino();
  ASSERT_TRUE(passes(ann, {create(kRoot, "log", file)}));
  const Batch first = batch(ann, {append(file, "a")});
  const Batch look = batch(ann, {Guess{Aspect::content, file, {}, 1}}, first.id);
  const Batch lost = batch(ann, {append(file, "b")}, look.id);
  send(ann, first), send(ann, look), commit();
  send(ann, lost);
  take_over();
  for (const Batch& again : {first, look, lost, lost}) {
    EXPECT_EQ(ask<Judgement>(ann, again).verdict.outcome, Outcome::passed);
  }
  EXPECT_EQ(content(file), "ab");
}

TEST_F(SequencerTest, AnOlderConnectionAppliesNothing) {
  const auto older = ann.caller;
  connect(ann);
  sequencer->handle(older, batch(ann, {create(kRoot, "late", ann.new_ino())}), [](ToClient) {});
  EXPECT_TRUE(passes(ann, {name_is(kRoot, "late", Ino::none)}));
  ann.caller = std::make_shared<Caller>(Caller{ann.identity});
  ask<Refusal>(ann, Hello{.connection = 1});
}

TEST_F(SequencerTest, NumbersMustBeLeasedAndUnused) {
  const Ino ino = ann.new_ino();
  EXPECT_EQ(error_of(bob, create(kRoot, "a", ino)), EINVAL);
  EXPECT_EQ(error_of(ann, create(kRoot, "a", ino)), 0);
  EXPECT_EQ(error_of(ann, create(kRoot, "b", ino)), EINVAL);
  ask<Refusal>(bob, Batch{ann.stream, 99});
  ask<Refusal>(ann, Batch{ann.stream, 99, 0, "\xff"});
}

TEST_F(SequencerTest, ALargeWriteSpansEntriesButCommitsWhole) {
  const Ino file = ann.new_ino();
  std::vector<Step> steps = {create(kRoot, "sparse", file)};
  std::deque<std::string> numbers;
  for (uint64_t block = 1; block <= 400; block++) {
    steps.push_back(
        Mutation{.verb = Verb::write,
                 .ino = file,
                 .offset = block * kBlockBytes - 8,  // so that each write touches two blocks
                 .data = numbers.emplace_back(std::string(60'000, 'x') + std::to_string(block))});
  }
  send(ann, batch(ann, steps));
  ASSERT_EQ(log.waiting.size(), 2u);
  ASSERT_TRUE(store->apply(store->applied() + 1, {&log.waiting[0], 1}));
  EXPECT_FALSE(row(file));
  std::atomic<bool> stop = false;
  EXPECT_EQ(sweep(*store, stop).error().code, EAGAIN);
  log.waiting.erase(log.waiting.begin());
  commit();
  EXPECT_TRUE(content(file).ends_with("400"));
}

TEST_F(SequencerTest, AFullDiskRefusesWritesAndAllowsRemovals) {
  const Ino file = ann.new_ino();
  ASSERT_TRUE(passes(ann, {create(kRoot, "f", file)}));
  sequencer->tick(0, true);
  EXPECT_EQ(error_of(ann, append(file, "x")), ENOSPC);
  EXPECT_EQ(error_of(ann, remove(kRoot, "f")), 0);
}

TEST_F(SequencerTest, RemovedFilesLastWhileKeptOpenAndAreThenSwept) {
  const Ino open = ann.new_ino(), closed = ann.new_ino(), linked = ann.new_ino();
  ASSERT_TRUE(
      passes(ann, {create(kRoot, "a", open), append(open, "open"), remove(kRoot, "a"),
                   create(kRoot, "b", closed), append(closed, "closed"), remove(kRoot, "b"),
                   create(kRoot, "", linked),
                   Mutation{.verb = Verb::link, .ino = linked, .folder = kRoot, .name = "c"}}));
  bob.caller->handles->add(open, 0);
  for (int minute = 0; minute < 12; minute++) {
    EXPECT_TRUE(minute > 10 || row(closed));
    send(bob, KeepOpen{{open}});
    pass_time(60 * kSecond);
  }
  EXPECT_FALSE(row(closed));
  EXPECT_TRUE(row(linked));
  std::atomic<bool> stop = false;
  EXPECT_EQ(sweep(*store, stop)->dead_bytes, 6u);
  EXPECT_FALSE(store->latest().read(chunk_key(hash_chunk("closed"))));
  EXPECT_EQ(content(open), "open");
}

TEST_F(SequencerTest, AnOpenFileOutlastsItsFolderForOthersThanItsOwner) {
  const Ino folder = ann.new_ino(), tool = ann.new_ino();
  Mutation rmdir = remove(kRoot, "release");
  rmdir.flags = Mutation::kFolder;
  ASSERT_TRUE(passes(ann, {create(kRoot, "release", folder, S_IFDIR | 0755),
                           create(folder, "tool", tool), remove(folder, "tool"), rmdir}));
  bob.caller->handles->add(tool, 0);
  for (int minute = 0; minute < 30; minute++) {
    send(bob, KeepOpen{{tool}});
    pass_time(60 * kSecond);
  }
  EXPECT_EQ(fetch(bob, FetchInodes{{tool}}).error, 0);
}

TEST_F(SequencerTest, ASweepSparesADeadChunkThatIsWrittenAgain) {
  const Ino file = ann.new_ino();
  ASSERT_TRUE(passes(ann, {create(kRoot, "f", file), append(file, "again")}));
  ASSERT_TRUE(passes(ann, {Mutation{.verb = Verb::resize, .ino = file}}));
  const auto snapshot = store->begin_sweep();
  ASSERT_TRUE(passes(ann, {append(file, "again")}));
  ASSERT_TRUE(store->erase_chunks(std::array{hash_chunk("again")}));
  EXPECT_EQ(content(file), "again");
}

struct LockTest : Rig {
  LockTest() { run(ann, {create(kRoot, "f", file, S_IFREG | 0666)}); }
  Mutation lock(uint32_t mode, uint64_t offset = 0, uint64_t length = 0, uint32_t flags = 0) {
    return {.verb = Verb::lock,
            .flags = flags,
            .ino = file,
            .mode = mode,
            .offset = offset,
            .length = length};
  }

  Ino file = ann.new_ino();
};

TEST_F(LockTest, RangesConflictSplitAndSurviveATakeover) {
  ASSERT_TRUE(passes(ann, {lock(F_WRLCK), lock(F_UNLCK, 10, 10), lock(F_RDLCK, 30, 10)}));
  take_over();
  EXPECT_EQ(error_of(bob, lock(F_RDLCK, 9, 2)), EAGAIN);
  EXPECT_EQ(error_of(bob, lock(F_WRLCK, 10, 10)), 0);
  EXPECT_EQ(error_of(bob, lock(F_RDLCK, 30, 10)), 0);
  EXPECT_EQ(error_of(bob, lock(F_WRLCK, 0, 0, Mutation::kFlock)), 0);
  const TestLock test{file, {.stream = bob.stream, .offset = 1000}};
  EXPECT_EQ(ask<Reply>(bob, Request{1, test}).conflict->offset, 40u);
  send(ann, EndStream{ann.stream});
  EXPECT_EQ(error_of(bob, lock(F_WRLCK)), 0);
}

TEST_F(LockTest, ALeaseRunsOnThroughElectionsUntilItsHolderIsHeard) {
  const auto term_without_ann = [this](Time length) {
    const Identity holder = std::exchange(ann.identity, {.uid = 999});
    take_over();
    ann.identity = holder;
    pass_time(length);
  };
  sequencer->raise_version(kNewestVersion);
  ASSERT_TRUE(passes(ann, {lock(F_WRLCK)}));
  term_without_ann(50 * kSecond);
  connect(ann);
  term_without_ann(50 * kSecond);
  for (int terms = 0; terms < 20; terms++) term_without_ann(kSecond);
  EXPECT_EQ(error_of(bob, lock(F_WRLCK)), EAGAIN);
  term_without_ann(11 * kSecond);
  EXPECT_EQ(error_of(bob, lock(F_WRLCK)), 0);
}

TEST_F(LockTest, ASilentHolderLosesItsLocksAndIsFenced) {
  ASSERT_TRUE(passes(ann, {lock(F_WRLCK)}));
  pass_time(50 * kSecond);
  send(ann, Ping{});
  pass_time(50 * kSecond);
  EXPECT_EQ(error_of(bob, lock(F_WRLCK)), EAGAIN);
  pass_time(11 * kSecond);
  EXPECT_EQ(error_of(bob, lock(F_WRLCK)), 0);
  take_over();
  EXPECT_TRUE(run(ann, {append(file, "late")}).fenced);
  EXPECT_EQ(content(file), "");
}

TEST_F(LockTest, ABatchIsFencedWithItsGuard) {
  const auto fenced = [this, guard = ann.stream] {
    ann.stream = StreamId{static_cast<uint64_t>(ann.new_ino())};
    Batch guarded = batch(ann, {append(file, "x")});
    guarded.guards = {guard};
    return ask<Judgement>(ann, guarded).fenced;
  };
  const StreamId holder = ann.stream;
  ASSERT_TRUE(passes(ann, {lock(F_WRLCK)}));
  EXPECT_FALSE(fenced());
  pass_time(61 * kSecond);
  EXPECT_TRUE(fenced());
  send(ann, EndStream{holder});
  EXPECT_TRUE(fenced());
  EXPECT_EQ(content(file), "x");
}

}  // namespace
}  // namespace ahead::server
