#pragma once

#include "store/store.h"

namespace ahead {

// Gives the next Reply each time, until one has no `more`. Send it only if the store is sound.
using Answer = std::function<Reply()>;

// For a question that the sequencer does not answer. It reads the store as it is now.
Answer begin_answer(const Store& store, const Identity& user, const Request::Question& question);

// This store may be behind, so of an answer to a FetchContent only the chunks of `root` may leave,
// which are true for ever; and none unless the server is `in_touch` with a sequencer, since modes
// may have changed.
Answer as_replica(Answer answer, Hash root, bool in_touch);

}  // namespace ahead
