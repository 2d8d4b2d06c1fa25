// The client's side of signed file handles (server/store/handles.h).
//
// A server lets a user reach a removed file, or something below a folder that cannot be listed,
// only if this connection has shown how it came to know of it. It cannot say when that is what is
// lacking, since that would tell an intruder which numbers are in use. So whenever an inode comes
// back as missing, the client presents the handles that it has for it and asks once more. Nobody
// above the link sees the first answer.
//
// That costs one round trip, for the first use of such a file on each connection, and nothing at
// all for other files.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <functional>

#include "wire/protocol/messages.h"

namespace ahead::client {

// The handles that the client has for an inode, and for the folders above it.
using HandlesFor = std::function<std::vector<SignedHandle>(Ino)>;

// Whose handles have been presented for the sake of one request or batch, on one connection.
class PresentedHandles {
 public:
  // Whether asking again could help with that inode. If so, take() then has its handles.
  bool could_help(Ino ino, const HandlesFor& handles_for);
  // The messages to send before asking again.
  std::vector<PresentHandles> take();

 private:
  absl::flat_hash_set<Ino> tried_;    // before the last take()
  absl::flat_hash_set<Ino> trying_;   // since then
  absl::flat_hash_set<Ino> covered_;  // by `unsent_above_`
  std::vector<SignedHandle> unsent_, unsent_above_;
  bool overflowed_ = false;
};

// The part of a question that is about these inodes.
Request::Question narrowed_to(Request::Question question, std::vector<Ino> inos);

}  // namespace ahead::client
