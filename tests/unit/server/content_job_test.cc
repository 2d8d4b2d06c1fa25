// Batches whose blocks are hashed away from the sequencer's thread.
#include "fs/blocks.h"
#include "server/rig.h"

namespace ahead::server {
namespace {

using Kind = Sequencer::Progress::Kind;

struct ContentJobTest : Rig {
  // A batch that is being given to try_handle().
  struct Pending {
    User& user;
    ToServer message;
    std::shared_ptr<ContentJob> job;
  };

  ContentJobTest() {
    EXPECT_TRUE(
        passes(ann, {create(Ino::root, "f", file), chmod(file, 0666), append(file, "old")}));
  }

  Kind try_handle(Pending& pending) {
    Respond respond = [&user = pending.user](ToClient answer) {
      user.heard.push_back(std::move(answer));
    };
    const Kind kind =
        sequencer->try_handle(pending.user.caller, pending.message, respond, pending.job).kind;
    commit();
    return kind;
  }
  static Outcome last_outcome(const User& user) {
    return std::get<Judgement>(user.heard.back()).verdict.outcome;
  }

  const Ino file = ann.new_ino();
  const std::string large = std::string(kMiB, 'x');
};

TEST_F(ContentJobTest, OnlyASmallWriteThatNeedsNoReadIsHashedInline) {
  const Ino other = ann.new_ino();
  Pending small{ann, batch(ann, {create(Ino::root, "g", other), append(other, "new")})};
  EXPECT_EQ(try_handle(small), Kind::done);
  Pending goes_on{ann, batch(ann, {append(other, "er")})};
  EXPECT_EQ(try_handle(goes_on), Kind::done);
  take_over();
  Pending needs_a_read{ann, batch(ann, {append(other, " still")})};
  EXPECT_EQ(try_handle(needs_a_read), Kind::needs_content);
  Pending too_large{bob, batch(bob, {Mutation{.verb = Verb::write, .ino = file, .data = large}})};
  EXPECT_EQ(try_handle(too_large), Kind::needs_content);
}

TEST_F(ContentJobTest, ABatchOfManyWritesMayHashMoreInline) {
  const std::string_view kilobyte = std::string_view(large).substr(0, kKiB);
  Pending many{ann, batch(ann, std::vector<Step>(500, append(file, kilobyte)))};
  EXPECT_EQ(try_handle(many), Kind::done);
  EXPECT_TRUE(content(file) == "old" + large.substr(0, 500 * kKiB));
}

TEST_F(ContentJobTest, AnotherWriterOfTheFileWaitsAndNobodyElseDoes) {
  Pending first{ann, batch(ann, {append(file, large)})};
  ASSERT_EQ(try_handle(first), Kind::needs_content);
  EXPECT_TRUE(passes(bob, {name_is(Ino::root, "f", file), create(Ino::root, "g", bob.new_ino())}));
  Pending second{bob, batch(bob, {append(file, "bob"), append(file, large)})};
  ASSERT_EQ(try_handle(second), Kind::waiting);
  EXPECT_EQ(content(file), "old");

  first.job->run();
  ASSERT_EQ(try_handle(first), Kind::done);
  ASSERT_EQ(try_handle(second), Kind::needs_content);
  second.job->run();
  ASSERT_EQ(try_handle(second), Kind::done);
  EXPECT_TRUE(content(file) == "old" + large + "bob" + large);
}

TEST_F(ContentJobTest, AWriterWaitsEvenIfItsBytesCouldBeHashedInline) {
  Pending first{ann, batch(ann, {append(file, large)})};
  ASSERT_EQ(try_handle(first), Kind::needs_content);
  Pending second{bob, batch(bob, {append(file, "bob")})};
  ASSERT_EQ(try_handle(second), Kind::waiting);
  EXPECT_EQ(content(file), "old");

  first.job->run();
  ASSERT_EQ(try_handle(first), Kind::done);
  ASSERT_EQ(try_handle(second), Kind::done);
  EXPECT_TRUE(content(file) == "old" + large + "bob");
}

TEST_F(ContentJobTest, AGuessThatGoesStaleMeanwhileKeepsTheBytesOffTheDisk) {
  Pending write{ann, batch(ann, {name_is(Ino::root, "g", Ino::none), append(file, large)})};
  ASSERT_EQ(try_handle(write), Kind::needs_content);
  write.job->run();
  ASSERT_TRUE(passes(bob, {create(Ino::root, "g", bob.new_ino())}));
  const uint64_t applied = store->bytes_applied();
  ASSERT_EQ(try_handle(write), Kind::done);
  EXPECT_EQ(last_outcome(ann), Outcome::failed);
  EXPECT_EQ(store->bytes_applied(), applied);
  EXPECT_TRUE(passes(bob, {append(file, "bob")}));
  EXPECT_EQ(content(file), "oldbob");
}

TEST_F(ContentJobTest, AWriterThatHasGoneGivesUpItsFiles) {
  Pending write{ann, batch(ann, {append(file, large)})};
  ASSERT_EQ(try_handle(write), Kind::needs_content);
  sequencer->disconnect(*ann.caller);
  write.job->run();
  ASSERT_EQ(try_handle(write), Kind::done);
  EXPECT_TRUE(passes(bob, {append(file, "bob")}));
  EXPECT_EQ(content(file), "oldbob");
}

}  // namespace
}  // namespace ahead::server
