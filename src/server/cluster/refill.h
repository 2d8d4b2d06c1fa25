// Replaces a server's store, which is missing, damaged or too old, with a copy from its peers.
#pragma once

#include "server/cluster/context.h"
#include "server/cluster/loan.h"
#include "server/cluster/shelf.h"

namespace ahead::server::cluster {

// Adds up the progress of all a server's volumes, and reports it. Safe on any thread.
class FillTally {
 public:
  explicit FillTally(Peers& group) : group_(group) {}

  void note(const void* volume, Filling filling);
  // It counts as copied until the last volume has ended too.
  void end(const void* volume);

 private:
  void publish();

  Peers& group_;
  std::mutex mutex_;
  std::map<const void*, Filling> under_way_;
  uint64_t ended_bytes_ = 0;
};

class Refill {
 public:
  // Both directories are on the store's file system. `passing` is emptied at each start.
  Refill(const Context& context, FillTally& tally, std::string passing, std::string shelf)
      : context_(context), tally_(tally), passing_(std::move(passing)), shelf_(std::move(shelf)) {}
  ~Refill() { tally_.end(this); }

  // See Node::replace_store(). After a failure, the next call goes on where this one stopped.
  Status replace(const std::string& folder, std::stop_token stop);
  // Gives back the room of an unfinished copy, unless one is being made. Safe on any thread.
  void abandon();

 private:
  Result<ServerId> choose_lender(const PeerView& view, Position least);
  std::vector<Loan::Helper> helpers_of(ServerId lender, const PeerView& view) const;
  Status copy(ServerId lender, Position least, const std::string& folder, std::stop_token stop);
  void forget();

  const Context context_;
  FillTally& tally_;
  const std::string passing_;

  std::mutex mutex_;  // held throughout replace()
  Shelf shelf_;
  bool may_have_shelf_ = true;
  ServerId last_lender_ = 0;
  std::optional<Clock::time_point> stuck_since_;  // no try has fetched a pack since
};

}  // namespace ahead::server::cluster
