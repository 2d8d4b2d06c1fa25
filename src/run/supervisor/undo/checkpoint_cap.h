// A checkpoint is a process, and may keep a relay alive as a second. So a job keeps only so many
// that its user's other programs can still fork, however long the servers take.
#pragma once

#include <cstdint>

namespace ahead::run {

// `undo_share` is the job's part of the client's cap in bytes. This cap shrinks with it.
uint64_t checkpoint_cap(uint64_t undo_share);

}  // namespace ahead::run
