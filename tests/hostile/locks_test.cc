// What one user can do to others with kept locks, hints and fences.
#include <fcntl.h>
#include <gmock/gmock.h>

#include <atomic>
#include <thread>

#include "hostile/lab.h"
#include "wire/protocol/locks.h"

namespace ahead::hostile {
namespace {

struct LocksOfOthers : testing::TestWithParam<bool> {
  bool triggers() const { return GetParam(); }
};
INSTANTIATE_TEST_SUITE_P(, LocksOfOthers, testing::Bool(),
                         [](const auto& run) { return run.param ? "trigger" : "control"; });

double seconds_since(Clock::time_point then) {
  return std::chrono::duration<double>(Clock::now() - then).count();
}

Mutation lock_on(Ino file, uint32_t mode, uint64_t owner, uint64_t offset = 0,
                 uint64_t length = 0) {
  return {.verb = Verb::lock,
          .ino = file,
          .mode = mode,
          .offset = offset,
          .length = length,
          .owner = owner};
}

Mutation write_to(Ino file, std::string_view data) {
  return {.verb = Verb::write, .time = wall_time().count(), .ino = file, .data = data};
}

Mutation new_file(RawClient& user, Ino folder, std::string_view name) {
  return {.verb = Verb::create,
          .ino = user.new_ino(),
          .folder = folder,
          .name = name,
          .mode = S_IFREG | 0644};
}

// Eve asks 3,900 times about her own lock in a deep folder. In the control it is a plain one.
TEST_P(LocksOfOthers, QuestionsAboutAKeptLockStallNobodyElse) {
  Lab lab;
  const auto ann = lab.session("ann", "1001:1001"), eve = lab.session("eve", "1003:1003");
  const Ino anns = ann->create(Ino::root, "anns", S_IFREG | 0600);
  Ino folder = Ino::root;
  for (int part = 0; part < 20; part++) {
    std::vector<Step> steps;
    for (int level = 0; level < 500; level++) {
      Mutation deeper = new_file(*eve, folder, "d");
      deeper.mode = S_IFDIR | 0700;
      folder = deeper.ino;
      steps.emplace_back(deeper);
    }
    ASSERT_EQ(eve->run(steps), 0);
  }
  const Ino file = eve->create(folder, "file", S_IFREG | 0600);
  ASSERT_EQ(eve->run({lock_on(file, F_WRLCK, triggers() ? kKeeper : 1)}), 0);
  for (uint64_t id = 0; id < 3900; id++)
    eve->send(Request{id, TestLock{file, {.owner = 2, .exclusive = true}}});
  std::atomic<bool> is_over = false;
  std::thread sender([&] { eve->wait_until([&] { return is_over.load(); }, 25s); });

  double slowest = 0;
  int saves = 0;
  for (const auto began = Clock::now(); seconds_since(began) < 24; saves++) {
    const auto asked = Clock::now();
    EXPECT_EQ(ann->run({write_to(anns, "text")}), 0);
    slowest = std::max(slowest, seconds_since(asked));
  }
  is_over = true;
  sender.join();
  EXPECT_LT(slowest, 0.5) << "of " << saves << " saves";
}

TEST(KeptLock, OnlyTheUserWithTooManyQuestionsAboutOneIsRefused) {
  Lab lab;
  const auto bob = lab.session("bob", "1002:1002"), eve = lab.session("eve", "1003:1003"),
             second = lab.session("eve");
  const Ino file = eve->create(Ino::root, "file", S_IFREG | 0666);
  ASSERT_EQ(eve->run({lock_on(file, F_WRLCK, kKeeper)}), 0);
  const TestLock question{file, {.owner = 2, .exclusive = true}};
  for (RawClient* asker : {eve.get(), second.get()}) {
    for (uint64_t id = 0; id < kMaxDeferredLockTestsOfUser / 2; id++)
      asker->send(Request{id, question});
    ASSERT_EQ(asker->run({}), 0);
  }
  EXPECT_EQ(second->ask(question).error, ENOLCK);
  bob->send(Request{1, question});
  ASSERT_EQ(bob->run({}), 0);
  ASSERT_EQ(eve->run({lock_on(file, F_UNLCK, kKeeper)}), 0);
  const Reply reply = std::get<Reply>(bob->receive().value());
  EXPECT_EQ(reply.error, 0);
  EXPECT_FALSE(reply.conflict);
}

TEST(KeptLock, AQuestionEndsOneWhoseKeeperHasBeenShutOut) {
  Lab lab;
  const auto ann = lab.session("ann", "1001:1001"), eve = lab.session("eve", "1003:1003");
  const Ino folder = ann->create(Ino::root, "folder", S_IFDIR | 0755);
  const Ino file = ann->create(folder, "file", S_IFREG | 0666);
  ASSERT_EQ(eve->run({lock_on(file, F_WRLCK, kKeeper)}), 0);
  const std::jthread keeper([&](const std::stop_token& stop) {
    while (!stop.stop_requested() && eve->ask(FetchSpace{}).error == 0)
      std::this_thread::sleep_for(50ms);
  });
  ASSERT_EQ(
      ann->run({Mutation{
          .verb = Verb::set_attributes, .flags = Mutation::kSetMode, .ino = folder, .mode = 0700}}),
      0);
  const Reply reply = ann->ask(TestLock{file, {.owner = 2, .exclusive = true}});
  EXPECT_EQ(reply.error, 0);
  EXPECT_FALSE(reply.conflict);
}

// An EndStream lets the same stream be fenced again. In the control the stream is not hers.
TEST_P(LocksOfOthers, ADeadClientsLockLapsesWhileAnotherUserFencesStreams) {
  Lab lab(1, "--set 'lock_lease = \"2s\"'");
  auto dying = lab.session("ann", "1001:1001");
  const auto bob = lab.session("bob", "1002:1002");
  lab.add_user("eve", "1003:1003");
  const Ino file = dying->create(Ino::root, "file", S_IFREG | 0666);
  std::atomic<bool> is_over = false;
  std::atomic<uint64_t> fences = 0;
  std::vector<std::jthread> senders;
  for (int connection = 0; connection < 2; connection++) {
    senders.emplace_back([&, eve = std::shared_ptr(lab.session("eve"))] {
      const StreamId stream = triggers() ? eve->stream() : bob->stream();
      while (!is_over) {
        constexpr int kAtOnce = 1500;
        for (uint64_t id = 0; id < kAtOnce; id++) {
          eve->send(Request{id, FenceStream{Ino::root, stream}});
          eve->send(EndStream{stream});
        }
        for (int answers = 0; answers < kAtOnce && eve->receive(5s); answers++) fences++;
      }
    });
  }
  std::this_thread::sleep_for(1s);
  EXPECT_EQ(dying->run({lock_on(file, F_WRLCK, 1)}), 0);
  dying.reset();
  const auto died = Clock::now();
  while (seconds_since(died) < 20 && bob->run({lock_on(file, F_WRLCK, 1)}) != 0)
    std::this_thread::sleep_for(100ms);
  const double waited = seconds_since(died);
  is_over = true;
  senders.clear();
  EXPECT_LT(waited, 10) << "beside " << fences << " fences";
}

// Eve hints at the closing of more files than one user has room for. In the control, of 100.
TEST_P(LocksOfOthers, AKeptLockIsRecalledWhateverAnotherUserHints) {
  Lab lab;
  const auto ann = lab.session("ann", "1001:1001"), bob = lab.session("bob", "1002:1002"),
             eve = lab.session("eve", "1003:1003");
  const Ino database = ann->create(Ino::root, "database", S_IFREG | 0666);
  const Ino own = eve->create(Ino::root, "own", S_IFDIR | 0700);
  std::vector<Step> hints;
  for (int part = 0; part < (triggers() ? 164 : 1); part++) {
    std::vector<Step> steps;
    for (int index = 0; index < 100; index++) {
      const Mutation creation = new_file(*eve, own, "");
      Mutation hint = lock_on(creation.ino, F_RDLCK, 1, 0, 3 * kSecond);
      hint.flags = Mutation::kOnlyTests | Mutation::kClosing;
      steps.insert(steps.end(), {creation, lock_on(creation.ino, F_RDLCK, 1)});
      hints.emplace_back(hint);
    }
    ASSERT_EQ(eve->run(steps), 0);
  }
  ASSERT_EQ(ann->run({lock_on(database, F_WRLCK, kKeeper)}), 0);
  ASSERT_EQ(eve->run(hints), 0);

  EXPECT_EQ(bob->run({lock_on(database, F_WRLCK, 1)}), kSkipped);
  EXPECT_TRUE(bob->judgement().deferred) << "bob is refused for a lock that no program holds";
  bob->send(Request{1, TestLock{database, {.owner = 1, .exclusive = true}}});
  const std::optional<ToClient> early = bob->receive(500ms);
  EXPECT_EQ(early ? std::get<Reply>(*early).error : 0, 0) << "F_GETLK fails";
}

}  // namespace
}  // namespace ahead::hostile
