// Hands out the ranges from which clients number their inodes and streams. A range is its user's
// for good, since a client may be away for any length of time and no number may ever be used twice.
// So its row can never be erased.
//
// Rows are instead kept few. Every start of a client takes a lease, and a hostile one could take
// 200,000 a second. After a user's first few in an epoch, his leases therefore come from an extent
// that one row covers. The whole space of numbers has room for only a million extents.
#pragma once

#include "server/sequencer/state/state_cache.h"

namespace ahead::server {

class NumberLeases {
 public:
  explicit NumberLeases(StateCache& state) : state_(state) {}

  // The first of kLeaseInos numbers. Nothing if the share has used up its numbers.
  std::optional<Ino> grant(uint32_t uid);
  // Only the root volume grants. Any other takes a user's lease on the word of this signature, the
  // first time that a batch brings it, and from then on has a row for it too.
  uint64_t signature_of(uint64_t first, uint32_t uid);
  void adopt(std::span<const SignedLease> leases, uint32_t uid);

 private:
  struct User {
    uint64_t singles = 0;
    uint64_t next = 0;  // in the user's latest extent; a multiple of its size once that is used up
  };

  StateCache& state_;
  absl::flat_hash_map<uint32_t, User> users_;
};

bool is_leased_to(StateCache& state, uint64_t number, uint32_t uid);

}  // namespace ahead::server
