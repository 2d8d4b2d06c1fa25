// A quick way for the sequencer to confirm its epoch: ask every server that could have succeeded
// it. It needs no clock and no majority argument, and falls back on etcd when it cannot tell.
//
// - A server reports its new epoch before it leads.
// - After a restart it is not believed until it has read the epoch from etcd again.
// - A server that this one has never heard of cannot lead before one that it has heard of has a
//   newer membership, since a vote is taken up only once a majority of the voters know of the
//   member.
#pragma once

#include "base/clock.h"
#include "server/cluster/peers.h"

namespace ahead::server::cluster {

// Whether `peer`'s answer rules out that it, or a server that only it knows, leads after `epoch`.
bool denies_succession(const Report& peer, Epoch epoch, const Membership& membership);

class LeadershipCheck {
 public:
  explicit LeadershipCheck(Peers& peers) : peers_(peers) {}

  // True only if no later sequencer had begun to lead when this call began. The known head then
  // covers all that any server had applied.
  bool finds_no_successor(Epoch epoch);

 private:
  Peers& peers_;
  Clock::time_point not_before_;
  Clock::duration average_{};  // of the latest calls
};

}  // namespace ahead::server::cluster
