#include <map>
#include <random>

#include "server/rig.h"

namespace ahead::server {
namespace {

constexpr Time kStart = 1'700'000'000 * kSecond;

// Ann edits a source over a slow link, and Bob builds from it beside the servers.
struct TimestampsTest : Rig {
  TimestampsTest() {
    sequencer->raise_version(kNewestVersion);
    set_time(0);
    EXPECT_TRUE(passes(ann, {at(0, create(Ino::root, "source", source, S_IFREG | 0666))}));
  }

  void set_time(double seconds, Time error = 0) {
    sequencer->set_clock(Clock::time_point(std::chrono::nanoseconds(time(seconds) - kStart / 2)));
    sequencer->set_time_of_day(time(seconds) + error);
  }
  static Time time(double seconds) { return kStart + static_cast<Time>(seconds * kSecond); }
  static Mutation at(double seconds, Mutation mutation) {
    mutation.time = time(seconds);
    return mutation;
  }
  Time mtime(Ino ino) { return row(ino)->inode.mtime; }
  Guess attributes(Ino ino, Version more = 0) {
    return {.aspect = Aspect::attributes, .ino = ino, .value = row(ino)->inode.version + more};
  }
  void bob_builds(double seconds) {
    set_time(seconds);
    EXPECT_TRUE(passes(bob, {name_is(Ino::root, "source", source), attributes(source),
                             at(seconds, create(Ino::root, "object", object))}));
  }
  static Mutation rename_over_source() {
    return {.verb = Verb::rename,
            .folder = Ino::root,
            .name = "new",
            .to_folder = Ino::root,
            .to_name = "source"};
  }

  // As a job's process makes it.
  static Mutation by_a_job(double seconds, Mutation mutation) {
    mutation.flags |= Mutation::kHasAuthor;
    return at(seconds, mutation);
  }
  static Mutation carrier(double seconds, Ino file) {
    return by_a_job(seconds,
                    {.verb = Verb::set_attributes, .flags = Mutation::kCarriesTime, .ino = file});
  }
  // Ann's job has written a draft and then a log, and those are saved late, without its rename.
  void save_draft_and_log_late() {
    bob_builds(2);
    set_time(4);
    EXPECT_TRUE(passes(ann, {by_a_job(1, create(Ino::root, "new", other, S_IFREG | 0666)),
                             by_a_job(1.1, create(Ino::root, "log", log, S_IFREG | 0666))}));
    set_time(6);
  }
  void rename_draft_late() {
    set_time(8);
    EXPECT_TRUE(
        passes(ann, {by_a_job(1.2, rename_over_source()), carrier(1.2, other), carrier(1.1, log)}));
  }
  void fail_over(double seconds, Time error = 0) {
    take_over();
    set_time(seconds, error);
  }

  const Ino source = ann.new_ino(), other = ann.new_ino(), log = ann.new_ino(),
            object = bob.new_ino();
};

TEST_F(TimestampsTest, AnEditThatNobodyHasOvertakenKeepsItsTime) {
  bob_builds(1);
  set_time(9);
  EXPECT_TRUE(passes(ann, {attributes(source)}));
  EXPECT_TRUE(passes(ann, {at(2, append(source, "x")), attributes(source, 1)}));
  EXPECT_EQ(mtime(source), time(2));
}

TEST_F(TimestampsTest, ALateEditIsNewerThanWhatWasBuiltMeanwhile) {
  bob_builds(2);
  set_time(4);
  EXPECT_TRUE(passes(ann, {attributes(source)}));
  EXPECT_TRUE(passes(ann, {at(1, append(source, "x"))}));
  EXPECT_GT(mtime(source), mtime(object));
}

TEST_F(TimestampsTest, HavingSeenTheFirstTimeIsAWrongGuess) {
  bob_builds(2);
  set_time(4);
  EXPECT_FALSE(passes(ann, {at(1, append(source, "x")), attributes(source, 1)}));
}

TEST_F(TimestampsTest, WhatFollowsALateEditStaysNewerUntilTheStreamHasCaughtUp) {
  bob_builds(2);
  set_time(4);
  EXPECT_TRUE(passes(ann, {at(1, append(source, "x"))}));
  set_time(6);
  connect(ann);
  EXPECT_TRUE(passes(ann, {at(1.5, create(Ino::root, "other", other))}));
  EXPECT_GT(mtime(other), mtime(source));
  EXPECT_TRUE(passes(ann, {at(5, append(other, "x")), attributes(other, 1)}));
}

// Ann's job outlasts its daemon, and goes on with a new stream.
struct SuccessionTest : TimestampsTest {
  void rejoin(bool has_former_reads) {
    succession = {.first_stream = ann.stream,
                  .former_stream = ann.stream,
                  .has_former_reads = has_former_reads};
    ann.stream = StreamId{++ann.next};
  }
  bool passes_as_successor(User& user, const std::vector<Step>& steps) {
    Batch sent = batch(user, steps);
    sent.succession = succession;
    return ask<Judgement>(user, sent).verdict.outcome == Outcome::passed;
  }

