#pragma once

#include <csignal>

#include "run/state/job.h"
#include "run/supervisor/output/reserves.h"
#include "run/supervisor/output/temp_guard.h"
#include "run/supervisor/start/client.h"
#include "run/supervisor/start/inherited_streams.h"
#include "wire/local/cache_view.h"

namespace ahead::run {

struct Launched {
  Record* first_boundary;
  CacheView cache;
  Fd notes;
  Fd sinks;
  std::vector<ReservePlace> reserve_places;
  std::vector<InheritedStream> streams;
};

// Sets up the job's memory, and starts its first process with the caller's descriptors and this
// signal mask. The supervisor must have no other thread yet. Afterwards it has none of those
// descriptors but standard error and `keep`, and its own process group.
Result<Launched> launch(const JobOptions& options, JobClient& client, const TempGuard& temp,
                        const sigset_t& mask, const std::vector<int>& keep);

// Replaces this process with the command, or ends it as a shell would.
[[noreturn]] void execute(std::vector<std::string> command);

// Gives the job the share's free space, as the kernel would for the mount.
void note_space(const Space& space) REQUIRES_JOB_LOCK;

// For a status that wait() has given: returns the same exit code, or dies of the same signal.
int end_like(int status);

// For a child that has just been forked. It ends at once if its parent has gone already.
void end_with_parent(pid_t parent);

}  // namespace ahead::run
