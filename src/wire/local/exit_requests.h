// What a job asks of the exit keeper for the processes that outlive its `ahead run`: see
// run/supervisor/dying_processes.h. Each request is a read of the exit file at the offset below.
// This header is freestanding.
#pragma once

#include <sys/types.h>

#include <bit>
#include <cstdint>

namespace ahead::inline wire {

// Added to a job's ticket in the first read of an open file, whose later reads are then requests.
inline constexpr uint64_t kForRequests = uint64_t{1} << 61;

struct ExitRequest {
  enum Verb : uint64_t {
    hold,         // the caller's close of the file is to wait for the supervisor's word
    await_death,  // sleeps until there is such a close, and reads that process's `hold`
    take_death,   // the same, but reads nothing if there is none
    let_go,       // that real process
    fence,        // no change is sent any more, and it is let go once none is on its way
    lift_fence,
  };

  static ExitRequest at(off_t offset) { return std::bit_cast<ExitRequest>(offset); }
  off_t offset() const { return std::bit_cast<off_t>(*this); }

  uint64_t pid : 32 = 0;  // as the job knows it
  uint64_t real_pid : 24 = 0;
  Verb verb : 8 = hold;
};

}  // namespace ahead::inline wire