  Succession succession;
};

TEST_F(SuccessionTest, AJobsOwnReadsMakeNoEditLate) {
  set_time(2);
  EXPECT_TRUE(passes(ann, {attributes(source)}));
  rejoin(false);
  ask<Reply>(
      ann, Request{2, ReportReads{
                          {{source, "", ReportReads::kNow}}, ann.stream, succession.first_stream}});
  EXPECT_TRUE(passes_as_successor(ann, {attributes(source)}));
  EXPECT_TRUE(passes_as_successor(ann, {at(1, append(source, "x")), attributes(source, 1)}));
}

TEST_F(SuccessionTest, WhatFollowsALateEditOfTheFormerStreamStaysNewer) {
  bob_builds(2);
  set_time(4);
  EXPECT_TRUE(passes(ann, {at(1, append(source, "x"))}));
  rejoin(false);
  EXPECT_TRUE(passes_as_successor(ann, {at(1.5, create(Ino::root, "other", other))}));
  EXPECT_GT(mtime(other), mtime(source));
}

TEST_F(SuccessionTest, AFormerMarkOutlastsAFailoverOnlyIfTheLeasedReadsAreKnown) {
  set_time(1);
  EXPECT_TRUE(passes(ann, {by_a_job(1, create(Ino::root, "log", log))}));
  fail_over(4);
  rejoin(false);
  const std::vector<Step> edit{by_a_job(2, append(log, "x")), attributes(log, 1)};
  EXPECT_FALSE(passes_as_successor(ann, edit));
  succession.has_former_reads = true;
  EXPECT_TRUE(passes_as_successor(ann, edit));
}

TEST_F(SuccessionTest, NobodySucceedsAnotherUsersStream) {
  bob_builds(2);
  set_time(4);
  succession = {.first_stream = bob.stream, .former_stream = bob.stream, .has_former_reads = true};
  EXPECT_TRUE(passes_as_successor(ann, {at(1, append(source, "x"))}));
  EXPECT_GT(mtime(source), mtime(object));
}

TEST_F(TimestampsTest, ALateRenameTakesTheWritesBeforeItAlong) {
  bob_builds(2);
  set_time(4);
  EXPECT_TRUE(passes(ann, {at(1, create(Ino::root, "new", other)), at(1, rename_over_source())}));
  EXPECT_GT(mtime(other), mtime(object));
}

TEST_F(TimestampsTest, ACarriedFileGetsTheTimeAtWhichItsWriteWasSaved) {
  save_draft_and_log_late();
  rename_draft_late();
  EXPECT_EQ(mtime(other), time(4));
  EXPECT_EQ(mtime(log), time(4) + 1);
}

TEST_F(TimestampsTest, AChmodBeforeALateRenameKeepsItsTimeSoThatTheRenamersLookHolds) {
  save_draft_and_log_late();
  set_time(8);
  EXPECT_TRUE(passes(ann, {by_a_job(1.15, chmod(other, 0755)), attributes(other, 1),
                           by_a_job(1.2, rename_over_source()), carrier(1.2, other)}));
  EXPECT_GT(mtime(other), mtime(object));
}

TEST_F(TimestampsTest, NoCarriedTimeMovesIfAColleagueHasSeenOne) {
  save_draft_and_log_late();
  EXPECT_TRUE(passes(bob, {attributes(log)}));
  rename_draft_late();
  EXPECT_EQ(mtime(other), time(1));
  EXPECT_EQ(mtime(log), time(1.1));
}

TEST_F(TimestampsTest, HavingSeenACarriedTimeAfterTheRenameIsAWrongGuess) {
  save_draft_and_log_late();
  EXPECT_FALSE(passes(ann, {by_a_job(1.2, rename_over_source()), carrier(1.2, other),
                            carrier(1.1, log), attributes(log, 1)}));
}

TEST_F(TimestampsTest, ALateRenameByItselfMovesNoSavedTime) {
  save_draft_and_log_late();
  EXPECT_TRUE(passes(ann, {at(1.2, rename_over_source())}));
  EXPECT_EQ(mtime(other), time(1));
}

TEST_F(TimestampsTest, ALateRenameKeepsTheTimeOfAFileThatWasSavedBefore) {
  set_time(0.5);
  EXPECT_TRUE(passes(ann, {at(0.1, create(Ino::root, "new", other))}));
  bob_builds(2);
  set_time(4);
  EXPECT_TRUE(passes(ann, {at(1, rename_over_source())}));
  EXPECT_EQ(mtime(other), time(0.1));
}

TEST_F(TimestampsTest, AReportedReadCountsAsAGuessDoes) {
  set_time(3);
  ask<Reply>(bob, Request{1, ReportReads{{{source, "", time(2)}}}});
  set_time(4);
  EXPECT_TRUE(passes(ann, {at(1, append(source, "x"))}));
  EXPECT_EQ(mtime(source), time(4));
}

TEST_F(TimestampsTest, OnlyWhatFollowsFromALateEditIsRestampedWithIt) {
  const auto by = [](uint32_t author, double heard, Mutation mutation) {
    mutation.flags |= Mutation::kHasAuthor;
    mutation.author = author;
    mutation.heard = time(heard);
    return mutation;
  };
  const Ino own = ann.new_ino(), told = ann.new_ino();
  bob_builds(2);
  set_time(4);
  EXPECT_TRUE(passes(ann, {by(1, 0, at(1, append(source, "x"))),
                           by(2, 0.5, at(1.1, create(Ino::root, "other", other))),
                           by(1, 0, at(1.2, create(Ino::root, "own", own))),
                           by(3, 1, at(1.3, create(Ino::root, "told", told)))}));
  EXPECT_EQ(mtime(other), time(1.1));
  EXPECT_GT(mtime(own), mtime(source));
  EXPECT_GT(mtime(told), mtime(source));
}

TEST_F(TimestampsTest, NoTimeLiesInTheFutureOrGoesBack) {
  set_time(4);
  EXPECT_TRUE(passes(ann, {at(1000, append(source, "x"))}));
  EXPECT_EQ(mtime(source), time(4));
  EXPECT_TRUE(passes(bob, {at(3, append(source, "x"))}));
  EXPECT_GT(mtime(source), time(4));
}

TEST_F(TimestampsTest, SettingTheServersClockBackDoesNotMakeEverythingLate) {
  bob_builds(2);
  set_time(4, -300 * kSecond);
  EXPECT_TRUE(passes(ann, {at(-297, append(source, "x"))}));
  EXPECT_EQ(mtime(source), time(-297));
}

TEST_F(TimestampsTest, AnEditThatIsDelayedAcrossAFailoverIsStillLate) {
  bob_builds(2);
  fail_over(4);
  EXPECT_TRUE(passes(ann, {by_a_job(1, append(source, "x"))}));
  EXPECT_GT(mtime(source), mtime(object));
}

TEST_F(TimestampsTest, WhatOnlyItsJobHasUsedKeepsItsTimesAcrossAFailover) {
  const Ino folder = ann.new_ino();
  EXPECT_TRUE(passes(ann, {by_a_job(0, append(source, "x")),
                           by_a_job(0, create(Ino::root, "out", folder, S_IFDIR | 0777))}));
  fail_over(4);
  EXPECT_TRUE(passes(ann, {by_a_job(1, append(source, "x")), attributes(source, 1),
                           by_a_job(2, create(folder, "new", other))}));
  EXPECT_EQ(mtime(other), time(2));
}

TEST_F(TimestampsTest, AColleaguesReadOfAJobsOwnFileIsSavedBeforeItIsAnswered) {
  EXPECT_TRUE(passes(ann, {by_a_job(0, append(source, "x"))}));
  set_time(2);
  send(bob, batch(bob, {attributes(source)}));
  EXPECT_TRUE(bob.heard.empty());
  commit();
  fail_over(4);
  EXPECT_TRUE(passes(ann, {by_a_job(1, append(source, "x"))}));
  EXPECT_EQ(mtime(source), time(4));
}

TEST_F(TimestampsTest, AColleaguesLookInAJobsOwnFolderOutlastsAFailover) {
  const Ino folder = ann.new_ino();
  EXPECT_TRUE(passes(ann, {by_a_job(0, create(Ino::root, "out", folder, S_IFDIR | 0777))}));
  set_time(2);
  ask<Reply>(bob, Request{1, ReportReads{{{folder, "new", ReportReads::kNow}}}});
  // This does not make it private again, since the look came after its time.
  EXPECT_TRUE(passes(ann, {by_a_job(1, create(folder, "unrelated", ann.new_ino()))}));
  fail_over(4);
  EXPECT_TRUE(passes(ann, {by_a_job(1.5, create(folder, "new", other))}));
  EXPECT_EQ(mtime(other), time(4));
}

TEST_F(TimestampsTest, ALateRenameCarriesAFileThatAnEarlierSequencerSavedLate) {
  save_draft_and_log_late();
  fail_over(7);
  rename_draft_late();
  EXPECT_GT(mtime(other), mtime(object));
}

TEST_F(TimestampsTest, AReadThatIsYetToBeAnsweredIsToldWhatWasNoted) {
  set_time(2);
  const Reply reply =
      ask<Reply>(bob, Request{1, ReportReads{{{Ino::root, "source", ReportReads::kNow}}}});
  EXPECT_EQ(std::ranges::count(reply.facts.inodes, source, &Inode::ino), 1);
  set_time(4);
  EXPECT_TRUE(passes(ann, {at(1, append(source, "x"))}));
  EXPECT_EQ(mtime(source), time(4));
}

TEST_F(TimestampsTest, TimesByAClockThatHasBeenSetBackStayTrueForAWhile) {
  set_time(4, -300 * kSecond);
  EXPECT_TRUE(passes(ann, {at(3.9, append(source, "x")), attributes(source, 1)}));
  EXPECT_TRUE(passes(ann, {at(-296, append(source, "x")), attributes(source, 1)}));
  set_time(2000, -300 * kSecond);
  EXPECT_TRUE(passes(ann, {at(2000, append(source, "x"))}));
  EXPECT_EQ(mtime(source), time(1700));
}

TEST_F(TimestampsTest, ATimeByTheOldClockIsStillCheckedAgainstLaterReads) {
  set_time(2, -300 * kSecond);
  EXPECT_TRUE(passes(bob, {attributes(source)}));
  EXPECT_FALSE(passes(ann, {at(1, append(source, "x")), attributes(source, 1)}));
}

TEST(ReadTimes, AFullTableErrsOnlyTowardsLaterTimes) {
  ReadTimes table(4, 0);
  std::map<std::pair<Ino, StreamId>, Time> truth;
  std::mt19937 random(1);
  for (Time now = kSecond; now < 20 * kSecond; now += kMillisecond) {
    const Ino ino{random() % 40};
    const StreamId reader{random() % 3};
    const Time at = now - random() % kSecond;
    table.note(ReadTimes::fact_of(ino), reader, at);
    table.flush();
    truth[{ino, reader}] = std::max(truth[{ino, reader}], at);
    const Ino asked{random() % 40};
    for (const StreamId other : {StreamId{0}, StreamId{2}}) {
      ASSERT_GE(table.last_read(ReadTimes::fact_of(asked), StreamId{1}), (truth[{asked, other}]));
    }
  }
}

// A change to that file would be restamped, and a job that had seen its time rolled back.
TEST(ReadTimes, AColleaguesReadsOfMillionsOfOtherFilesDoNotCount) {
  ReadTimes table(kReadTimeBuckets, 0);
  for (uint64_t ino = 100; ino < 2'000'000; ino++)
    table.note(ReadTimes::fact_of(Ino{ino}), StreamId{2}, 60 * kSecond);
  table.flush();
  for (uint64_t ino = 0; ino < 100; ino++)
    ASSERT_EQ(table.last_read(ReadTimes::fact_of(Ino{ino}), StreamId{1}), 0);
}

TEST(ReadTimes, AStreamsOwnReadsNeverCountEvenOnceEvicted) {
  ReadTimes table(1, 0);
  for (uint64_t ino = 0; ino < 100; ino++)
    table.note(ReadTimes::fact_of(Ino{ino}), StreamId{1}, 60 * kSecond + ino);
  table.flush();
  EXPECT_LT(table.last_read(ReadTimes::fact_of(Ino{3}), StreamId{1}), kSecond);
}

}  // namespace
}  // namespace ahead::server
