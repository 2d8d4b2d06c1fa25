// The packs of an unfinished copy of a store, which outlast a failure of either server.
//
// The shelf is a directory of hard links, each named PACK.BYTES: so much of that pack has been
// checked and synced. A name is given only after the sync, so it never claims too much, and losing
// one only costs a fetch. The file `lender` says whose packs they are, since each server has its
// own.
#pragma once

#include <map>

#include "server/cluster/peers/messages.h"
#include "server/log/pack.h"

namespace ahead::server::cluster {

// For one thread at a time.
class Shelf {
 public:
  explicit Shelf(std::string folder) : folder_(std::move(folder)) {}

  // Finds what an earlier try has left. The directory that it was filling must have been removed.
  Status load();
  ServerId lender() const { return lender_; }
  uint64_t bytes() const;
  uint64_t bytes_of(PackId id) const { return packs_.contains(id) ? packs_.at(id) : 0; }

  // Links those of the lender's packs that it has into `copy`, and removes all others. Returns how
  // long each is, by its name.
  Result<std::map<std::string, uint64_t>> hand_over(ServerId lender, const Snapshot& lent,
                                                    const std::string& copy);
  // The first `bytes` of that pack in `copy` are checked and durable.
  Status put(PackId id, uint64_t bytes, const std::string& copy);
  Status drop(PackId id);
  Status clear();

 private:
  std::string path_of(PackId id, uint64_t bytes) const;

  const std::string folder_;
  ServerId lender_ = 0;
  std::map<PackId, uint64_t> packs_;
};

}  // namespace ahead::server::cluster
