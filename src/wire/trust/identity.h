// A user's numbers, as certificates and command lines give them: "UID:GID:GROUP:...".
#pragma once

#include <string>

#include "base/result.h"
#include "fs/inode.h"

namespace ahead::inline wire {

std::string format_identity(const Identity& user);
Result<Identity> parse_identity(std::string_view text);

struct Account {
  std::string name;
  Identity user;  // its groups in order
};

// From this machine's name service, which may take minutes. ENOENT if it knows no such user, as
// may also be when a directory is down.
Result<Account> look_up_account(uint32_t uid);
// The uid and gid alone.
Result<Identity> look_up_identity(const std::string& name);

// This process's, with as many of its groups as fit.
Identity own_identity();

}  // namespace ahead::inline wire
