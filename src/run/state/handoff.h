#pragma once

#include "run/state/job.h"

namespace ahead::run {

// What a process carries across execve. Only the runtime knows what its data mean. One that is part
// of a checkpoint has the arguments and the environment too.
struct Handoff {
  size_t string_bytes;
  size_t argument_count;
  size_t data_bytes;
  bool is_filled;

  char* strings() { return reinterpret_cast<char*>(this + 1); }
  char* data() { return strings() + string_bytes; }
};

inline Handoff& make_handoff(size_t string_bytes, size_t data_bytes) REQUIRES_JOB_LOCK {
  Handoff& handoff = job().bulk.make<Handoff>(string_bytes + data_bytes);
  return handoff = {.string_bytes = string_bytes, .data_bytes = data_bytes};
}

inline void discard(Handoff*& handoff) REQUIRES_JOB_LOCK {
  if (handoff) job().bulk.destroy(*handoff, handoff->string_bytes + handoff->data_bytes);
  handoff = nullptr;
}

}  // namespace ahead::run
