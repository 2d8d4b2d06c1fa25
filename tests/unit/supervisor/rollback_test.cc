// The real rollback, on processes whose checkpoints are the starts of their calls, so that no real
// process has to be killed or resumed.
#include "run/supervisor/undo/rollback.h"

#include "run/supervisor/record_rules.h"
#include "run/supervisor/undo/invariants.h"
#include "state/mapped_job.h"

namespace ahead::run {
namespace {

class RollbackTest : public MappedJob {
 protected:
  // Three siblings share a pipe and a file's offset, and all that is confirmed.
  void SetUp() override {
    MappedJob::SetUp();
    job().settings.checks_invariants = true;
    job().settings.max_undo = kDefaultMaxUndo;
    job().journal.close_batch();
    Process& parent = start(job().processes.create_first());
    Description& read_end = Description::open(parent, parent, {});
    pipe_ = &Pipe::between(read_end, Description::open(parent, parent, {}));
    file_ = &Description::open(parent, parent, {});
    for (Process** child : {&writer_, &reader_, &bystander_})
      *child = &start(job().processes.create_child(parent, parent));
    confirmed_ = &job().journal.close_batch();
    job().journal.confirmed = confirmed_->at;
    for (Process* child : {writer_, reader_, bystander_})
      child->add_checkpoint(Checkpoint::Form::call, 0);
  }

  Process& start(Process& process) {
    process.real_pid = ++last_pid_;
    job().processes.name(process);
    return process;
  }
  JournalStep guess(Process& process) {
    process.guess(0, {.aspect = Aspect::attributes, .ino = Ino{7}, .value = 1}, false);
    return {.at = job().journal.tail(), .process = &process};
  }
  std::string read(Process& process, size_t size) {
    std::string bytes(size, '\0');
    EXPECT_TRUE(pipe_->observe_contents(process, size));
    pipe_->peek(bytes);
    pipe_->consume(process, *pipe_->reader(), std::size(bytes));
    return bytes;
  }
  size_t fail(JournalStep wrong) {
    return roll_back({confirmed_, &job().journal.close_batch()}, {wrong}, {}, checkpoints_);
  }

  pid_t last_pid_ = 1 << 23;  // no real process has such a one
  Process *writer_, *reader_, *bystander_;
  Pipe* pipe_;
  Description* file_;
  Record* confirmed_;
  Checkpoints checkpoints_;
};

TEST_F(RollbackTest, AWrongGuessTakesItsReaderWithItAndNobodyElse) {
  const JournalStep wrong = guess(*writer_);
  guess(*bystander_);
  pipe_->write(*writer_, *pipe_->writer(), std::string_view("wrong"));
  EXPECT_EQ(read(*reader_, 5), "wrong");
  pipe_->write(*bystander_, *pipe_->writer(), std::string_view("right"));

  EXPECT_EQ(fail(wrong), 2);
  EXPECT_TRUE(writer_->call_failed && reader_->call_failed && !bystander_->call_failed);
  reader_->add_checkpoint(Checkpoint::Form::call, 0);
  EXPECT_EQ(pipe_->unread(), 5);
  EXPECT_EQ(read(*reader_, 5), "right");
}

TEST_F(RollbackTest, WhatAWrongReaderTookIsThereToReadAgain) {
  pipe_->write(*writer_, *pipe_->writer(), std::string_view("token"));
  const JournalStep wrong = guess(*reader_);
  read(*reader_, 5);

  EXPECT_EQ(fail(wrong), 1);
  EXPECT_EQ(read(*bystander_, 5), "token");
}

TEST_F(RollbackTest, ASurvivorsSeekStandsAndALaterWrongOneDoesNot) {
  file_->move(*bystander_, {.offset = 10});
  const JournalStep wrong = guess(*writer_);
  ASSERT_TRUE(file_->moved.observe(*writer_));
  file_->move(*writer_, {.offset = 20});
  file_->release(*writer_, *writer_);

  EXPECT_EQ(fail(wrong), 1);
  EXPECT_EQ(file_->state.offset, 10);
  EXPECT_EQ(file_->holders, 4);
}

TEST_F(RollbackTest, TheInvariantsNoticeDamage) {
  pipe_->write(*writer_, *pipe_->writer(), std::string_view("bytes"));
  check_invariants();
  const auto damaged = [](auto damage) { return damage(), check_invariants(); };
  EXPECT_DEATH(damaged([&] { file_->holders--; }), "holders");
  EXPECT_DEATH(damaged([&] { job().checkpoint_bytes++; }), "checkpoint_bytes");
  EXPECT_DEATH(damaged([&] { reader_->state = Process::State::exited; }), "internal error");
  EXPECT_DEATH(damaged([&] { reader_->checkpoint = nullptr; }), "unclaimed");
  EXPECT_DEATH(damaged([&] { confirmed_->next->cost++; }), "journal.bytes");
  EXPECT_DEATH(damaged([&] { confirmed_->next->as<PipeWrite>()->piece->size--; }), "unread_");
}

TEST_F(RollbackTest, ADependentThatWasLeftStandingIsNoticed) {
  guess(*writer_);
  pipe_->write(*writer_, *pipe_->writer(), std::string_view("wrong"));
  Record* const write = confirmed_->next;
  ASSERT_TRUE(pipe_->observe_contents(*reader_, 5));
  cancel(*write);
  EXPECT_DEATH(check_no_dependent_survives({&write, 1}), "is_spoiled");
}

}  // namespace
}  // namespace ahead::run
