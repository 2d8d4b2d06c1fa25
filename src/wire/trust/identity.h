// A user's numbers, as certificates and command lines give them: "UID:GID:GROUP:...".
#pragma once

#include <string>

#include "base/result.h"
#include "fs/inode.h"

namespace ahead::inline wire {

std::string format_identity(const Identity& user);
Result<Identity> parse_identity(std::string_view text);

// From this machine's user database. Too many groups are an error: which to drop is a decision.
Result<Identity> look_up_identity(const std::string& name);

// This process's, with as many of its groups as fit.
Identity own_identity();

}  // namespace ahead::inline wire
