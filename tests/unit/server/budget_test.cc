// The sequencer refuses a batch that is over its budget, and a client that closes its batches as
// BatchCost says never sends one.
#include <fcntl.h>

#include <deque>

#include "fs/batch_cost.h"
#include "server/rig.h"

namespace ahead::server {
namespace {

struct BudgetTest : Rig {
  using MakeStep = std::function<Mutation(uint64_t index)>;

  BudgetTest() { EXPECT_TRUE(passes(ann, {create(Ino::root, "file", file)})); }

  void expect_refused_at_once(size_t count, const MakeStep& make) {
    std::vector<Step> steps;
    while (steps.size() < count) steps.emplace_back(make(steps.size()));
    const uint64_t applied = store->bytes_applied(), jobs = counters.content_jobs;
    const Verdict verdict = run(ann, steps).verdict;
    ASSERT_EQ(verdict.conflicts.size(), 1);
    EXPECT_EQ(verdict.conflicts[0].error, E2BIG);
    EXPECT_EQ(store->bytes_applied(), applied);
    EXPECT_EQ(counters.content_jobs, jobs);
  }

  void expect_taken_in_parts(size_t count, const MakeStep& make, uint64_t ancestors = 0) {
    BatchCost cost;
    std::vector<Step> steps;
    for (size_t index = 0; index < count; index++) {
      const Mutation mutation = make(index);
      steps.emplace_back(mutation);
      cost.add(mutation, {mutation.offset, mutation.offset + mutation.data.size(), ancestors});
      if (!cost.is_full() && index + 1 < count) continue;
      ASSERT_TRUE(passes(ann, std::exchange(steps, {}))) << index;
      cost.begin_next_batch();
    }
  }

  const Ino file = ann.new_ino();
};

TEST_F(BudgetTest, ScatteredWrites) {
  const MakeStep write = [&](uint64_t index) {
    return Mutation{
        .verb = Verb::write, .ino = file, .offset = index * kBlockBytes + 65535, .data = "x"};
  };
  expect_refused_at_once(kMaxBatchSteps, write);
  expect_refused_at_once(5000, write);
  expect_taken_in_parts(5000, write);
}

TEST_F(BudgetTest, WritesScatteredOverTheLargestFile) {
  const MakeStep write = [&](uint64_t index) {
    return Mutation{.verb = Verb::write, .ino = file, .offset = index << 35 | 65535, .data = "x"};
  };
  expect_refused_at_once(4000, write);
  expect_taken_in_parts(4000, write);
}

TEST_F(BudgetTest, Locks) {
  const MakeStep lock = [&](uint64_t index) {
    return Mutation{
        .verb = Verb::lock, .ino = file, .mode = F_WRLCK, .offset = 2 * index, .length = 1};
  };
  expect_refused_at_once(kMaxLocksPerFile, lock);
  expect_taken_in_parts(kMaxLocksPerFile, lock);
}

TEST_F(BudgetTest, NewFiles) {
  std::deque<std::string> names;
  const MakeStep make = [&](uint64_t index) {
    return create(Ino::root, names.emplace_back(std::to_string(index)), ann.new_ino());
  };
  expect_refused_at_once(50'000, make);
  expect_taken_in_parts(50'000, make);
}

TEST_F(BudgetTest, RenamesInADeepTree) {
  constexpr size_t kDepth = 4000;
  Ino bottom = Ino::root;
  expect_taken_in_parts(kDepth, [&](uint64_t) {
    const Ino above = std::exchange(bottom, ann.new_ino());
    return create(above, "d", bottom, S_IFDIR | 0755);
  });
  ASSERT_TRUE(passes(ann, {create(Ino::root, "m", ann.new_ino(), S_IFDIR | 0755)}));
  const MakeStep rename = [&](uint64_t index) {
    return Mutation{.verb = Verb::rename,
                    .folder = index % 2 ? bottom : Ino::root,
                    .name = "m",
                    .to_folder = index % 2 ? Ino::root : bottom,
                    .to_name = "m"};
  };
  expect_refused_at_once(kMaxBatchSteps, rename);
  // Only the way down has to walk, and on average that is half the depth.
  expect_taken_in_parts(2000, rename, kDepth / 2);
}

// The rig's cache keeps nothing, so every row is a miss.
TEST_F(BudgetTest, TheCostliestRenamesFitBesideAllTheGuessesThatAJobMayAdd) {
  constexpr size_t kFolders = 12'000, kLeastGuessBytes = 32;
  std::deque<std::string> names;
  std::vector<Ino> folders;
  expect_taken_in_parts(2 * kFolders, [&](uint64_t index) {
    if (index % 2) return create(folders.back(), "f", ann.new_ino());
    return create(Ino::root, names.emplace_back(std::to_string(index)),
                  folders.emplace_back(ann.new_ino()), S_IFDIR | 0755);
  });

  std::vector<Step> steps;
  while (steps.size() < kMaxOpenMixedGuessBytes / kLeastGuessBytes) {
    steps.emplace_back(name_is(folders[steps.size() % kFolders],
                               names.emplace_back(std::to_string(steps.size())), Ino::none));
  }
  BatchCost cost;
  for (size_t next = 0; !cost.is_full(); next += 2) {
    const Mutation replace{.verb = Verb::rename,
                           .folder = folders.at(next),
                           .name = "f",
                           .to_folder = folders.at(next + 1),
                           .to_name = "f"};
    steps.emplace_back(replace);
    cost.add_for({}, replace);
  }
  EXPECT_TRUE(passes(ann, steps));
}

TEST_F(BudgetTest, AFloodOfLeasesMakesFewRowsAndEachStillWorks) {
  std::set<Ino> leases;
  for (size_t i = 0; i < 3 * kLeasesPerExtent; i++) {
    ASSERT_TRUE(leases.insert(*ask<Reply>(ann, Request{1, LeaseInos{}}).lease).second);
    if (i % 1000 == 0) {
      ASSERT_TRUE(leases.insert(*ask<Reply>(bob, Request{1, LeaseInos{}}).lease).second);
    }
  }
  size_t rows = 0;
  store->latest().scan(prefix_of(Table::leases), {}, [&](auto, auto) { return ++rows; });
  EXPECT_LT(rows, 2 * kSingleLeasesPerUser);

  const Ino last = *ask<Reply>(ann, Request{1, LeaseInos{}}).lease;
  take_over();
  EXPECT_EQ(error_of(bob, create(Ino::root, "new", last)), EINVAL);
  EXPECT_EQ(error_of(ann, create(Ino::root, "new", last)), 0);
  EXPECT_GT(*ask<Reply>(ann, Request{1, LeaseInos{}}).lease, std::max(last, *leases.rbegin()));
}

}  // namespace
}  // namespace ahead::server
