// What servers take from each other's stores: one chunk, or the whole store, file by file in
// bounded memory.
#pragma once

#include "base/clock.h"
#include "server/cluster/peers.h"
#include "server/cluster/store_folder.h"
#include "server/store/sweep.h"

namespace ahead::server::cluster {

// Safe on any thread.
class Lender {
 public:
  explicit Lender(std::string folder) : folder_(std::move(folder)) {}

  const std::string& folder() const { return folder_; }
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
  // Is told, again and again, how much is yet to be written. An error ends the copying.
  std::function<Status(uint64_t bytes)> make_room;
  // Gets a chunk that the lender's store lacks, or holds damaged, from elsewhere. Null if the
  // caller will verify the copy itself.
  MendChunk find_chunk;
  // A round of copying that took longer is followed by another, for what was written meanwhile.
  std::chrono::seconds short_round{5};
  std::function<void()> before_round = [] {};
};

struct Borrowed {
  Position applied = 0;    // at least
  size_t lost_chunks = 0;  // that are damaged in the copy, and could be found nowhere else
};

// Leaves in `folder` a durable copy of the store that the lender had a few seconds ago, or else
// nothing. With `find_chunk`, it has been read through and mended, but for what the lender wrote
// during that reading.
Result<Borrowed> borrow_store(const Loan& loan, const std::string& folder, std::stop_token stop);

}  // namespace ahead::server::cluster
