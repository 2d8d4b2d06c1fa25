// Makes a volume's files what a snapshot shows, in place.
//
// It does so by ordinary mutations, so caches, leases, jobs' guesses, quotas and a standby follow
// it as they follow any user. No content is sent: a file that differs is replaced by a clone of the
// snapshot's, in one batch.
//
// What it replaces or removes is in another snapshot, taken just before. Each such step guesses
// that the file is still as that one shows it, so a write that comes later is never destroyed.
#pragma once

#include "client/link/direct_link.h"

namespace ahead::tools {

struct RolledBack {
  bool has_changed() const { return removed + restored + mended + closed > 0; }

  uint64_t removed = 0, restored = 0;
  uint64_t mended = 0;             // only their attributes differed
  uint64_t closed = 0;             // folders, until they get their old permissions
  std::vector<std::string> notes;  // on what it has had to leave as it is
};

// `link` is to the volume. EAGAIN if somebody has changed something since `present` that it was to
// change: it may then have done a part, and `link` is of no more use. It adds what it sends to
// `done`.
Status roll_back(client::DirectLink& link, const VolumeTable& table, const VolumeSnapshot& wanted,
                 const VolumeSnapshot& present, RolledBack& done);

}  // namespace ahead::tools
