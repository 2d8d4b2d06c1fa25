// Names the changes that a standby had received, and that came after the cut at which it is
// promoted.
#pragma once

#include "server/store/store.h"
#include "server/volumes/standby/inbox.h"

namespace ahead::server::volumes::standby {

// Of each file that the inbox's further entries would change, and each name that they would make or
// remove. `top` is the path of the volume's root. It leaves out what it cannot read.
std::vector<std::string> paths_changed_after(const Store& store, const Inbox& inbox,
                                             const std::string& top);

}  // namespace ahead::server::volumes::standby
