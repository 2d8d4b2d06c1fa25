#include <gtest/gtest.h>

#include "server/cluster/admission.h"
#include "server/cluster/checksum.h"
#include "server/cluster/leadership_check.h"
#include "server/cluster/trimming.h"

namespace ahead::server::cluster {
namespace {

using enum Admission::Verdict;

// As server 1 of `servers`, just started, which hears `others`.
PeerView view_of(ServerId servers, std::vector<Report> others) {
  PeerView view{.self = {.id = 1, .trusted = true, .mark = 7, .store_open = true},
                .heard = std::move(others),
                .settled = true};
  for (ServerId id = 1; id <= servers; id++) view.self.membership.members.push_back({id, "", true});
  return view;
}

Report witness(ServerId id, uint64_t seen) {
  return {.id = id, .trusted = true, .sightings = {{1, seen}}, .store_open = true};
}

Report holding(ServerId id, Position released) {
  return {.id = id, .store_open = true, .released = released};
}

TEST(Admission, NeedsAMajorityOfSoundDisks) {
  EXPECT_EQ(judge_return(view_of(3, {}), false).verdict, wait);
  EXPECT_EQ(judge_return(view_of(3, {witness(2, 7)}), false).verdict, resume);
  EXPECT_EQ(judge_return(view_of(3, {{.id = 2}}), false).verdict, wait);
  EXPECT_EQ(judge_return(view_of(5, {witness(2, 7)}), false).verdict, wait);
  EXPECT_EQ(judge_return(view_of(3, {witness(2, 7)}), true).verdict, wait);
}

TEST(Admission, AFoundingPassesOverALongerStoreWhoseEndALaterLeaderMayHaveReplaced) {
  const auto survivor = [](ServerId id, Position applied, Recovery recovery) {
    return Report{.id = id,
                  .store_open = true,
                  .applied = applied,
                  .opened_at = LogPoint{TermId{id}, applied},
                  .recovery = recovery};
  };
  PeerView view =
      view_of(5, {survivor(2, 90, {.raft_term = 4, .is_whole = true, .has_unconfirmed = true}),
                  survivor(3, 80, {.raft_term = 5, .is_whole = true})});
  EXPECT_EQ(newest_store(view).position, 80);
  view.heard[1].recovery->is_whole = false;
  EXPECT_EQ(newest_store(view).position, 90);
  view.heard[1].recovery->is_whole = true;
  view.heard[0].recovery->has_unconfirmed = false;
  EXPECT_EQ(newest_store(view).position, 90);
}

TEST(Admission, TheLongestLogResumesFirstAndOnlyABareMajority) {
  PeerView view = view_of(3, {witness(2, 7), witness(3, 7)});
  view.self.tip_term = 2, view.self.tip_index = 10;
  view.heard[1].tip_term = 1, view.heard[1].tip_index = 99;
  EXPECT_EQ(judge_return(view, true).verdict, resume);
  view.heard[0].tip_term = 2, view.heard[0].tip_index = 11;
  EXPECT_EQ(judge_return(view, true).verdict, wait);
  view.heard[0].admitted = true;
  EXPECT_EQ(judge_return(view, true).verdict, resume);
  view.heard[1].admitted = true;
  EXPECT_EQ(judge_return(view, true).verdict, wait);
  view.heard[0].votes = view.heard[1].votes = true;
  EXPECT_EQ(judge_return(view, true).verdict, resume);
}

TEST(Admission, TheServerThatStaysOutIsNamedBeforeThoseThatWaitForIt) {
  PeerView view = view_of(3, {{.id = 2, .admitted = true, .trouble = "no leader"}});
  view.self.trouble = "needs 3";
  EXPECT_EQ(why_no_majority(view), "no majority: server 1: needs 3");
  std::swap(view.self.admitted, view.heard[0].admitted);
  std::swap(view.self.trouble, view.heard[0].trouble);
  EXPECT_EQ(why_no_majority(view), "no majority: server 2: needs 3");
}

TEST(Admission, OneWitnessOfALaterDiskIsEnough) {
  EXPECT_EQ(judge_return(view_of(3, {witness(2, 7), witness(3, 8)}), false).verdict, rejoin);
}

TEST(Admission, WaitsUntilEveryPeerHasHadItsSay) {
  PeerView view = view_of(3, {witness(2, 7)});
  view.settled = false;
  EXPECT_EQ(judge_return(view, false).verdict, wait);
}

TEST(Admission, AServerThatHasRunFoundsNothing) {
  PeerView view = view_of(3, {witness(2, 0)});
  view.self.mark = 0;
  EXPECT_EQ(judge_founding(view, true).verdict, wait);
  view.heard.push_back(witness(3, 0));
  EXPECT_EQ(judge_founding(view, true).verdict, resume);
  view.heard.back() = witness(3, 1);
  EXPECT_EQ(judge_founding(view, true).verdict, rejoin);
}

TEST(Admission, AFoundingGoesOnThoughAllWereKilledWhenOnlyOneHadFinished) {
  const Report finished{.id = 1, .trusted = true, .mark = 1, .store_open = true};
  PeerView view = view_of(3, {finished, {.id = 3, .founding = true, .store_open = true}});
  view.self.id = 2, view.self.trusted = false, view.self.mark = 0;
  EXPECT_EQ(judge_founding(view, true).verdict, resume);
  view.heard[0] = {.id = 1, .founding = true, .store_open = true};
  EXPECT_EQ(judge_founding(view, true).verdict, wait);
}

TEST(Trimming, WaitsForLaggardsUpToALimit) {
  PeerView view = view_of(3, {holding(2, 80)});
  view.self.released = 90;
  EXPECT_EQ(trim_point(view, {{3, 10}}, 100, 100), 10);
  EXPECT_EQ(trim_point(view, {{3, 10}}, 101, 100), 80);
  view.heard.push_back(holding(3, 10));
  EXPECT_EQ(trim_point(view, {}, 400, 100), 10);
  EXPECT_EQ(trim_point(view, {}, 401, 100), 80);
}

TEST(Trimming, NeverPassesWhatAMajorityHolds) {
  PeerView view = view_of(3, {});
  view.self.released = 90;
  EXPECT_EQ(trim_point(view, {{2, 90}, {3, 90}}, 1000, 1), 0);
}

TEST(Trimming, KeepsWhatAnyServerAsksForWithinItsBudget) {
  PeerView view = view_of(3, {holding(2, 80)});
  EXPECT_EQ(kept_from(view, 10, 100), UINT64_MAX);
  view.heard[0].kept_after = 20, view.heard[0].kept_budget = 100;
  view.self.kept_after = 30, view.self.kept_budget = 1000;
  EXPECT_EQ(kept_from(view, 10, 100), 20);
  EXPECT_EQ(kept_from(view, 10, 101), 30);
  EXPECT_EQ(kept_from(view, 21, 100), 30);
}

TEST(LeadershipCheck, BelievesOnlyAServerThatKnowsOfNothingNewer) {
  const Membership membership{.version = 2};
  EXPECT_TRUE(denies_succession({.membership = membership, .informed = true, .epoch = Epoch{5}},
                                Epoch{5}, membership));
  EXPECT_FALSE(denies_succession({.membership = membership, .informed = true, .epoch = Epoch{6}},
                                 Epoch{5}, membership));
  EXPECT_FALSE(
      denies_succession({.membership = membership, .epoch = Epoch{5}}, Epoch{5}, membership));
  EXPECT_FALSE(denies_succession({.membership = {3}, .informed = true, .epoch = Epoch{5}}, Epoch{5},
                                 membership));
}

TEST(Seal, NoticesEveryFlippedBit) {
  const std::string stored = encode_checksummed(Head{.position = 5, .offset = 1000});
  EXPECT_EQ(decode_checksummed<Head>(stored, "head")->offset, 1000);
  for (size_t bit = 0; bit < 8 * stored.size(); bit++) {
    std::string damaged = stored;
    damaged[bit / 8] ^= 1 << bit % 8;
    EXPECT_EQ(decode_checksummed<Head>(damaged, "head").error().code, EIO);
  }
}

}  // namespace
}  // namespace ahead::server::cluster
