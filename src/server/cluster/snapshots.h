// What servers take from each other's stores: one chunk, or the whole store, file by file in
// bounded memory.
#pragma once

#include "base/clock.h"
#include "server/cluster/peers.h"
#include "server/store/store.h"

namespace ahead::server::cluster {

// Safe on any thread.
class Lender {
 public:
  explicit Lender(std::string folder) : folder_(std::move(folder)) {}

  // Null before the store is closed. What is already lent stays readable.
  void set_store(Store* store);

  Result<std::string> chunk(const Hash& hash);
  Result<Snapshot> lend(ServerId borrower);
  Result<std::string> read(const ReadSnapshot& request);
  void take_back(ServerId borrower);
  void take_back_abandoned();

 private:
  std::string folder_of(ServerId borrower) const;

  const std::string folder_;

  std::mutex store_mutex_;  // taken first
  Store* store_ = nullptr;
  uint64_t lineage_ = 0;

  std::mutex mutex_;
  std::map<ServerId, Clock::time_point> loans_;  // when each was last used
};

// From whichever peer has it.
std::optional<std::string> borrow_chunk(Peers& peers, const Hash& hash);

struct Loan {
  std::shared_ptr<PeerLink> lender;
  ServerId borrower = 0;
  std::function<bool()> is_worth_waiting;  // for an answer that is slow to come
  // A round of copying that took longer is followed by another, for what was written meanwhile.
  std::chrono::seconds short_round{5};
};

// Leaves in `folder` a durable copy of the store that the lender had a few seconds ago.
Status borrow_store(const Loan& loan, const std::string& folder, std::stop_token stop);

}  // namespace ahead::server::cluster
