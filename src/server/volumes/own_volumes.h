// Ties a data folder to its `volumes`, which may be a disk of its own. A server that started
// without that disk would put new volumes beneath the mount point, where the next mount hides them.
//
//   volumes/id    random, and made at the first start
//   own-volumes   that id
#pragma once

#include <string>

#include "base/result.h"

namespace ahead::server::volumes {

// Fails, and changes nothing, if `data`/volumes is not the one that the server last ran with,
// unless the operator has given that one up.
Status claim_volumes_folder(const std::string& data);

}  // namespace ahead::server::volumes
