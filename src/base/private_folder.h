#pragma once

#include <string>

#include "base/fd.h"

namespace ahead::inline base {

// Opens a folder that no other user of this machine can fill, replace or redirect, and makes it if
// it is missing. Anybody can make /tmp/ahead-alice before Alice does, and could then swap the
// socket in it and receive her jobs.
//
// As with ssh's StrictModes, the folder must be this user's, each folder and symlink on the way to
// it must be this user's or root's, and others may write only to those that are sticky, like /tmp.
Result<Fd> open_private_folder(const std::string& path);

// Lets that one user, besides the owner, open what they can name in the folder. It takes an access
// list: as its owner, they could swap its files under the daemon that trusts them.
Status let_user_search(const std::string& folder, uid_t user);

}  // namespace ahead::inline base
