// A read asks for a file's attributes first, and the daemon then has old pages dropped. sendfile,
// splice and a load from a mapping ask nothing. So once a second the daemon does the same unasked,
// for each open file that has changed. It asks the servers which have, since hints can be lost.
#pragma once

#include <thread>

#include "client/fuse/state/request.h"

namespace ahead::client::mount {

// The thread goes on until it is told to stop, and ends once the mount's client has stopped too.
std::jthread refresh_idle_readers(MountState& mount);

}  // namespace ahead::client::mount
