// How a process has its own end put off while changes that it answers for may still reach the
// servers. The other side is in fuse/program/exit_keeper.h.
#pragma once

#include <fcntl.h>

#include "base/fd.h"
#include "wire/local/exit_requests.h"

namespace ahead::inline wire {

// Added to a job's ticket, for a hold that lapses once the job's command has ended in good order.
inline constexpr uint64_t kUnlessDetached = uint64_t{1} << 62;

// When this process closes the result, as it does even if it is killed, the ticket's job is ended.
// The close then waits until none of its changes can be saved any more. A child's does nothing.
inline Result<Fd> hold_exit(const Fd& exit_file, uint64_t ticket) {
  Result<Fd> hold = open_file("/proc/self/fd/" + std::to_string(exit_file.get()), O_RDONLY);
  if (char none; !hold || ::pread(hold->get(), &none, 1, static_cast<off_t>(ticket)) < 0)
    return system_error("cannot reach the client daemon's exit keeper");
  return hold;
}

}  // namespace ahead::inline wire
