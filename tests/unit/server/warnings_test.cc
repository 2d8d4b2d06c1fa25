#include "server/rig.h"

namespace ahead::server {
namespace {

using namespace std::chrono_literals;

constexpr std::chrono::nanoseconds kPatience(kLongestWarning);

// Ann's job uses /include/common.h, while Bob changes that folder.
struct WarningTest : Rig {
  WarningTest() {
    sequencer->raise_version(kNewestVersion);
    connect(ann), connect(bob);
    run(bob,
        {create(Ino::root, "include", folder, S_IFDIR | 0777), create(folder, "common.h", header)});
    wait(1h);
    ask_for(ann, {status, name});
  }

  Time time_of_day() const { return std::chrono::nanoseconds(now.time_since_epoch()).count(); }
  void wait(Clock::duration time) {
    sequencer->set_clock(now += time);
    sequencer->set_time_of_day(time_of_day());
  }
  void ask_for(User& user, const std::vector<Subject>& facts) {
    send(user, AskWarnings{user.stream, facts});
  }
  Batch new_file(User& user) {
    const std::string text = std::to_string(user.next);
    Mutation creation = create(folder, text, user.new_ino());
    creation.time = time_of_day();
    return batch(user, {creation});
  }
  // Nothing is saved until commit().
  bool is_judged(User& user, const Batch& sent) {
    Respond respond = [](const ToClient&) {};
    std::shared_ptr<ContentJob> job;
    return sequencer->try_handle(user.caller, sent, respond, job).kind ==
           Sequencer::Progress::Kind::done;
  }
  bool is_woken() { return !sequencer->take_woken().empty(); }
  template <class Message>
  Message last_heard(User& user) {
    const std::vector<ToClient> heard = std::exchange(user.heard, {});
    return std::get<Message>(heard.at(heard.size() - 1));
  }
  Warning warning_of(const Batch& sent) {
    commit();
    EXPECT_FALSE(is_judged(bob, sent));
    return last_heard<Warning>(ann);
  }
  WarningEnd let_through(const Warning& warning, const Batch& sent) {
    send(ann, Mark{ann.stream, warning.id});
    EXPECT_TRUE(is_woken() && is_judged(bob, sent));
    commit();
    return last_heard<WarningEnd>(ann);
  }

