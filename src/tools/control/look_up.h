// Reading the share's names, for commands that have no mount.
#pragma once

#include <span>

#include "client/link/direct_link.h"

namespace ahead::tools {

// An Inode without a number if the name is absent. It follows no symlink.
Result<Inode> look_up(client::DirectLink& link, Ino folder, const std::string& name);
Result<std::vector<Name>> names_in(client::DirectLink& link, Ino folder);
// The folder to which `names` lead from the share's root.
Result<Inode> look_up_folder(client::DirectLink& link, std::span<const std::string> names);

}  // namespace ahead::tools
