// Moves closed stores. An operator may have given the store, or the log, a disk of its own, and
// neither a rename nor a hard link leads from one mount to another.
#pragma once

#include <string>

#include "base/result.h"

namespace ahead::server::cluster {

// A path called `name` that the files of the store in `folder` can be linked or moved to: in
// `wanted` if that is possible, or else within the store's own folder.
std::string place_near_store(const std::string& folder, const std::string& wanted,
                             const std::string& name);

// Removes the store in `folder`, if there is one, by way of `scratch`, so that a crash leaves
// nothing there that opens as a part of it. Then moves `replacement` there, unless that is empty.
Status supersede_store(const std::string& folder, const std::string& scratch,
                       const std::string& replacement);

// Returns where it is now.
Result<std::string> set_store_aside(const std::string& folder);

}  // namespace ahead::server::cluster
