#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>

#include "base/limits.h"
#include "base/log.h"
#include "server/volumes/log_part.h"
#include "server/volumes/standby/inbox.h"
#include "server/volumes/standby/open_cuts.h"

namespace ahead::server::volumes::standby {
namespace {

using cluster::SiteCut;

class InboxTest : public testing::Test {
 protected:
  InboxTest() { AHEAD_CHECK(::mkdtemp(folder_.data())); }
  ~InboxTest() override { std::filesystem::remove_all(folder_); }

  static std::string entry(Position at, size_t bytes = 100) {
    return concat(at, std::string(bytes, '.'));
  }
  void open(Position applied) {
    visited_.clear();
    auto opened = Inbox::open(folder_, applied,
                              [this](Position at, std::string_view) { visited_.push_back(at); });
    inbox_ = std::move(*opened);
  }
  void add(size_t count, size_t bytes = 100) {
    std::vector<std::string> entries;
    while (entries.size() < count)
      entries.push_back(entry(inbox_->last() + entries.size() + 1, bytes));
    ASSERT_TRUE(inbox_->append(entries));
  }
  void expect_all_after(Position after) {
    while (after < inbox_->last()) {
      const auto entries = inbox_->read(after, 300);
      ASSERT_TRUE(entries && !entries->empty());
      for (const std::string& one : *entries) EXPECT_EQ(one, entry(++after));
    }
  }

  std::string folder_ = testing::TempDir() + "inbox-XXXXXX";
  std::unique_ptr<Inbox> inbox_;
  std::vector<Position> visited_;
};

TEST_F(InboxTest, GoesOnFromItsStoreAcrossRestarts) {
  open(10), add(3), add(2);
  open(12);
  EXPECT_EQ(visited_, (std::vector<Position>{13, 14, 15}));
  add(4);
  EXPECT_EQ(inbox_->last(), 19);
  expect_all_after(10);
  EXPECT_EQ(inbox_->read(9, 1).error().code, ESTALE);
  EXPECT_TRUE(inbox_->read(19, 1)->empty());
}

TEST_F(InboxTest, DropsATornWriteAndTakesItAgain) {
  open(0), add(2), add(1);
  std::filesystem::resize_file(folder_ + "/1.log",
                               std::filesystem::file_size(folder_ + "/1.log") - 1);
  open(0);
  EXPECT_EQ(inbox_->last(), 2);
  add(2), open(0);
  EXPECT_EQ(inbox_->last(), 4);
  expect_all_after(0);
}

TEST_F(InboxTest, ClaimsNothingThatFollowsDamage) {
  open(0), add(2);
  open(0), add(1), add(1);
  open(0), add(2);
  std::fstream(folder_ + "/3.log").seekp(60) << 'x';
  EXPECT_EQ(inbox_->read(2, 1).error().code, EIO);
  open(0);
  EXPECT_EQ(inbox_->last(), 2);
  add(5), open(0);
  EXPECT_EQ(inbox_->last(), 7);
  expect_all_after(0);
}

TEST_F(InboxTest, KeepsWhatItsStoreHasYetToFlush) {
  open(0);
  for (int segment = 0; segment < 7; segment++) add(1, kLogSegmentBytes);
  inbox_->release(1);
  EXPECT_FALSE(inbox_->read(0, 1));
  EXPECT_TRUE(inbox_->read(1, 1));
}

SiteCut cut_at(Time second) {
  return {
      .taken_at = second * kSecond,
      .volumes = {{.group = 1, .point = {{}, uint64_t(second)}}, {.id = VolumeId{1}, .group = 2}},
      .standby = {{1, {"a", "b", "c"}}, {2, {"d"}}}};
}

TEST(OpenCuts, ACutIsCompleteOnlyWithMostOfEachGroup) {
  std::vector cuts = {cut_at(1), cut_at(2), cut_at(3)};
  Holdings holdings = {{"a", {{1, 1, 1}}}, {"b", {{1, 1, 0}}}};
  EXPECT_EQ(newest_complete(cuts, holdings), nullptr);
  holdings["d"].open = {1, 0, 1};
  EXPECT_EQ(newest_complete(cuts, holdings), &cuts[0]);
  holdings["c"].open = {0, 0, 1};
  EXPECT_EQ(newest_complete(cuts, holdings), &cuts[2]);
  cuts[2].standby.pop_back();
  EXPECT_EQ(newest_complete(cuts, holdings), &cuts[0]);
}

TEST(OpenCuts, ClientsHearOfACutOnlyOnceEveryMajorityKnowsOfIt) {
  Holdings holdings = {{"a", {.has_noted = true}}, {"b", {}}, {"d", {.has_noted = true}}};
  EXPECT_FALSE(is_sure_to_be_found(cut_at(1), holdings));
  holdings["c"].has_noted = true;
  EXPECT_TRUE(is_sure_to_be_found(cut_at(1), holdings));
}

TEST(OpenCuts, TheLogsOrderCutsWhateverTheClocksSay) {
  SiteCut later = cut_at(5);
  later.taken_at = 0;
  EXPECT_TRUE(later.is_after(cut_at(4)));
  EXPECT_FALSE(cut_at(4).is_after(later));
}

TEST(OpenCuts, AStandbyThatIsFarBehindStillCompletesCuts) {
  for (const Time behind : {3, 40, 3000}) {
    OpenCuts open;
    Time complete = 0;
    for (Time now = 1; now < 20 * behind; now++) {
      open.add(cut_at(now));
      ASSERT_LE(open.all().size(), OpenCuts::kMost);
      for (const SiteCut& cut : open.all()) {
        if (cut.taken_at <= (now - behind) * kSecond) complete = cut.taken_at / kSecond;
      }
      open.drop_through(cut_at(complete));
      ASSERT_LE(now - complete, 3 * behind);
    }
  }
}

TEST(LogPart, PartsOfAnySizeMakeUpTheEntriesAndComeOnlyForTheirOwnHistory) {
  const std::vector<std::string> log = {"abcdefghij", "kl", "mnop", "qrs"};
  const LineageRow lineage{{{TermId{7}, 1}}};
  const auto get = [&](LogPoint after, uint64_t offset, uint64_t bytes) {
    return read_log_part({after, offset, bytes}, lineage, log.size(),
                         [&](Position at, size_t) { return Result(std::vector{log[at]}); });
  };
  for (uint64_t bytes = 1; bytes < 25; bytes++) {
    std::vector<std::string> got;
    bool goes_on = false;
    for (uint64_t offset = 0; offset < 25; offset += bytes) {
      const auto part = get({}, offset, bytes);
      for (const std::string& piece : part->entries)
        (std::exchange(goes_on, false) ? got.back() : got.emplace_back()) += piece;
      goes_on = part->is_cut_short;
    }
    EXPECT_EQ(got, log) << bytes;
  }
  EXPECT_EQ(get({TermId{7}, 3}, 0, 9)->entries, std::vector<std::string>{"qrs"});
  EXPECT_EQ(get({TermId{8}, 3}, 0, 9).error().code, ESTALE);
}

}  // namespace
}  // namespace ahead::server::volumes::standby
