// What servers take from each other's stores: one chunk, or the whole store, file by file in
// bounded memory.
#pragma once

#include <shared_mutex>

#include "server/cluster/loan.h"
#include "server/cluster/peers.h"
#include "server/cluster/store_folder.h"

namespace ahead::server::cluster {

// Safe on any thread.
class Lender {
 public:
  explicit Lender(std::string folder) : folder_(std::move(folder)) {}

  const std::string& folder() const { return folder_; }
  // Null before the store is closed. What is already lent stays readable.
  void set_store(Store* store);

  Result<std::string> chunk(const Hash& hash);
  Result<GetChunks::Answer> chunks(std::span<const Hash> hashes);
  Result<Snapshot> lend(ServerId borrower);
  Result<std::string> read(const ReadSnapshot& request);
  void take_back(ServerId borrower);
  void take_back_abandoned();

 private:
  std::string folder_of(ServerId borrower) const;

  const std::string folder_;

  std::mutex lending_;             // taken first
  std::shared_mutex store_mutex_;  // and this next
  Store* store_ = nullptr;
  uint64_t lineage_ = 0;

  std::mutex mutex_;
  std::map<ServerId, Clock::time_point> loans_;  // when each was last used
};

// From whichever peer has it.
std::optional<std::string> borrow_chunk(Peers& peers, const Hash& hash);

struct Borrowed {
  Position applied = 0;    // at least
  size_t lost_chunks = 0;  // that are damaged in the copy, and could be found nowhere else
};

// Leaves in `folder` a durable copy of the store that the lender had a few seconds ago, or else
// nothing. With `find_chunk`, it has been checked and mended, but for what the lender was writing
// meanwhile.
Result<Borrowed> borrow_store(const Loan& loan, const std::string& folder, std::stop_token stop);

}  // namespace ahead::server::cluster
