#include "server/rig.h"

namespace ahead::server {
namespace {

using namespace std::chrono_literals;
using Kind = Sequencer::Progress::Kind;

constexpr std::chrono::nanoseconds kTerm(kLeaseTermNanoseconds);

// Ann reads Bob's files, which are in /top/below.
struct ReadLeaseTest : Rig {
  ReadLeaseTest() {
    sequencer->raise_version(kNewestVersion);
    connect(ann), connect(bob);
    run(bob,
        {create(Ino::root, "top", top, S_IFDIR | 0777), create(top, "below", below, S_IFDIR | 0777),
         create(below, "f", file, S_IFREG | 0666), create(Ino::root, "g", other)});
    wait(1h);
  }

  void wait(Clock::duration time) {
    sequencer->set_clock(now += time);
    sequencer->set_time_of_day(std::chrono::nanoseconds(now.time_since_epoch()).count());
    pass_time(0);
  }
  Cover take(User& user, Ino folder) {
    return ask<LeaseNews>(user, KeepLeases{.asked_at = 1, .wanted = {folder}}).granted.at(0).cover;
  }
  // Tries Bob's batch, or the last one again. Returns whether it has been judged.
  bool goes_through(const std::vector<Step>& steps = {}) {
    if (!steps.empty()) pending = batch(bob, steps);
    Respond respond = [](ToClient) {};
    std::shared_ptr<ContentJob> job;
    Kind kind{};
    do {
      if (job) job->run();
      kind = sequencer->try_handle(bob.caller, pending, respond, job).kind;
    } while (kind == Kind::needs_content);
    commit();
    return kind == Kind::done;
  }
  bool is_woken() { return !sequencer->take_woken().empty(); }
  LeaseNews news(User& user) { return std::get<LeaseNews>(std::exchange(user.heard, {}).at(0)); }

