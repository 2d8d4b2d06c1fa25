// How one server borrows the files of another's store: see snapshots.h.
#pragma once

#include <stop_token>

#include "base/clock.h"
#include "server/cluster/peers/link.h"
#include "server/store/sweep.h"

namespace ahead::server::cluster {

class Shelf;

inline constexpr uint64_t kSliceBytes = 1 * kMiB;  // the most that is asked for at once
// For an answer; and a lender takes back a loan that has not been used for so long.
inline constexpr std::chrono::seconds kLoanPatience{60};

// Its functions are called on several threads, but on one at a time.
struct Loan {
  // Another server of the lender's group. It has the same chunks, in packs of its own.
  struct Helper {
    std::shared_ptr<PeerLink> link;
    std::function<bool()> is_able;  // to answer just now
  };

  std::shared_ptr<PeerLink> lender;
  ServerId borrower = 0;
  std::function<bool()> is_worth_waiting;  // for an answer that is slow to come
  // Is told, again and again, how much is yet to be written. An error ends the copying.
  std::function<Status(uint64_t bytes)> make_room;
  // Gets a chunk that the lender's store lacks, or holds damaged, from elsewhere. Null if the
  // caller will verify the copy itself.
  MendChunk find_chunk;
  // A round of copying that took longer is followed by another, for what was written meanwhile.
  std::chrono::seconds short_round{5};
  std::function<void()> before_round = [] {};
  std::function<void(uint64_t copied, uint64_t all)> on_progress = [](uint64_t, uint64_t) {};

  // These need `find_chunk`.
  std::vector<Helper> helpers;
  Shelf* shelf = nullptr;
  ServerId lender_id = 0;  // for the shelf
};

// Waits for the answer, for as long as that is worth it.
template <class R>
Pending<R>& await(Pending<R>& pending, const std::function<bool()>& is_worth_waiting,
                  std::stop_token stop, Clock::duration patience = kLoanPatience) {
  const auto deadline = Clock::now() + patience;
  while (!pending.ready_within(std::chrono::milliseconds(50)) && !stop.stop_requested() &&
         Clock::now() < deadline && is_worth_waiting()) {
  }
  return pending;
}

}  // namespace ahead::server::cluster
