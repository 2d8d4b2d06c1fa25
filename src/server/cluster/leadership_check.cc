#include "server/cluster/leadership_check.h"

#include "base/clock.h"

namespace ahead::server::cluster {
namespace {

using namespace std::chrono_literals;

// One slow server must not slow every request, so after it etcd is asked for a while.
constexpr auto kPatience = 20ms, kSlowOnAverage = 6ms;
constexpr auto kRestAfterFailure = 250ms;

}  // namespace

bool denies_succession(const Report& peer, Epoch epoch, const Membership& membership) {
  return peer.informed && peer.epoch <= epoch && peer.membership.version <= membership.version;
}

bool LeadershipCheck::finds_no_successor(Epoch epoch) {
  if (Clock::now() < not_before_) return false;
  const Clock::time_point began = Clock::now();
  not_before_ = began + kRestAfterFailure;
  const PeerView view = peers_.view();
  if (view.self.epoch != epoch) return false;
  std::vector<std::pair<ServerId, Pending<AskReport>>> asked;
  for (const Member& member : view.membership().members) {
    if (member.id == view.self.id) continue;
    const auto link = peers_.link(member.id);
    if (!link || !view.find(member.id)) return false;
    asked.emplace_back(member.id, link->ask(AskReport{}));
  }
  for (auto& [id, pending] : asked) {
    const auto peer = pending.wait(kPatience);
    if (!peer || peer->id != id || !denies_succession(*peer, epoch, view.membership()))
      return false;
    // A store that is beyond what its own server knows of the log may be of an earlier founding.
    if (peer->applied > peer->head) return false;
    peers_.learn_head(peer->head);
  }
  average_ += (Clock::now() - began - average_) / 8;
  if (average_ < kSlowOnAverage) not_before_ = {};
  return true;
}

}  // namespace ahead::server::cluster
