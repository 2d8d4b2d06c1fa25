// The keys under which clients share content through an office cache.
//
// The cache answers anybody, so whoever can work out a blob's label learns whether it is there, and
// gets it. If labels followed from the content alone, a hash would fetch a file, and a short or
// mostly known file could be guessed. So they also depend on a key that only the servers can make.
//
// A folder's audience is what this user needs to list it: the groups that open the folders on the
// way, and the unlisted names among them. Where no group will do, it is the user alone. Its key is
// a secret function of that, so:
//
//  - Whoever gets a key may read everything that is stored under it, and asking the cache for a
//    guess tells them nothing that the servers would not.
//  - All the workspaces of one project share a key, and still cross the office's link only once.
//  - Closing a folder changes the key for what is below it. A revocation changes every key.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "server/store/access.h"

namespace ahead::server {

// Remembers the folders that it has seen, so it must not outlive one snapshot.
class Audiences {
 public:
  Audiences(const ShareRow& share, const Identity& user, Reach::Rows rows)
      : share_(share), user_(user), rows_(std::move(rows)) {}

  // For a folder that the user reaches. Empty unless they may list and search it.
  std::optional<OfficeKey> key_of(Ino folder);

 private:
  struct Audience {
    bool is_private = false;
    std::vector<uint32_t> groups;  // in rising order
    Hash unlisted;                 // a digest of the unlisted names on the way
  };

  // What it takes to get to the folder, without its own mode.
  std::optional<Audience> audience_above(Ino folder);
  // Narrows the audience to those who have all of `rights` to the folder. False if that cannot
  // be said in terms of the user's groups.
  bool require(Audience& audience, const Inode& folder, uint32_t rights) const;

  const ShareRow share_;
  const Identity& user_;
  Reach::Rows rows_;
  absl::flat_hash_map<Ino, Audience> above_;
};

}  // namespace ahead::server