  const Ino top = bob.new_ino(), below = bob.new_ino(), file = bob.new_ino(), other = bob.new_ino();
  Clock::time_point now;
  ToServer pending;
};

TEST_F(ReadLeaseTest, AWriterWaitsForTheHoldersAnswerAndNothingElseDoes) {
  EXPECT_EQ(take(ann, below), Cover::files);
  EXPECT_TRUE(goes_through({append(other, "x")}));
  EXPECT_FALSE(goes_through({append(file, "x")}));
  const LeaseNews recall = news(ann);
  EXPECT_TRUE(recall.awaits_answer);
  EXPECT_EQ(recall.recalled.at(0).cover, Cover::names);
  EXPECT_TRUE(passes(ann, {name_is(below, "f", file), create(Ino::root, "h", ann.new_ino())}));
  EXPECT_EQ(content(file), "");
  EXPECT_FALSE(is_woken());
  send(ann, KeepLeases{.given_back = recall.recalled});
  EXPECT_TRUE(is_woken() && goes_through());
  EXPECT_EQ(content(file), "x");
}

TEST_F(ReadLeaseTest, ASilentHolderIsWaitedForToTheEndOfItsTermAndOnlyOnce) {
  take(ann, below), take(ann, Ino::root);
  sequencer->disconnect(*ann.caller);
  EXPECT_FALSE(goes_through({append(file, "x")}));
  wait(kTerm - 1ms);
  EXPECT_FALSE(is_woken());
  wait(1ms);
  EXPECT_TRUE(is_woken() && goes_through());
  EXPECT_TRUE(goes_through({append(other, "x")}));
}

TEST_F(ReadLeaseTest, AnIdleHolderIsToldBeforeItsNextRenewal) {
  take(ann, below);
  wait(kTerm);
  EXPECT_TRUE(goes_through({remove(below, "f")}));
  send(ann, KeepLeases{.asked_at = 2});
  const LeaseNews first = news(ann);
  EXPECT_TRUE(!first.awaits_answer && first.recalled.at(0).cover == Cover::nothing);
}

TEST_F(ReadLeaseTest, ABatchThatFailsRecallsNothing) {
  take(ann, below);
  EXPECT_TRUE(goes_through({append(file, "x"), name_is(below, "f", other)}));
  EXPECT_TRUE(ann.heard.empty());
}

TEST_F(ReadLeaseTest, AWritersOwnLeasesStayButForAFolderThatItMoves) {
  take(bob, below);
  EXPECT_TRUE(goes_through({append(file, "x"), remove(below, "f")}));
  EXPECT_FALSE(goes_through({Mutation{
      .verb = Verb::rename, .folder = top, .name = "below", .to_folder = top, .to_name = "new"}}));
}

TEST_F(ReadLeaseTest, ABusyFolderIsLeasedOnlyToItsWriterAndForLongerEachTime) {
  for (const auto pause : {1s, 2s, 4s}) {
    EXPECT_EQ(take(ann, below), Cover::files);
    EXPECT_FALSE(goes_through({append(file, "x")}));
    EXPECT_EQ(take(bob, below), Cover::nothing);
    send(ann, KeepLeases{.given_back = {{below, Cover::names}}});
    EXPECT_TRUE(goes_through());
    EXPECT_EQ(take(bob, below), Cover::files);
    wait(pause - 1ms);
    EXPECT_EQ(take(ann, below), Cover::names);
    wait(1ms);
  }
}

TEST_F(ReadLeaseTest, ClosingAFolderAboveEndsALeaseAndLeavesNoWayToHearMore) {
  take(ann, below);
  EXPECT_TRUE(goes_through({chmod(top, 0755)}));
  EXPECT_FALSE(goes_through({chmod(top, 0700)}));
  send(ann, KeepLeases{.given_back = news(ann).recalled});
  EXPECT_TRUE(goes_through());
  wait(1min);
  EXPECT_EQ(take(ann, below), Cover::nothing);
  EXPECT_TRUE(goes_through({append(file, "x")}) && ann.heard.empty());
  EXPECT_EQ(counters.leased_folders, 0);
}

TEST_F(ReadLeaseTest, ANewSequencerWaitsOutATermOnlyIfLeasesWereInUse) {
  take(ann, below);
  take_over();
  sequencer->take_office(now);
  wait(kTerm - 1ms);
  EXPECT_FALSE(goes_through({append(file, "x")}));
  wait(1ms);
  EXPECT_TRUE(is_woken() && goes_through());
  wait(1min);
  take_over();
  sequencer->take_office(now);
  wait(20ms);
  EXPECT_TRUE(goes_through({append(file, "x")}));
}

TEST_F(ReadLeaseTest, NoTermIsGrantedBeforeTheLogSaysSo) {
  send(ann, KeepLeases{.asked_at = 1, .wanted = {below}});
  EXPECT_TRUE(ann.heard.empty());
}

TEST_F(ReadLeaseTest, AHolderCountsAsReadingUntilItHasAnswered) {
  take(ann, below);
  Mutation edit = append(file, "x");
  edit.time = std::chrono::nanoseconds(now.time_since_epoch()).count();
  EXPECT_FALSE(goes_through({edit}));
  wait(60ms);
  send(ann, KeepLeases{.given_back = {{below, Cover::names}}});
  EXPECT_TRUE(goes_through());
  EXPECT_EQ(row(file)->inode.mtime, edit.time + 60 * kMillisecond);
}

TEST_F(ReadLeaseTest, AJobsPrivateFileIsNotLeasedToOthersAndItsWritesRecallNothing) {
  Mutation edit = append(file, "x");
  edit.flags |= Mutation::kHasAuthor;
  edit.time = std::chrono::nanoseconds(now.time_since_epoch()).count();
  EXPECT_TRUE(goes_through({edit}));
  EXPECT_EQ(take(ann, below), Cover::files);
  const FetchVersions question{{{below, Cover::files}}};
  EXPECT_TRUE(fetch(ann, question).versions.at(0).files.empty());
  EXPECT_EQ(fetch(bob, question).versions.at(0).files.size(), 1);
  EXPECT_TRUE(goes_through({edit}));
}

TEST_F(ReadLeaseTest, APrivateFileThatIsAskedForIsLeasedAndRecalled) {
  Mutation edit = append(file, "x");
  edit.flags |= Mutation::kHasAuthor;
  edit.time = std::chrono::nanoseconds(now.time_since_epoch()).count();
  EXPECT_TRUE(goes_through({edit}));
  ask<LeaseNews>(ann, KeepLeases{.asked_at = 1, .wanted = {below}, .wanted_files = {file}});
  const FetchVersions question{.folders = {{below, Cover::files}}, .files = {file, other, top}};
  const std::vector<InodeVersions> files = fetch(ann, question).versions.at(0).files;
  ASSERT_EQ(files.size(), 1);  // the others have no name there
  EXPECT_EQ(files[0].ino, file);
  EXPECT_FALSE(goes_through({edit}));
}

TEST_F(ReadLeaseTest, AMissOfOnesOwnPrivateFileLeavesAColleaguesPrivate) {
  const Ino anns = ann.new_ino();
  ASSERT_TRUE(passes(ann, {create(below, "anns", anns)}));
  wait(1h);
  Mutation edit = append(file, "x"), own = append(anns, "x");
  for (Mutation* const one : {&edit, &own}) {
    one->flags |= Mutation::kHasAuthor;
    one->time = std::chrono::nanoseconds(now.time_since_epoch()).count();
  }
  EXPECT_TRUE(goes_through({edit}));
  ASSERT_TRUE(passes(ann, {own}));
  ask<LeaseNews>(ann, KeepLeases{.asked_at = 1, .wanted = {below}, .wanted_files = {anns, file}});
  EXPECT_NE(row(file)->private_to, StreamId{});
  ask<LeaseNews>(ann, KeepLeases{.asked_at = 2, .wanted = {below}, .wanted_files = {file, anns}});
  EXPECT_EQ(row(file)->private_to, StreamId{});
}

TEST_F(ReadLeaseTest, AFileWithTwoNamesIsRecalledUnderBothAndEvenFromWhoeverRemovesTheOther) {
  EXPECT_TRUE(
      goes_through({Mutation{.verb = Verb::link, .ino = file, .folder = top, .name = "l"}}));
  wait(1h);
  FetchVersions question{{{top, Cover::files}}};
  EXPECT_TRUE(fetch(ann, question).versions.at(0).files.empty());
  question.with_linked_files = true;
  EXPECT_EQ(fetch(ann, question).versions.at(0).files.size(), 1);

  take(ann, top), take(bob, top), take(bob, below);
  EXPECT_FALSE(goes_through({append(file, "x")}));
  send(ann, KeepLeases{.given_back = news(ann).recalled});
  EXPECT_TRUE(goes_through());
  EXPECT_FALSE(goes_through({remove(below, "f")}));
  const LeaseNews recall = news(bob);
  ASSERT_EQ(recall.recalled.size(), 1);
  EXPECT_EQ(recall.recalled[0].folder, top);
  send(bob, KeepLeases{.given_back = recall.recalled});
  EXPECT_TRUE(goes_through());
}

TEST_F(ReadLeaseTest, AStreamThatEndsAndComesBackHasNoPrivateFiles) {
  Mutation edit = append(file, "x");
  edit.flags |= Mutation::kHasAuthor;
  edit.time = std::chrono::nanoseconds(now.time_since_epoch()).count();
  EXPECT_TRUE(goes_through({edit}));
  send(bob, EndStream{bob.stream});
  commit();
  take_over();
  wait(1min);
  EXPECT_EQ(take(ann, below), Cover::files);
  EXPECT_EQ(fetch(ann, FetchVersions{{{below, Cover::files}}}).versions.at(0).files.size(), 1);
  EXPECT_TRUE(goes_through({append(other, "x")}));
  EXPECT_FALSE(goes_through({edit}));
}

TEST_F(ReadLeaseTest, ThousandsOfHoldersAreRecalledAtOnce) {
  std::deque<User> readers;
  for (uint32_t uid = 2000; uid < 4400; uid++) {
    connect(readers.emplace_back(User{{.uid = uid}}));
    take(readers.back(), below);
  }
  EXPECT_FALSE(goes_through({append(file, "x")}));
  for (User& reader : readers) {
    EXPECT_FALSE(is_woken());
    send(reader, KeepLeases{.given_back = news(reader).recalled});
  }
  EXPECT_TRUE(is_woken() && goes_through());
}

TEST_F(ReadLeaseTest, ReadsUnderALeaseWhoseTermIsOverMakeAnEarlierChangeLate) {
  const Time made = std::chrono::nanoseconds(now.time_since_epoch()).count();
  Mutation edit = append(file, "x"), creation = create(top, "new", bob.new_ino());
  edit.time = creation.time = made;
  take(ann, below);
  wait(20s);
  EXPECT_TRUE(goes_through({edit}));
  EXPECT_GT(row(file)->inode.mtime, made + kLeaseTermNanoseconds);

  bob.stream = StreamId{++bob.next};
  take(ann, top);
  wait(20s);
  EXPECT_TRUE(goes_through({creation}));
  EXPECT_GT(row(creation.ino)->inode.mtime, made + 20 * kSecond);
}

TEST_F(ReadLeaseTest, NothingBelowAFolderIsLeasedWhileABatchWaitsToCloseOrMoveIt) {
  const Ino beside = bob.new_ino(), deeper = bob.new_ino();
  run(bob, {create(top, "beside", beside, S_IFDIR | 0777),
            create(beside, "deeper", deeper, S_IFDIR | 0777)});
  const Mutation move{.verb = Verb::rename,
                      .folder = Ino::root,
                      .name = "top",
                      .to_folder = Ino::root,
                      .to_name = "moved"};
  for (const Mutation& change : {move, chmod(top, 0700)}) {
    wait(1h);
    ASSERT_EQ(take(ann, below), Cover::files);
    EXPECT_FALSE(goes_through({change}));
    wait(kTerm / 2);
    EXPECT_EQ(take(ann, deeper), Cover::nothing);
    wait(kTerm / 2);
    EXPECT_TRUE(goes_through());
  }
}

}  // namespace
}  // namespace ahead::server
