// Every execve becomes an execve of the runtime, which then maps the real program. Whatever could
// make the call fail is found out first, since the loader has nobody to return an error to.
#pragma once

#include "run/runtime/kernel/upcalls.h"
#include "run/runtime/kernel/waiting.h"

namespace ahead::run {

enum class PlainKind : uint8_t {
  none,      // it is no plain program
  ordinary,  // gdb, sudo or a 32-bit program
  sandbox,   // it may leave the gate to $TMPDIR behind, or bind that folder's parent, as bwrap
};

// What the old program leaves for the new one's runtime.
struct Launch {
  int program_fd;     // -1 for a plain program that cannot be read
  PlainKind plain{};  // see plain_program.h
  uint64_t signal_mask;
  // If it is started again in a rollback: what a clone would have kept.
  struct Again {
    rusage used;
    uint64_t raised;
    bool reaps_automatically;
  };
  std::optional<Again> again;
  Path name;  // as execve was given it
};

// With no other free, its number is a borrowed one: see kernel/spare_descriptors.h.
void close_program(int fd);

// The first needs the job's lock, and the second is better off without.
Handoff& reserve_handoff(Launch& launch, std::string_view strings = {}) REQUIRES_JOB_LOCK;
void fill_handoff(Handoff& handoff, Launch& launch, std::string_view strings = {});
// Restores the Program. False in the job's first process, which has been left nothing.
bool receive_handoff(Launch& launch);

}  // namespace ahead::run
