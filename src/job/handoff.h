#pragma once

#include "job/job.h"

namespace ahead {

// What a process carries across execve. Only the runtime knows what its bytes mean.
struct Handoff {
  size_t bytes;

  char* data() { return reinterpret_cast<char*>(this + 1); }
};

inline void discard_handoff(Process& process) {
  if (process.handoff) job().heap.destroy(*process.handoff, process.handoff->bytes);
  process.handoff = nullptr;
}

inline Handoff& make_handoff(Process& process, size_t bytes) {
  discard_handoff(process);
  process.handoff = &job().heap.make<Handoff>(bytes);
  process.handoff->bytes = bytes;
  return *process.handoff;
}

}  // namespace ahead
