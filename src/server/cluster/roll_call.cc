#include "server/cluster/roll_call.h"

#include "base/clock.h"

namespace ahead::server::cluster {
namespace {

using namespace std::chrono_literals;

// One slow server must not slow every request, so after it etcd is asked for a while.
constexpr auto kPatience = 20ms, kSlowOnAverage = 6ms;
constexpr auto kRestAfterFailure = 250ms;

}  // namespace

bool denies_succession(const Report& peer, Epoch epoch, const Roster& roster) {
  return peer.informed && peer.epoch <= epoch && peer.roster.version <= roster.version;
}

bool RollCall::finds_no_successor(Epoch epoch) {
  if (Clock::now() < not_before_) return false;
  const Clock::time_point began = Clock::now();
  not_before_ = began + kRestAfterFailure;
  const PeerView view = peers_.view();
  if (view.self.epoch != epoch) return false;
  std::vector<std::pair<ServerId, Pending<AskReport>>> asked;
  for (const Seat& seat : view.roster().seats) {
    if (seat.id == view.self.id) continue;
    const auto link = peers_.link(seat.id);
    if (!link || !view.find(seat.id)) return false;
    asked.emplace_back(seat.id, link->ask(AskReport{}));
  }
  for (auto& [id, pending] : asked) {
    const auto peer = pending.wait(kPatience);
    if (!peer || peer->id != id || !denies_succession(*peer, epoch, view.roster())) return false;
    peers_.learn_head(std::max(peer->head, peer->applied));
  }
  average_ += (Clock::now() - began - average_) / 8;
  if (average_ < kSlowOnAverage) not_before_ = {};
  return true;
}

}  // namespace ahead::server::cluster
