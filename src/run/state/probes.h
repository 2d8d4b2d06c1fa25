// Named points at which the job simulator (docs/internals/simulator.md) watches or steps in, for
// the few things that it cannot see at the system call boundary. Otherwise they compile to nothing.
#pragma once

#include <string_view>

#include "fs/inode.h"

#ifdef AHEAD_SIMULATED_KERNEL
#define AHEAD_PROBE(...) void __VA_ARGS__;
#else
#define AHEAD_PROBE(...) \
  inline void __VA_ARGS__ {}
#endif

namespace ahead::run::probe {

#ifdef AHEAD_SIMULATED_KERNEL
inline constexpr bool kIsSimulated = true;
#else
inline constexpr bool kIsSimulated = false;
#endif

// The job's first process is ready to run its command. The simulator runs a random program instead.
AHEAD_PROBE(command_starting())
// Just before and after the job's lock is released.
AHEAD_PROBE(job_unlocking())
AHEAD_PROBE(job_unlocked())
AHEAD_PROBE(block_allocated(void* /*block*/, size_t /*bytes*/))
AHEAD_PROBE(block_freed(void* /*block*/, size_t /*bytes*/))
// A change to what keeps changing is left for the servers to judge.
AHEAD_PROBE(change_unguessed())
// The batch with this id ends at this position in the journal.
AHEAD_PROBE(batch_sending(uint64_t /*id*/, uint64_t /*end*/))
// These two leave a program's write with no mutation of its own: it is about to be put into an
// earlier one, or the batch that is being encoded will not carry its bytes.
AHEAD_PROBE(write_merging(std::string_view /*patch*/, size_t /*at*/, std::string_view /*bytes*/))
AHEAD_PROBE(write_left_out(Ino /*file*/, std::string_view /*bytes*/))

}  // namespace ahead::run::probe
