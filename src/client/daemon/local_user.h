// Whose rights to this machine's own files a shared host's daemon borrows.
#pragma once

#include <sys/types.h>

#include <vector>

#include "base/fields.h"
#include "base/result.h"

namespace ahead::client {

struct LocalUser {
  // As the process was when it connected.
  static Result<LocalUser> of_peer(int socket);
  // The thread must be waiting for us, so that it cannot change them.
  static LocalUser of_thread(uid_t uid, gid_t gid, pid_t thread);

  // For good, and with every thread: no id, group or capability of root's remains.
  Status become() const;
  bool operator==(const LocalUser&) const = default;

  uid_t uid = 0;
  std::vector<gid_t> groups;  // the primary one first; none stands for those of the account

  AHEAD_FIELDS(uid, groups)
};

}  // namespace ahead::client
