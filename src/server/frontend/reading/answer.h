#pragma once

#include "server/store/handles.h"
#include "server/store/store.h"

namespace ahead::server {

// Gives the next Reply each time, until one has no `more`. Send it only if the store is sound.
using Answer = std::function<Reply()>;

// For a question that the sequencer does not answer. It reads the store as it is now.
Answer begin_answer(const Store& store, const Identity& user, Handles& handles,
                    const Request& request);

}  // namespace ahead::server
