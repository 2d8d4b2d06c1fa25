// What servers tell each other when they poll.
#include "server/cluster/peers.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <thread>

#include "base/log.h"
#include "server/cluster/leadership_check.h"
#include "wire/trust/authority.h"

namespace ahead::server::cluster {
namespace {

using namespace std::chrono_literals;

// A server with an empty disk, at a loopback address that is this process's alone.
struct Founder {
  Founder(const Authority& authority, ServerId id,
          std::vector<std::string> servers = {address(1), address(2)})
      : config{.id = id, .servers = std::move(servers)},
        peers(config, *Tls::create(*authority.issue_server(id, {host()})),
              {.id = id, .membership = config.membership(), .has_no_past = true}) {
    EXPECT_TRUE(peers.start([](const PeerRequest&) { return Result(std::string()); }));
  }

  static std::string host() {
    const int pid = ::getpid();
    return concat("127.", 1 + (pid >> 16), ".", pid >> 8 & 255, ".", pid & 255);
  }
  static std::string address(ServerId id) { return concat(host(), ":", 27440 + id); }

  const ClusterConfig config;
  Peers peers;
};

// A founder may read the membership from etcd a moment before it reads the founding's id.
TEST(Peers, AServerThatKnowsNoFoundingDrawsNoOtherIntoOne) {
  const Authority authority = Authority::create();
  Founder first(authority, 1), second(authority, 2);
  while (!first.peers.view().find(2) || !second.peers.view().find(1))
    std::this_thread::sleep_for(5ms);
  Membership founded = first.config.membership();
  founded.version = 1;
  // Otherwise the second might hear of it in an answer first.
  for (; founded.version < 20; founded.version++) {
    first.peers.learn(founded);
    std::this_thread::sleep_for(25ms);
  }

  for (Founder* founder : {&first, &second}) {
    founder->peers.join(FoundingId{7});
    EXPECT_FALSE(founder->peers.take_left_behind());
  }
}

// Server 1 is the sequencer, and server 2 succeeds it.
class Succession : public testing::Test {
 protected:
  using Outcome = LeadershipCheck::Outcome;
  static constexpr Epoch kEpoch{5};

  Succession() {
    for (const ServerId id : {1, 2, 3}) start(id);
    for (const ServerId id : {1, 2, 3}) await_hearing(id, 2);
  }

  void start(ServerId id) {
    servers_.erase(id);
    servers_.try_emplace(
        id, authority_, id,
        std::vector{Founder::address(1), Founder::address(2), Founder::address(3)});
    peers(id).learn(kEpoch);
  }
  void await_hearing(ServerId id, size_t count) {
    while (peers(id).view().heard.size() != count) std::this_thread::sleep_for(5ms);
  }
  Peers& peers(ServerId id) { return servers_.at(id).peers; }
  Outcome call_roll() { return LeadershipCheck(peers(1)).call_roll(kEpoch, 10s); }
  void call_roll_until_heard_by(ServerId id) {
    while (call_roll() == Outcome::too_few_answers || !peers(id).last_roll_call().first) continue;
  }
  Clock::time_point end_of_terms(Epoch predecessor = kEpoch, uint64_t later_memberships = 0) {
    Membership membership = peers(2).view().membership();
    membership.version += later_memberships;
    return end_of_earlier_terms(peers(2), predecessor, membership);
  }

  const Authority authority_ = Authority::create();
  std::map<ServerId, Founder> servers_;
};

TEST_F(Succession, HoldsAreWaitedOutFromTheLastRollCall) {
  const Clock::time_point before = Clock::now();
  call_roll_until_heard_by(2);
  servers_.erase(1);
  std::this_thread::sleep_for(100ms);
  // A peer that is slow to answer only makes it the present.
  for (Clock::time_point asked, end = asked; end >= asked;) {
    asked = Clock::now();
    end = end_of_terms();
    ASSERT_GE(end, before);
  }
}

TEST_F(Succession, ARollCallThatOnlyAnotherServerHeardCounts) {
  call_roll_until_heard_by(2);
  servers_.erase(1);
  std::this_thread::sleep_for(50ms);
  const Clock::time_point later = Clock::now();
  peers(3).note_roll_call(*peers(2).last_roll_call().first);
  EXPECT_GE(end_of_terms(), later);
}

TEST_F(Succession, AServerThatWasRestartedMayHaveAnsweredUntilThen) {
  call_roll_until_heard_by(2);
  servers_.erase(1);
  std::this_thread::sleep_for(50ms);
  const Clock::time_point later = Clock::now();
  start(3);
  await_hearing(2, 1);
  EXPECT_GE(end_of_terms(), later);
}

TEST_F(Succession, NothingIsKnownOfAnotherSequencerOrMembershipOrWithoutAMajority) {
  call_roll_until_heard_by(2);
  std::this_thread::sleep_for(50ms);
  const Clock::time_point later = Clock::now();
  EXPECT_GE(end_of_terms(Epoch{6}), later);
  EXPECT_GE(end_of_terms(kEpoch, 1), later);
  servers_.erase(1), servers_.erase(3);
  EXPECT_GE(end_of_terms(), later);
}

TEST_F(Succession, NothingIsConfirmedWithoutAMajority) {
  servers_.erase(3);
  for (Outcome outcome{}; outcome != Outcome::ask_etcd;)
    ASSERT_NE(outcome = call_roll(), Outcome::no_successor);
  servers_.erase(2);
  await_hearing(1, 0);
  EXPECT_EQ(call_roll(), Outcome::too_few_answers);
}

}  // namespace
}  // namespace ahead::server::cluster
