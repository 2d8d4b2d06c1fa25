// Hands out the ranges from which clients number their inodes and streams. A range is its user's
// for good, since a client may be away for any length of time and no number may ever be used twice.
// So its row can never be erased.
//
// Rows are instead kept few. Every start of a client takes a lease, and a hostile one could take
// 200,000 a second. After a user's first few in a minute, his leases therefore come from an extent
// that one row covers. There is room for only 1,024 extents, so a user who merely starts a client
// every day must never come to need one.
//
// Nobody can use up the numbers: a user gets no more once he has had half as many as are left. So
// one user can have a third of them, and those who have had few are the last to be refused.
#pragma once

#include "server/sequencer/state/state_cache.h"

namespace ahead::server {

class NumberLeases {
 public:
  explicit NumberLeases(StateCache& state) : state_(state) {}

  // The first of kLeaseInos numbers. Nothing if the user has had his share.
  std::optional<Ino> grant(uint32_t uid, Time now);
  // Only the root volume grants. Any other takes a user's lease on the word of this signature, the
  // first time that a batch brings it, and from then on has a row for it too.
  uint64_t signature_of(uint64_t first, uint32_t uid);
  // False if one of them is another session's, as when the root volume has lost that grant.
  [[nodiscard]] bool adopt(std::span<const SignedLease> leases, uint32_t uid, SessionId session);
  // Neither that lease, counting from 1, nor any before it is granted from now on.
  void skip_past(uint64_t lease);

 private:
  struct User {
    uint64_t taken = 0;  // as in his NumbersTakenRow, which a cluster at version 7 cannot store
    uint64_t singles = 0;
    Time singles_since = 0;
    bool was_refused = false;
    uint64_t next = 0;  // in the user's latest extent; a multiple of its size once that is used up
  };

  StateCache& state_;
  absl::flat_hash_map<uint32_t, User> users_;
};

// A count of leases that a lost time is unlikely to have reached from `leases`. It is random, since
// that time may have begun with such a leap too, and a part of what is left, so that any number of
// leaps leave some.
uint64_t past_lost_leases(uint64_t leases, uint64_t random);

// Nothing if this volume knows of no lease with that number.
std::optional<uint32_t> user_of_number(StateCache& state, uint64_t number);
inline bool is_leased_to(StateCache& state, uint64_t number, uint32_t uid) {
  return user_of_number(state, number) == uid;
}

// Clients' caches and the snapshots know an inode by its number alone, so a new file with an old
// number would be taken for the old file. The first makes a tentative change.
void note_collected(StateCache& state, Ino ino);
bool has_been_used(StateCache& state, Ino ino);

// Before version 8 no number was noted, so a client that has run since then cannot be told from one
// that uses a number again. Its new inodes therefore leap to versions that no old one can have had,
// which costs its jobs a rollback each and makes every cache fetch them afresh.
inline constexpr FormatVersion kUntracedLeasesVersion = 9;
// As the cluster reaches that version. It makes a tentative change.
void note_untraced_leases(StateCache& state);
// For an inode that the batch in hand has made, once all its steps have passed. Likewise.
void leap_if_untraced(StateCache& state, Ino ino);

// A stream's marks stay on its inodes when it ends, and colleagues may then lease those. So the
// marks must count for nothing if its number comes back. The first makes a tentative change.
void note_ended(StateCache& state, StreamId stream);
bool has_ended(StateCache& state, StreamId stream);
bool is_private_to(StateCache& state, const InodeRow& row, StreamId stream);

}  // namespace ahead::server
