// The rows that tie volumes together: the table in the root volume, the marks on folders that have
// a volume below them, and a volume's copies of those folders. See docs/volumes.md.
#pragma once

#include "server/sequencer/state/state_cache.h"

namespace ahead::server {

// The caller has made sure that the order comes from a server. It sets no id in the Reply.
Reply manage_volumes(StateCache& state, const ManageVolumes& request);

}  // namespace ahead::server