  const Ino folder = bob.new_ino(), header = bob.new_ino();
  const Subject status{Aspect::attributes, folder}, name{Aspect::name, folder, "common.h"};
  Clock::time_point now;
};

TEST_F(WarningTest, AWriterWaitsForTheMarkAndForTheBatchesAheadOfIt) {
  const Batch removal = batch(bob, {remove(folder, "common.h")});
  const Warning warning = warning_of(removal);
  EXPECT_EQ(
      warning.facts,
      (std::vector<Subject>{name, {Aspect::access, header}, status, {Aspect::attributes, header}}));
  EXPECT_TRUE(warning.foretold.empty());
  send(ann, Mark{ann.stream, warning.id, ann.batches + 1});
  EXPECT_FALSE(is_woken() || is_judged(bob, removal));
  EXPECT_TRUE(passes(ann, {name_is(folder, "common.h", header)}));
  EXPECT_TRUE(is_woken() && is_judged(bob, removal));
  EXPECT_TRUE(ann.heard.empty());
  commit();
  const WarningEnd end = last_heard<WarningEnd>(ann);
  EXPECT_EQ(end.facts.names.at(0).names.at(0).ino, Ino::none);
  EXPECT_EQ(end.clock.value_or(Date{}).time, time_of_day());
}

TEST_F(WarningTest, AFolderGetsItsForetoldTimesEvenIfTheWritersClockIsBehind) {
  const Batch creation = new_file(bob);
  wait(1s);
  ASSERT_TRUE(passes(
      ann,
      {Guess{
          Aspect::content, folder, {}, row(folder).value_or(InodeRow{}).inode.content_version}}));
  wait(1s);
  const Warning warning = warning_of(creation);
  EXPECT_EQ(warning.foretold.at(0).mtime, time_of_day());
  wait(60ms);
  const WarningEnd end = let_through(warning, creation);
  EXPECT_TRUE(end.came_true);
  EXPECT_EQ(warning.foretold, end.facts.inodes);
}

TEST_F(WarningTest, AListingMeanwhileStillMakesTheChangeLate) {
  const Batch creation = new_file(bob);
  const Warning warning = warning_of(creation);
  wait(30ms);
  ASSERT_TRUE(passes(
      ann, {Guess{Aspect::content, folder, {}, warning.foretold.at(0).content_version - 1}}));
  wait(30ms);
  const WarningEnd end = let_through(warning, creation);
  EXPECT_FALSE(end.came_true);
  EXPECT_EQ(end.facts.inodes.at(0).mtime, time_of_day());
}

TEST_F(WarningTest, NeitherAJobsChangeNorANewModeIsForetold) {
  Batch of_a_job = new_file(bob);
  of_a_job.assumed_groups.emplace();
  for (const Batch& sent : {of_a_job, batch(bob, {chmod(folder, 0775)})}) {
    const Warning warning = warning_of(sent);
    EXPECT_TRUE(warning.foretold.empty());
    EXPECT_FALSE(let_through(warning, sent).came_true);
  }
}

TEST_F(WarningTest, ASilentJobDelaysOneBatchAndIsWarnedAgainOnceItAnswers) {
  const Batch first = new_file(bob);
  const Warning warning = warning_of(first);
  wait(kPatience - 1ms);
  EXPECT_FALSE(is_woken());
  wait(1ms);
  EXPECT_TRUE(is_woken() && is_judged(bob, first));
  wait(1min);
  EXPECT_TRUE(is_judged(bob, new_file(bob)));
  send(ann, Mark{ann.stream, warning.id});
  EXPECT_FALSE(is_judged(bob, new_file(bob)));
}

TEST_F(WarningTest, TwoJobsDoNotWaitForEachOther) {
  ask_for(bob, {status});
  const Batch bobs = new_file(bob);
  const Warning warning = warning_of(bobs);
  EXPECT_TRUE(is_judged(ann, new_file(ann)));
  EXPECT_FALSE(let_through(warning, bobs).came_true);
}

TEST_F(WarningTest, AJobWhoseBatchWaitsForALeaseIsStillWaitedFor) {
  ask<LeaseNews>(bob, KeepLeases{.asked_at = 1, .wanted = {Ino::root}});
  const Batch creation = new_file(bob);
  warning_of(creation);
  EXPECT_FALSE(is_judged(ann, batch(ann, {create(Ino::root, "object", ann.new_ino())})));
  EXPECT_FALSE(is_woken() || is_judged(bob, creation));
}

TEST_F(WarningTest, ALongCopyWaitsForAboutASecondInAll) {
  Clock::duration waited{};
  for (int file = 0; file < 1000; file++, wait(5ms)) {
    const Batch creation = new_file(bob);
    if (is_judged(bob, creation)) continue;
    wait(60ms), waited += 60ms;
    let_through(last_heard<Warning>(ann), creation);
  }
  EXPECT_TRUE(waited >= 1s && waited <= 1500ms);
  wait(1s);
  EXPECT_FALSE(is_judged(bob, new_file(bob)));
}

TEST_F(WarningTest, EitherSideMayHangUp) {
  warning_of(new_file(bob));
  sequencer->disconnect(*bob.caller);
  EXPECT_FALSE(last_heard<WarningEnd>(ann).came_true);
  EXPECT_TRUE(is_woken());
  connect(bob);
  const Batch again = new_file(bob);
  EXPECT_EQ(warning_of(again).foretold.size(), 1);
  sequencer->disconnect(*ann.caller);
  EXPECT_TRUE(is_woken() && is_judged(bob, again));
}

TEST_F(WarningTest, AJobGetsHoldsUntilItsMarkAndAgainAfterTheChange) {
  const auto hold = [&] {
    Batch guess = batch(
        ann,
        {Guess{Aspect::attributes, folder, {}, row(folder).value_or(InodeRow{}).inode.version}});
    guess.hold = 100 * kMillisecond;
    return ask<Judgement>(ann, guess).verdict.held > 0;
  };
  const Batch creation = new_file(bob);
  const Warning warning = warning_of(creation);
  EXPECT_TRUE(hold());
  send(ann, Mark{ann.stream, warning.id});
  EXPECT_FALSE(is_judged(bob, creation) || hold());
  wait(100ms);
  EXPECT_TRUE(is_judged(bob, creation));
  commit();
  EXPECT_TRUE(hold());
}

TEST_F(WarningTest, OneWhoIsShutOutHearsNothingAndDelaysNobody) {
  const Batch closing = batch(bob, {chmod(folder, 0700)});
  let_through(warning_of(closing), closing);
  const Batch creation = new_file(bob);  // anybody may stat the folder, but not list it
  EXPECT_TRUE(let_through(warning_of(creation), creation).facts.names.empty());

  ask_for(ann, {});
  ASSERT_TRUE(passes(bob, {chmod(folder, 0755)}));
  ask_for(ann, {name, {Aspect::attributes, header}});
  EXPECT_TRUE(is_judged(bob, batch(bob, {chmod(folder, 0700)})));
  EXPECT_TRUE(is_judged(bob, batch(bob, {remove(folder, "common.h")})));
  commit();
  EXPECT_TRUE(ann.heard.empty());
}

TEST_F(WarningTest, AUserWithTooManyJobsCrowdsOutOnlyHerOwn) {
  for (uint64_t job = 0; job < 2 * Warnings::kMostJobsOfUser; job++)
    send(ann, AskWarnings{StreamId{job}, {status}});
  User carl{{.uid = 1002, .gid = 1002}};
  connect(carl), ask_for(carl, {status});
  EXPECT_FALSE(is_judged(bob, new_file(bob)));
  EXPECT_EQ(ann.heard.size(), Warnings::kMostJobsOfUser);
  EXPECT_EQ(carl.heard.size(), 1);
}

}  // namespace
}  // namespace ahead::server
