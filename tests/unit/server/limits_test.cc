// What the sequencer does at the limits in docs/internals/protocol.md.
#include <fcntl.h>

#include <deque>

#include "rig.h"
#include "wire/protocol/xattrs.h"

namespace ahead::server {
namespace {

using LimitTest = Rig;

TEST_F(LimitTest, ABatchThatWouldRewriteTooMuchIsRefusedWhole) {
  const std::string label = encode_xattrs({{"user.a", std::string(60'000, 'x')}});
  std::vector<Step> steps;
  std::deque<std::string> names;
  while (names.size() * label.size() <= kMaxEntryBytes) {
    const Ino ino = ann.new_ino();
    steps.emplace_back(create(Ino::root, names.emplace_back(std::to_string(names.size())), ino));
    steps.emplace_back(Mutation{.verb = Verb::set_xattrs, .ino = ino, .data = label});
  }
  const Verdict verdict = run(ann, steps).verdict;
  ASSERT_EQ(verdict.conflicts.size(), 1);
  EXPECT_EQ(verdict.conflicts[0].error, E2BIG);
  EXPECT_TRUE(passes(bob, {name_is(Ino::root, "0", Ino{})}));
}

TEST_F(LimitTest, AResizeThatClaimsToAppendIsHeldToTheLargestSize) {
  const Ino ino = ann.new_ino();
  ASSERT_TRUE(passes(ann, {create(Ino::root, "file", ino)}));
  const Mutation resize{
      .verb = Verb::resize, .flags = Mutation::kAppend, .ino = ino, .offset = UINT64_MAX};
  const Verdict verdict = run(ann, {resize}).verdict;
  ASSERT_EQ(verdict.conflicts.size(), 1);
  EXPECT_EQ(verdict.conflicts[0].error, EFBIG);
}

// Files whose rows of locks are together more than one log entry can hold, and on each of which
// Ann's stream holds one lock.
struct ManyLocks : Rig {
  ManyLocks() {
    LocksRow row;
    for (uint64_t owner = UINT64_MAX; row.locks.size() < kMaxLocksPerFile - 1; owner--) {
      row.locks.push_back({.stream = bob.stream, .owner = owner, .offset = owner, .length = owner});
    }
    const std::string value = encode(row);
    while (files.size() * value.size() <= kMaxEntryBytes) {
      const Ino file = files.emplace_back(ann.new_ino());
      EXPECT_TRUE(passes(ann, {create(Ino::root, std::to_string(files.size()), file)}));
      EntryWriter entry;
      entry.add({locks_key(file), value});
      planted.push_back(entry.finish());
    }
    EXPECT_TRUE(store->apply(store->applied() + 1, planted));
    take_over();
    for (const Ino file : files) {
      EXPECT_TRUE(passes(ann, {Mutation{.verb = Verb::lock, .ino = file, .mode = F_RDLCK}}));
    }
  }

  size_t files_still_locked() {
    return std::ranges::count_if(files, [&](Ino file) {
      return store->latest().get(locks_key(file))->locks.size() == kMaxLocksPerFile;
    });
  }

  std::vector<Ino> files;
  std::vector<std::string> planted;
};

TEST_F(ManyLocks, AreAllFreedWhenTheirStreamEndsAndItMayEndTwice) {
  send(ann, EndStream{ann.stream});
  commit();
  EXPECT_EQ(files_still_locked(), 0);
  sequencer->disconnect(*ann.caller);
  ann.caller = std::make_shared<Caller>(Caller{ann.identity});
  ask<Welcome>(ann, Hello{.session = SessionId{2}, .connection = 1});
  send(ann, EndStream{ann.stream});
  commit();
  EXPECT_FALSE(store->latest().get(stream_key(ann.stream)));
}

TEST_F(ManyLocks, AreFreedAFewAtEachTickAndAcrossAFailover) {
  pass_time(61 * kSecond);
  EXPECT_TRUE(store->latest().get(stream_key(ann.stream))->fenced);
  EXPECT_GE(files_still_locked(), files.size() - 1 - kLocksReleasedAtOnce / kMaxLocksPerFile);
  take_over();
  for (size_t tick = 0; tick < files.size(); tick++) pass_time(1);
  EXPECT_EQ(files_still_locked(), 0);
}

TEST_F(LimitTest, WaitersForALostMappingAreFencedThoughTheirRowsFillMoreThanAnEntry) {
  const Ino index = ann.new_ino();
  ASSERT_TRUE(passes(ann, {create(Ino::root, "index", index)}));
  StreamRow busy{bob.identity.uid, SessionId{2}};
  while (busy.locked.size() < kMaxLockedFilesPerStream)
    busy.locked.push_back(Ino{UINT64_MAX - busy.locked.size()});
  const std::string value = encode(busy);
  LocksRow waiters;
  EntryWriter entry;
  std::vector<std::string> planted;
  while (waiters.locks.size() * value.size() <= kMaxEntryBytes) {
    const StreamId stream{uint64_t(bob.new_ino())};
    waiters.locks.push_back({.stream = stream, .offset = 1, .length = 1});
    entry.add({stream_key(stream), value});
    planted.push_back(entry.finish());
  }
  entry.add({locks_key(index), encode(waiters)});
  planted.push_back(entry.finish());
  ASSERT_TRUE(store->apply(store->applied() + 1, planted));
  take_over();
  sequencer->disconnect(*ann.caller);
  ann.caller = std::make_shared<Caller>(Caller{ann.identity});
  ask<Welcome>(ann, Hello{.session = SessionId{1}, .connection = 1});
  ann.stream = StreamId{uint64_t(ann.new_ino())};
  ASSERT_TRUE(passes(ann, {Mutation{.verb = Verb::lock,
                                    .flags = Mutation::kMapped,
                                    .ino = index,
                                    .mode = F_WRLCK,
                                    .length = 1}}));

  send(ann, EndStream{ann.stream});
  commit();
  EXPECT_FALSE(store->latest().get(locks_key(index)));
  for (const Lock& lock : waiters.locks)
    EXPECT_TRUE(store->latest().get(stream_key(lock.stream))->fenced);
}

TEST_F(LimitTest, AWaitToJoinALostMappingIsRefusedForAWhileThroughElections) {
  sequencer->raise_version(kNewestVersion);
  commit();
  sequencer->disconnect(*ann.caller);
  ann.caller = std::make_shared<Caller>(Caller{ann.identity});
  ask<Welcome>(ann, Hello{.session = SessionId{1}, .connection = 1});
  const Ino index = ann.new_ino();
  const auto lock = [&](uint32_t flags, uint32_t mode) {
    return Mutation{.verb = Verb::lock, .flags = flags, .ino = index, .mode = mode, .length = 1};
  };
  ASSERT_TRUE(passes(ann, {create(Ino::root, "index", index), lock(Mutation::kMapped, F_RDLCK)}));
  send(ann, EndStream{ann.stream});
  commit();

  for (int election = 0; election < 2; election++) {
    take_over();
    EXPECT_EQ(error_of(bob, lock(Mutation::kWaits, F_RDLCK)), ENOLCK);
    pass_time(9 * kSecond);
    EXPECT_EQ(error_of(bob, lock(Mutation::kWaits, F_RDLCK)), ENOLCK);
  }
  pass_time(kSecond);
  EXPECT_FALSE(store->latest().get(locks_key(index)));
  EXPECT_EQ(error_of(bob, lock(Mutation::kWaits, F_RDLCK)), 0);
}

TEST_F(LimitTest, AFullDiskTakesOnlyWhatCannotFillIt) {
  const Ino ino = ann.new_ino();
  const std::string small = encode_xattrs({{"user.a", "1"}});
  const std::string large = encode_xattrs({{"user.a", "12"}});
  const auto set_xattrs = [&](std::string_view data) {
    return Mutation{.verb = Verb::set_xattrs, .ino = ino, .data = data};
  };
  ASSERT_TRUE(passes(ann, {create(Ino::root, "f", ino), append(ino, "data"), set_xattrs(large)}));
  sequencer->tick(1, true);

  EXPECT_EQ(error_of(ann, set_xattrs(large)), ENOSPC);
  EXPECT_EQ(error_of(ann, set_xattrs(small)), 0);
  EXPECT_EQ(error_of(ann, set_xattrs("")), 0);
  EXPECT_EQ(error_of(ann, set_xattrs(small)), ENOSPC);
  EXPECT_EQ(error_of(ann, {.verb = Verb::link, .ino = ino, .folder = Ino::root, .name = "g"}),
            ENOSPC);
  EXPECT_EQ(error_of(ann, {.verb = Verb::zero, .ino = ino, .length = 1}), ENOSPC);
  for (uint64_t owner = 0; owner <= kLocksPerFileOnAFullDisk; owner++) {
    EXPECT_EQ(error_of(ann, {.verb = Verb::lock, .ino = ino, .mode = F_RDLCK, .owner = owner}),
              owner < kLocksPerFileOnAFullDisk ? 0 : ENOSPC);
  }
  EXPECT_EQ(error_of(ann, {.verb = Verb::resize, .ino = ino}), 0);
  EXPECT_EQ(error_of(ann, remove(Ino::root, "f")), 0);
}

TEST_F(LimitTest, AStreamIsRememberedForThirtyDaysOfSilence) {
  ASSERT_TRUE(passes(ann, {create(Ino::root, "file", ann.new_ino())}));
  sequencer->disconnect(*ann.caller);
  pass_time(kStreamLifetimeNanoseconds - kSecond);
  EXPECT_TRUE(store->latest().get(stream_key(ann.stream)));
  pass_time(2 * kSecond);
  EXPECT_FALSE(store->latest().get(stream_key(ann.stream)));
}

TEST_F(LimitTest, TheStreamsOfEndedDaemonsMakeRoomAndNoneOfTheirBatchesIsAppliedTwice) {
  sequencer->raise_version(kNewestVersion);
  const Ino file = ann.new_ino();
  ASSERT_TRUE(passes(ann, {create(Ino::root, "file", file)}));
  const Batch saved = batch(ann, {append(file, "once")});
  ASSERT_EQ(ask<Judgement>(ann, saved).verdict.outcome, Outcome::passed);
  uint64_t daemons = 0;
  const auto restart = [&] {
    commit();
    sequencer->disconnect(*ann.caller);
    ann.caller = std::make_shared<Caller>(Caller{ann.identity});
    ask<Welcome>(ann, Hello{.session = SessionId{++daemons}, .connection = 1});
    pass_time(kMillisecond);
  };
  for (size_t streams = 1; streams < kMaxStreamsPerUser; streams++) {
    if (streams % 5000 == 1) restart();
    ann.stream = StreamId{++ann.next};
    send(ann, batch(ann, {chmod(file, 0600)}));
  }
  restart();
  ann.stream = StreamId{++ann.next};
  ASSERT_EQ(error_of(ann, chmod(file, 0644)), EDQUOT);
  for (int seconds = 0; seconds < 70; seconds++) pass_time(kSecond);
  EXPECT_EQ(error_of(ann, chmod(file, 0644)), 0);

  take_over();  // and the first daemon was only cut off
  EXPECT_TRUE(ask<Judgement>(ann, saved).fenced);
  EXPECT_EQ(ask<Reply>(ann, Request{2, FenceStream{Ino::root, saved.stream}}).error, EACCES);
}

}  // namespace
}  // namespace ahead::server
