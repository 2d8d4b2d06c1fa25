// Of two tables of volumes, the one that was written later wins. It usually descends from the
// other. If the first group has gone back in time it may not, and then lacks what was done in the
// lost time, though other groups still hold those volumes.
#pragma once

#include <optional>

#include "wire/protocol/volumes.h"

namespace ahead::server::volumes {

// `newer`, at a higher version, with what it has lost of `older`, which is the table of a server of
// that later group. Nothing if it has lost nothing.
std::optional<VolumeTable> salvage(const VolumeTable& newer, const VolumeTable& older,
                                   GroupId group);

}  // namespace ahead::server::volumes
