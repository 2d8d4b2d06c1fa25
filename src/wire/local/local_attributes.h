// Makes a Verb::set_attributes on local disk, for the supervisor and for whoever replays its log.
#pragma once

#include "fs/mutation.h"

namespace ahead::inline wire {

// `file` may be an O_PATH descriptor. Returns -1 and sets errno if the kernel refuses.
int set_local_attributes(int file, const Mutation& mutation);

}  // namespace ahead::inline wire
