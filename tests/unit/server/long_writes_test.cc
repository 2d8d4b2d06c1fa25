// Writes that take several batches, and appends whose verdicts are lost.
#include "rig.h"

namespace ahead::server {
namespace {

struct SharedLog : Rig {
  SharedLog() {
    sequencer->raise_version(kNewestVersion);
    commit();
    take_over();
    EXPECT_TRUE(passes(ann, {create(Ino::root, "log", file, S_IFREG | 0666)}));
  }

  Mutation part(std::string_view data, uint32_t flags) const {
    Mutation write = append(file, data);
    write.flags |= flags;
    return write;
  }

  const Ino file = ann.new_ino();
};

TEST_F(SharedLog, NobodyComesBetweenThePartsOfAWriteEvenAcrossAFailover) {
  ASSERT_TRUE(passes(ann, {part("a", Mutation::kUnfinished)}));
  EXPECT_TRUE(run(bob, {append(file, "b")}).deferred);
  take_over();
  EXPECT_TRUE(run(bob, {Mutation{.verb = Verb::resize, .ino = file}}).deferred);
  ASSERT_TRUE(passes(ann, {part("a", Mutation::kContinues)}));
  // It is Bob's turn now.
  EXPECT_TRUE(run(ann, {part("c", Mutation::kUnfinished)}).deferred);
  ASSERT_TRUE(passes(bob, {append(file, "b")}));
  ASSERT_TRUE(passes(ann, {part("c", Mutation::kUnfinished)}));
  EXPECT_EQ(content(file), "aabc");
}

TEST_F(SharedLog, ASilentWriterLosesTheFileAndIsToldSo) {
  ASSERT_TRUE(passes(ann, {part("a", Mutation::kUnfinished)}));
  EXPECT_TRUE(run(bob, {append(file, "b")}).deferred);
  pass_time(kLongWritePatienceNanoseconds);
  EXPECT_TRUE(passes(bob, {append(file, "b")}));
  EXPECT_EQ(error_of(ann, part("a", Mutation::kContinues)), EIO);
  EXPECT_TRUE(passes(ann, {part("c", Mutation::kUnfinished)}));
  EXPECT_TRUE(passes(ann, {part("c", Mutation::kContinues)}));
  EXPECT_EQ(content(file), "abcc");
}

TEST_F(SharedLog, AWriterThatHasEndedHoldsUpNobody) {
  ASSERT_TRUE(passes(ann, {part("a", Mutation::kUnfinished)}));
  send(ann, EndStream{ann.stream});
  EXPECT_TRUE(passes(bob, {append(file, "b")}));
}

TEST_F(SharedLog, ABatchThatIsSentAgainHearsWhereItsAppendsEnded) {
  const Batch first = batch(ann, {append(file, "aa"), append(file, "a")});
  const Batch second = batch(ann, {append(file, "aaaa")}, first.id);
  ask<Judgement>(ann, first);
  ASSERT_TRUE(passes(bob, {append(file, "b")}));
  ask<Judgement>(ann, second);
  ASSERT_TRUE(passes(bob, {append(file, "b")}));
  take_over();
  EXPECT_EQ(ask<Judgement>(ann, first).verdict.append_ends, (std::vector<uint64_t>{2, 3}));
  EXPECT_EQ(ask<Judgement>(ann, second).verdict.append_ends, (std::vector<uint64_t>{8}));

  send(ann, EndStream{ann.stream});
  commit();
  EXPECT_FALSE(store->latest().get(append_ends_key(ann.stream, 0)));
}

}  // namespace
}  // namespace ahead::server
