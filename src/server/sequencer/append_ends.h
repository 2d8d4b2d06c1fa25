// Where each append of a batch ended, kept until its client is known to have heard.
//
// Only the sequencer knows where an append lands, and a program may ask with lseek(). The verdict
// says, but a lost connection or a failover can take the verdict with it. The batch is then sent
// again, and its second verdict has to say the same, whoever has written the file since.
#pragma once

#include "server/sequencer/state/state_cache.h"

namespace ahead::server {

// For a batch that passes, whose stream's row is being changed.
void keep_append_ends(StateCache& state, StreamRow& stream, const Batch& batch,
                      const std::vector<uint64_t>& ends);
// Empty if the batch had no append.
std::vector<uint64_t> find_append_ends(StateCache& state, const StreamRow& stream,
                                       const Batch& batch);
void forget_append_ends(StateCache& state, StreamRow& stream, StreamId id);

}  // namespace ahead::server
