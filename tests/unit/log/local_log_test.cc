#include "server/log/local_log.h"

#include <gmock/gmock.h>
#include <sys/syscall.h>

#include <atomic>
#include <filesystem>

#include "base/limits.h"
#include "server/log/segment.h"

namespace {
std::atomic<int> syncs = 0;
std::atomic<bool> sync_fails = false;
}  // namespace

// Stands in for the C library's.
extern "C" int fdatasync(int fd) {
  syncs++;
  return sync_fails ? (errno = EIO, -1) : ::syscall(SYS_fdatasync, fd);
}

namespace ahead::server {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

// One run of the log, from its start until it leads or fails.
class Life final : LogListener {
 public:
  Life(const std::string& folder, Position applied, Position kept = UINT64_MAX,
       uint64_t budget = kGiB)
      : next_(applied + 1), log_(std::move(*LocalLog::open(folder))) {
    log_->keep_after(kept, budget);
    log_->start(applied, *this);
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [&] { return epoch_ != Epoch::none || failure; });
  }

  // Returns once they have committed, or the log has failed.
  void append(const std::vector<std::string>& entries) {
    std::unique_lock lock(mutex_);
    const size_t goal = heard.size() + entries.size();
    for (const std::string& entry : entries) log_->append(epoch_, entry);
    changed_.wait(lock, [&] { return heard.size() == goal || failure; });
  }
  Log& log() { return *log_; }

  std::vector<std::string> heard;
  std::optional<Error> failure;

 private:
  void committed(Position first, std::vector<std::string> entries) override {
    std::lock_guard lock(mutex_);
    EXPECT_EQ(first, std::exchange(next_, first + entries.size()));
    heard.insert(heard.end(), entries.begin(), entries.end());
    changed_.notify_all();
  }
  void lead(Epoch epoch, Position last) override {
    std::lock_guard lock(mutex_);
    EXPECT_EQ(last + 1, next_);
    epoch_ = epoch;
    changed_.notify_all();
  }
  void follow(const Guidance&) override { FAIL(); }
  void failed(const Error& error) override {
    std::lock_guard lock(mutex_);
    failure = error;
    changed_.notify_all();
  }

  std::mutex mutex_;
  std::condition_variable changed_;
  Epoch epoch_{};
  Position next_;
  std::unique_ptr<LocalLog> log_;
};

class LocalLogTest : public testing::Test {
 protected:
  LocalLogTest() { AHEAD_CHECK(::mkdtemp(folder.data())); }
  ~LocalLogTest() override { std::filesystem::remove_all(folder); }

  void flip(const std::string& name, std::string_view text) {
    std::string bytes = *read_file(folder + "/" + name);
    bytes.at(bytes.find(text)) ^= 1;
    ASSERT_TRUE(replace_file(folder + "/" + name, bytes));
  }

  std::string folder = testing::TempDir() + "log-XXXXXX";
};

TEST_F(LocalLogTest, ReplaysWhatTheStoreLacks) {
  Life(folder, 0).append({"one", "two", "three"});
  Life(folder, 3).append({"four"});
  EXPECT_THAT(Life(folder, 3).heard, ElementsAre("four"));
}

TEST_F(LocalLogTest, KeepsEntriesForAReaderAcrossRestartsWithinItsBudget) {
  Life(folder, 0).append({"one"});
  Life(folder, 1, 1).append({"two", "three", "four"});
  Life(folder, 4, 1).append({"five"});
  {
    Life life(folder, 5, 1);
    EXPECT_EQ(life.log().read(0, kMiB).error().code, ESTALE);
    EXPECT_THAT(*life.log().read(1, 1), ElementsAre("two"));
    EXPECT_THAT(*life.log().read(2, kMiB), ElementsAre("three", "four"));
    EXPECT_THAT(*life.log().read(3, kMiB), ElementsAre("four"));
    EXPECT_THAT(*life.log().read(4, kMiB), ElementsAre("five"));
    EXPECT_THAT(*life.log().read(5, kMiB), ElementsAre());
    life.append({"six"});
    EXPECT_THAT(*life.log().read(5, kMiB), ElementsAre("six"));
    flip("2.log", "three");
    EXPECT_EQ(life.log().read(2, kMiB).error().code, ESTALE);
  }
  EXPECT_EQ(Life(folder, 6, 1, 10).log().read(1, kMiB).error().code, ESTALE);
}

TEST_F(LocalLogTest, EntriesShareAnFsync) {
  Life life(folder, 0);
  syncs = 0;
  life.append(std::vector<std::string>(1000, "entry"));
  EXPECT_THAT(syncs.load(), testing::AllOf(testing::Ge(1), testing::Le(2)));
}

