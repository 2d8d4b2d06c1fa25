// The rows that tie volumes together: the table in the root volume, the marks on folders that have
// a volume below them, and a volume's copies of those folders. See docs/volumes.md.
#pragma once

#include "fs/rules.h"
#include "server/sequencer/state/state_cache.h"

namespace ahead::server {

// The caller has made sure that the order comes from a server. It sets no id in the Reply.
Reply manage_volumes(StateCache& state, const ManageVolumes& request);

// For a mutation that plan() has allowed. Nothing if it is to be made as usual, and otherwise its
// outcome. The volumes below a pinned folder have copies of its place, mode and owner, which must
// stay true: so it cannot be renamed, and the rest changes only as WallChange describes.
std::optional<int> guard_pinned_folders(StateCache& state, const Plan& plan,
                                        const Mutation& mutation);

}  // namespace ahead::server
