// What counting the holes of one user's files costs the others.
#include <gtest/gtest.h>

#include <atomic>
#include <filesystem>
#include <fstream>
#include <thread>

#include "base/log.h"
#include "fs/blocks.h"
#include "hostile/lab.h"

namespace ahead::hostile {
namespace {

struct HolesOfOthers : testing::TestWithParam<bool> {};
INSTANTIATE_TEST_SUITE_P(, HolesOfOthers, testing::Bool(),
                         [](const auto& run) { return run.param ? "trigger" : "control"; });

Mutation mark_block(Ino file, uint64_t block, std::string_view mark = "x") {
  return {.verb = Verb::write, .ino = file, .offset = block * kBlockBytes, .data = mark};
}

Mutation copy_of(Ino original, Ino copy, std::string_view name) {
  return {.verb = Verb::create,
          .flags = Mutation::kCopies,
          .ino = copy,
          .folder = Ino::root,
          .name = name,
          .to_folder = original,
          .mode = S_IFREG | 0600};
}

int copy_and_empty(RawClient& user, Ino original, bool punches) {
  std::deque<std::string> names;
  std::vector<Step> steps;
  while (names.size() < 3000) {
    const Ino copy = user.new_ino();
    steps.emplace_back(copy_of(original, copy, names.emplace_back(std::to_string(uint64_t(copy)))));
    if (punches)
      steps.emplace_back(Mutation{.verb = Verb::zero, .ino = copy, .length = kBlockBytes});
    steps.emplace_back(Mutation{.verb = Verb::resize, .ino = copy});
  }
  return user.run(steps);
}

// How long the sequencer's thread has run, which a busy machine does not lengthen.
std::chrono::nanoseconds sequencers_time(const Lab& lab) {
  uint64_t pid = 0, nanoseconds = 0;
  std::ifstream(lab.folder() + "/server-1/pid") >> pid;
  for (const auto& thread : std::filesystem::directory_iterator(concat("/proc/", pid, "/task"))) {
    std::string name;
    uint64_t own = 0;
    std::ifstream(thread.path() / "comm") >> name;
    std::ifstream(thread.path() / "schedstat") >> own;
    if (name == "sequencer") nanoseconds += own;
  }
  EXPECT_GT(nanoseconds, 0u);
  return std::chrono::nanoseconds(nanoseconds);
}

// Eve copies her file of 4 GiB and empties each copy. Except in the control, she first punches a
// hole in it. Its blocks are all alike, so rewriting one keeps every index in memory.
TEST_P(HolesOfOthers, CountingThemStallsNobodyElse) {
  Lab lab;
  const auto ann = lab.session("ann", "1001:1001"), eve = lab.session("eve", "1003:1003");
  const Ino anns = ann->create(Ino::root, "anns", S_IFREG | 0600);
  const Ino large = eve->create(Ino::root, "large", S_IFREG | 0600);
  for (uint64_t block = 0; block < 4 * kGiB / kBlockBytes;) {
    std::vector<Step> steps;
    while (steps.size() < 2048) steps.emplace_back(mark_block(large, block++));
    ASSERT_EQ(eve->run(steps), 0);
  }
  std::atomic<int> rewrites = 0;
  std::vector<std::jthread> threads;
  for (const char* name : {"a", "b", "c"}) {
    const Ino copy = eve->new_ino();
    ASSERT_EQ(eve->run({copy_of(large, copy, name)}), 0);
    const std::shared_ptr writer = lab.session("eve");
    threads.emplace_back([&rewrites, writer, copy](const std::stop_token& stop) {
      for (int sent = 0, heard = 0; !stop.stop_requested();) {
        for (; sent < heard + 500; sent++)
          writer->send(writer->next_batch({mark_block(copy, 0, sent % 2 ? "x" : "y")}));
        if (writer->receive(100ms)) heard++, rewrites++;
      }
    });
  }
  while (rewrites < 2000) std::this_thread::sleep_for(10ms);
  std::atomic<bool> is_over = false;
  threads.emplace_back([&](const std::stop_token& stop) {
    // A batch that finds an index gone from memory goes to another thread, and stalls nobody.
    for (int round = 0; round < 6 && !stop.stop_requested(); round++) {
      const int outcome = copy_and_empty(*eve, large, GetParam());
      EXPECT_TRUE(outcome == 0 || (GetParam() && outcome == E2BIG)) << outcome;
      std::this_thread::sleep_for(500ms);
    }
    is_over = true;
  });
  std::chrono::duration<double> taken{};
  while (!is_over && taken < 2s) {
    const auto asked = sequencers_time(lab);
    EXPECT_EQ(ann->run({mark_block(anns, 0)}), 0);
    taken = sequencers_time(lab) - asked;
  }
  EXPECT_LT(taken.count(), 2);
  threads.pop_back();
}

}  // namespace
}  // namespace ahead::hostile
