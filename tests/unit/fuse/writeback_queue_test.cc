#include "client/fuse/writeback/writeback_queue.h"

#include <gtest/gtest.h>

#include <filesystem>
#include <random>

#include "base/durable.h"

namespace ahead::client::mount {
namespace {

using namespace std::chrono_literals;

constexpr Ino kFile{77};
constexpr HandleId kHandle{1}, kOther{2};
constexpr pid_t kThread = 5;

// A queue, and a server that has one file and judges one batch whenever it is told to.
class WritebackQueueTest : public testing::Test, public WritebackQueue::Driver {
 protected:
  WritebackQueueTest() {
    std::string pattern = testing::TempDir() + "writeback-XXXXXX";
    folder_ = mkdtemp(pattern.data());
    spool_.begin(folder_, 0);
    queue_.begin_stream({StreamId{1}});
  }
  ~WritebackQueueTest() override { std::filesystem::remove_all(folder_); }

  // A whole write() that returns at once, unless its fields say otherwise.
  void write(Write write, uint64_t call_bytes = 0, bool is_awaited = false) {
    SpoolReceipt receipt;
    const WriteCall call{.bytes = call_bytes ?: write.data.size()};
    write.thread = kThread;
    write.receipt = &receipt;
    if (write.handle == HandleId{}) write.handle = kHandle;
    queue_.add(std::move(write), call, {}, is_awaited);
  }

  void change_as_colleague(std::string bytes) {
    saved_ = std::move(bytes);
    version_++;
  }

  // With an `error`, the server refuses the batch, unless it has to skip it.
  void judge(int error = 0) {
    ASSERT_FALSE(batches_.empty());
    const auto [batch, attempt] = batches_.front();
    batches_.pop_front();
    Verdict verdict{.outcome = Verdict::Outcome::skipped};
    if (batch.after == 0 || batch.after == last_passed_) {
      verdict.conflicts = error ? std::vector{Conflict{.error = error}} : play(batch);
      verdict.outcome =
          verdict.conflicts.empty() ? Verdict::Outcome::passed : Verdict::Outcome::failed;
    }
    if (passed(verdict)) last_passed_ = batch.id, verdict.inodes = {*cached_inode()};
    queue_.on_verdict(verdict, attempt);
  }

  void judge_all() {
    while (!batches_.empty()) judge();
  }

  std::vector<uint32_t> flags_of_next_batch() const {
    std::vector<uint32_t> flags;
    for (StepReader reader(batches_.front().first.steps); const Step* step = reader.next();)
      flags.push_back(std::get<Mutation>(*step).flags);
    return flags;
  }

  std::string set_aside() const {
    std::string bytes;
    const auto names = list_folder(folder_ + "/set-aside");
    for (const std::string& name : names ? *names : std::vector<std::string>())
      bytes += *read_file(folder_ + "/set-aside/" + name);
    return bytes;
  }

  Status report(HandleId handle) { return queue_.losses().report_since(0, handle, false); }

  std::string folder_, saved_;
  Version version_ = 0;
  std::deque<std::pair<Batch, uint64_t>> batches_;
  mutable std::vector<std::chrono::nanoseconds> lives_;
  std::optional<WritebackQueue::Look> look_;
  bool is_stream_closed_ = false;
  const std::shared_ptr<int> notes_ = std::make_shared<int>();
  KernelPages pages_;
  WriteBudget budget_;
  WriteSpool spool_;
  WritebackQueue queue_{kFile, *this, pages_, budget_, spool_};

 private:
  std::vector<Conflict> play(const Batch& batch) {
    std::string bytes = saved_;
    Version version = version_;
    for (StepReader reader(batch.steps); const Step* step = reader.next();) {
      if (const auto* guess = std::get_if<Guess>(step)) {
        if (guess->value != version) return {Conflict{}};
        continue;
      }
      const Mutation& write = std::get<Mutation>(*step);
      if (write.has(Mutation::kAtEnd) && write.offset < bytes.size()) return {{.error = EEXIST}};
      const size_t at = write.has(Mutation::kAppend) ? bytes.size() : write.offset;
      bytes.resize(std::max(bytes.size(), at + write.data.size()));
      bytes.replace(at, write.data.size(), write.data);
      version++;
    }
    saved_ = bytes, version_ = version;
    return {};
  }