TEST_F(LocalLogTest, RecoversFromATailTornAtAnyByte) {
  const std::string whole = record_header(1, 0, "one") + "one";
  const std::string torn = record_header(2, 1, "two") + "two";
  for (size_t kept = 0; kept < torn.size(); kept += 5) {
    ASSERT_TRUE(remove_tree(folder) && make_folder(folder));
    ASSERT_TRUE(replace_file(folder + "/1.log", whole + torn.substr(0, kept)));
    Life(folder, 0).append({"next"});
    EXPECT_THAT(Life(folder, 0).heard, ElementsAre("one", "next"));
  }
}

TEST_F(LocalLogTest, AWriteMayBeTornInItsMiddle) {
  const std::string bytes = record_header(1, 0, "one") + "???" + record_header(2, 0, "two") + "two";
  EXPECT_EQ(parse_segment(bytes, 1)->sound_bytes, 0);
}

TEST_F(LocalLogTest, DamageToADurableEntryIsNotTakenForATornTail) {
  {
    Life life(folder, 0);
    life.append({"first"});
    life.append({"second"});
  }
  flip("1.log", "first");
  EXPECT_THAT(Life(folder, 0).failure.value().message, HasSubstr("entry 1 is damaged"));
}

TEST_F(LocalLogTest, DamageAtTheEndOfAnEarlierSegmentIsNoticed) {
  Life(folder, 0).append({"first"});
  Life(folder, 0).append({"second"});
  flip("1.log", "first");
  EXPECT_TRUE(Life(folder, 0).failure);
}

TEST_F(LocalLogTest, NoFlippedBitInTheLastWriteLosesItSilently) {
  Life(folder, 0).append({"last"});
  const std::string path = folder + "/1.log", sound = *read_file(path);
  for (size_t at = 0; at < sound.size(); at++) {
    std::string damaged = sound;
    damaged[at] ^= 1 << at % 8;
    ASSERT_TRUE(replace_file(path, damaged));
    EXPECT_THAT(Life(folder, 0).failure.value().message, HasSubstr("entry 1 is damaged"));
    EXPECT_EQ(*read_file(path), damaged) << "the evidence was cut off";
  }
}

TEST_F(LocalLogTest, ALastFileThatIsShortOrGoneIsNoticed) {
  Life(folder, 0).append({"last"});
  ASSERT_TRUE(replace_file(folder + "/1.log", ""));
  EXPECT_TRUE(Life(folder, 0).failure);
  ASSERT_TRUE(remove_tree(folder + "/1.log"));
  EXPECT_TRUE(Life(folder, 0).failure);
  EXPECT_FALSE(Life(folder, 1).failure) << "the store has it";
}

TEST_F(LocalLogTest, AnEntryThatWasReplayedCountsAsSaved) {
  ASSERT_TRUE(replace_file(folder + "/1.log", record_header(1, 0, "one") + "one"));
  EXPECT_THAT(Life(folder, 0).heard, ElementsAre("one"));
  ASSERT_TRUE(remove_tree(folder + "/2.log"));
  flip("1.log", "one");
  EXPECT_TRUE(Life(folder, 0).failure);
}

TEST_F(LocalLogTest, TheMarkSurvivesDamageToEitherHalf) {
  Life(folder, 0).append({"one"});
  const std::string path = folder + "/saved", sound = *read_file(path);
  for (const size_t at : {size_t{0}, sound.size() / 2}) {
    ASSERT_TRUE(replace_file(path, std::string(sound).replace(at, 4, "torn")));
    EXPECT_THAT(Life(folder, 0).heard, ElementsAre("one"));
  }
  ASSERT_TRUE(replace_file(path, std::string(sound.size(), '\0')));
  EXPECT_FALSE(LocalLog::open(folder));
}

TEST_F(LocalLogTest, WithoutTheMarkTheLastWriteIsGivenUp) {
  {
    Life life(folder, 0);
    life.append({"first"});
    life.append({"second"});
  }
  flip("1.log", "second");
  ASSERT_TRUE(remove_tree(folder + "/saved"));
  EXPECT_THAT(Life(folder, 0).heard, ElementsAre("first"));
}

TEST_F(LocalLogTest, AFailedFsyncCommitsNothing) {
  Life life(folder, 0);
  sync_fails = true;
  life.append({"lost"});
  sync_fails = false;
  EXPECT_TRUE(life.failure && life.heard.empty());
}

TEST_F(LocalLogTest, ReleasedSegmentsAreDropped) {
  {
    Life life(folder, 0);
    life.append({std::string(kLogSegmentBytes, 'x')});
    life.log().release(1);
    life.append({"kept"});
    life.append({"also"});
  }
  EXPECT_THAT(*list_folder(folder), testing::UnorderedElementsAre("2.log", "saved"));
  EXPECT_THAT(Life(folder, 1).heard, ElementsAre("kept", "also"));
  EXPECT_TRUE(Life(folder, 0).failure);
}

}  // namespace
}  // namespace ahead::server
