// Where each process has the numbers of the share's files that it has open or mapped.
//
// The servers collect a removed file unless they are told that it is open. The tables are private
// to a process, so that using a descriptor takes no lock, and a process that is stopped could not
// report them. So the supervisor reads them from its memory, where all processes have them at the
// same addresses.
#pragma once

#include <cstddef>
#include <cstdint>

namespace ahead::run {

struct InoTable {
  uintptr_t count_at;  // of 32 bits
  uintptr_t first_at;  // the Ino in the first entry
  size_t stride;
};

struct OpenFilePlaces {
  InoTable descriptors;
  uintptr_t mappings_at;  // a pointer, which may be null
  InoTable mappings;      // relative to that
  uintptr_t cwd_at, executable_at;
};

}  // namespace ahead::run