  std::optional<Inode> cached_inode() const override {
    Inode file{.ino = kFile};
    file.size = saved_.size(), file.content_version = version_;
    return file;
  }
  Time now() const override { return 1; }
  std::chrono::nanoseconds first_life() const override { return 1s; }
  Deadline deadline(std::chrono::nanoseconds life) const override {
    lives_.push_back(life);
    return {Expiry{}, {}};
  }
  void submit(Batch batch, uint64_t attempt) override {
    batches_.emplace_back(std::move(batch), attempt);
  }
  bool start_look(WritebackQueue::Look look) override { return look_ = look, true; }
  void note_saved(const Inode&, const Verdict&) override {}
  void close_stream(StreamId) override { is_stream_closed_ = true; }
  bool holds_locks() const override { return false; }
  std::shared_ptr<void> note_unsaved_writes() override { return notes_; }
  std::shared_ptr<void> hold_up_jobs(Guards&) override { return nullptr; }
  std::shared_ptr<void> note_lossy_file() override { return nullptr; }

  uint64_t last_passed_ = 0;
};

TEST_F(WritebackQueueTest, WritesGatherOnlyWhileABatchIsOnItsWay) {
  write({.offset = 0, .data = "a"});
  EXPECT_EQ(batches_.size(), 1);
  write({.offset = 1, .data = "b"});
  write({.offset = 2, .data = "c"});
  EXPECT_EQ(batches_.size(), 1);
  judge();
  EXPECT_EQ(flags_of_next_batch().size(), 1);
  judge();
  EXPECT_EQ(saved_, "abc");
  EXPECT_TRUE(queue_.is_empty());
  EXPECT_EQ(notes_.use_count(), 1);
}

TEST_F(WritebackQueueTest, ACallThatEndsShortIsEndedOnTheServerToo) {
  write({.offset = 0, .data = "ab"}, 6);
  EXPECT_TRUE(batches_.empty());
  queue_.send_unsent();
  EXPECT_EQ(flags_of_next_batch(), std::vector<uint32_t>{Mutation::kUnfinished});
  judge();
  queue_.cut_call_short();
  EXPECT_EQ(flags_of_next_batch(), std::vector<uint32_t>{0});
  judge();
  EXPECT_EQ(saved_, "ab");
}

TEST_F(WritebackQueueTest, ExpiredBatchesAreSentAgainWithTwiceTheLifeAndLandOnce) {
  write({.append = true, .data = "a"});
  write({.offset = 1, .append = true, .data = "b"});
  const uint64_t batches = queue_.send_unsent();
  judge(Conflict::kExpired);
  EXPECT_FALSE(queue_.has_judged(1));
  judge_all();
  EXPECT_TRUE(queue_.has_judged(batches));
  EXPECT_EQ(saved_, "ab");
  EXPECT_EQ(lives_, (std::vector<std::chrono::nanoseconds>{1s, 1s, 2s, 2s}));
  EXPECT_TRUE(report(kHandle));
}

TEST_F(WritebackQueueTest, AnAbandonedWriteMakesWayForAColleagueAndIsSetAside) {
  write({.offset = 0, .data = "old"});
  write({.offset = 5, .data = "!", .handle = kOther});
  ASSERT_TRUE(queue_.abandon(kHandle, queue_.send_unsent()));
  change_as_colleague("newer");
  judge(Conflict::kExpired);
  judge_all();
  EXPECT_EQ(saved_, "newer!");
  EXPECT_EQ(set_aside(), "old");
  EXPECT_TRUE(queue_.losses().was_superseded(kHandle));
  EXPECT_TRUE(report(kOther));
}

TEST_F(WritebackQueueTest, AReturnedWriteThatFindsNoRoomIsLostWithThoseBehindIt) {
  write({.offset = 0, .data = "a"});
  write({.offset = 0, .data = "b", .handle = kOther});
  queue_.send_unsent();
  judge(EDQUOT);
  judge_all();
  EXPECT_EQ(saved_, "");
  EXPECT_EQ(set_aside().size(), 2);
  for (const HandleId handle : {kHandle, kOther}) EXPECT_EQ(report(handle).error().code, EDQUOT);
}

TEST_F(WritebackQueueTest, AnAwaitedWriteThatFindsNoRoomIsOnlyRefused) {
  write({.data = "a"}, 0, true);
  judge(ENOSPC);
  EXPECT_EQ(queue_.take_refusal(), ENOSPC);
  EXPECT_TRUE(report(kHandle));
  EXPECT_EQ(set_aside(), "");
}

TEST_F(WritebackQueueTest, AnAppendInThePageCacheLandsOnlyWhereTheKernelHasPutIt) {
  change_as_colleague("x");
  write({.offset = 0, .append = true, .paged = true, .data = "a"}, 0, true);
  judge();
  EXPECT_EQ(queue_.take_refusal(), ESTALE);
  EXPECT_EQ(saved_, "x");
}

TEST_F(WritebackQueueTest, APossibleAppendFillsAHoleButOverwritesNothing) {
  for (const bool is_hole : {true, false}) {
    change_as_colleague(is_hole ? std::string("\0z", 2) : "yz");
    write({.offset = 0, .may_be_append = true, .data = "a"});
    judge();
    ASSERT_EQ(std::exchange(look_, {}), WritebackQueue::Look::for_holes);
    const std::vector<Write*> unsure = queue_.possible_appends_within(saved_.size());
    ASSERT_EQ(unsure.size(), 1);
    if (is_hole) queue_.note_hole_under(*unsure[0]);
    queue_.end_look();
    judge_all();
    EXPECT_EQ(saved_, is_hole ? "az" : "yz");
    EXPECT_EQ(bool(report(kHandle)), is_hole);
  }
}

TEST_F(WritebackQueueTest, PagesThatClashAreSetAsideAndTheRestIsSentAgain) {
  pages_.seen_pages.is_locked_in_part = true;
  change_as_colleague("theirs");
  queue_.add({.paged = true, .data = "pages", .handle = kHandle}, {}, {}, false);
  judge();
  ASSERT_EQ(look_, WritebackQueue::Look::under_pages);
  write({.offset = 6, .data = "!", .handle = kOther});
  queue_.send_unsent();
  EXPECT_TRUE(batches_.empty());
  for (Write* const pages : queue_.pages_to_compare()) queue_.refuse_pages(*pages);
  queue_.end_look();
  judge_all();
  EXPECT_EQ(saved_, "theirs!");
  EXPECT_EQ(set_aside(), "pages");
  EXPECT_TRUE(queue_.losses().has_lost_writes_of(kHandle));
  EXPECT_FALSE(queue_.losses().has_lost_writes_of(kOther));
}

TEST_F(WritebackQueueTest, AStreamThatFailsDuringALookLosesAllAndMakesWayForAnother) {
  change_as_colleague("z");
  write({.offset = 0, .may_be_append = true, .data = "a"});
  judge();
  write({.offset = 1, .data = "b"});
  queue_.lose_stream();
  EXPECT_TRUE(is_stream_closed_);
  EXPECT_FALSE(queue_.may_begin_stream());
  queue_.end_look();
  EXPECT_TRUE(queue_.may_begin_stream());
  EXPECT_EQ(set_aside(), "ab");
  EXPECT_EQ(report(kHandle).error().code, EIO);
  EXPECT_EQ(budget_.spent(), 0);
}

TEST_F(WritebackQueueTest, RandomWritesAndExpiriesLeaveTheBytesOfALocalFile) {
  std::mt19937 random(1);
  std::string local;
  for (int turn = 0; turn < 5000; turn++) {
    if (const int choice = random() % 10; choice < 4) {
      const bool appends = random() % 3 == 0;
      const size_t at = appends ? local.size() : random() % (local.size() + 5);
      const std::string data(1 + random() % 9, static_cast<char>('a' + turn % 26));
      local.resize(std::max(local.size(), at + data.size()));
      local.replace(at, data.size(), data);
      write({.offset = at, .append = appends, .data = data, .handle = HandleId{1 + random() % 2}});
    } else if (choice == 4) {
      queue_.send_unsent();
    } else if (!batches_.empty()) {
      judge(random() % 20 == 0 ? Conflict::kExpired : 0);
    }
    ASSERT_EQ(budget_.spent(), queue_.unsaved_bytes());
  }
  judge_all();
  EXPECT_TRUE(queue_.is_empty());
  EXPECT_EQ(saved_, local);
  EXPECT_EQ(queue_.losses().so_far(), 0);
}

}  // namespace
}  // namespace ahead::client::mount
