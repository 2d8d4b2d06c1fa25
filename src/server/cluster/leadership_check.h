// The roll call, by which the sequencer confirms its epoch. It has two uses.
//
// If every server that could have succeeded it denies that, etcd need not be asked. That needs no
// clock and no majority argument:
//
// - A server reports its new epoch before it leads.
// - After a restart it is not believed until it has read the epoch from etcd again.
// - A server that this one has never heard of cannot lead before one that it has heard of has a
//   newer membership, since a vote is taken up only once a majority of the voters know of the
//   member.
//
// And it tells a successor since when to wait out this sequencer's holds and leases, which clients
// count from the sending of their request:
//
// - No request is handled until a majority of the voters have answered a roll call that began after
//   it came, and have noted the time. If etcd is asked, it is asked after that.
// - So for every request that is ever handled, those times were noted before a successor's claim.
// - The successor then asks a majority how long ago they last answered. One that has been restarted
//   since names its start. The two majorities overlap, if they are of one membership.
#pragma once

#include "base/clock.h"
#include "server/cluster/peers.h"

namespace ahead::server::cluster {

// Whether `peer`'s answer rules out that it, or a server that only it knows, leads after `epoch`.
bool denies_succession(const Report& peer, Epoch epoch, const Membership& membership);

class LeadershipCheck {
 public:
  enum class Outcome : uint8_t {
    // No later sequencer had begun to lead when the call began. The known head then covers all that
    // any server had applied.
    no_successor,
    ask_etcd,
    too_few_answers,  // nothing may be confirmed
  };

  explicit LeadershipCheck(Peers& peers) : peers_(peers) {}

  Outcome call_roll(Epoch epoch, Clock::duration timeout);

 private:
  Peers& peers_;
  Clock::time_point not_before_;  // until then it does not wait for more than a majority
  Clock::duration average_{};     // of the latest calls
};

// For a server that has just taken the office from `predecessor`, and found this membership in
// etcd: a time before which clients had sent all that any earlier sequencer has handled or ever
// will. It is the present if nothing better can be found out at once.
Clock::time_point end_of_earlier_terms(Peers& peers, Epoch predecessor,
                                       const Membership& membership);

}  // namespace ahead::server::cluster
