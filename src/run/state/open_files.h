// Where each process has the numbers of the share's files that it has open or mapped.
//
// The servers collect a removed file unless they are told that it is open. The tables are private
// to a process, so that using a descriptor takes no lock, and a process that is stopped could not
// report them. So the supervisor reads them from its memory, where all processes have them at the
// same addresses.
//
// The kernel forbids that for an undumpable process, and under Yama's `ptrace_scope` 2 or 3. From
// then on, each process of the job keeps a list in the job's memory.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "fs/inode.h"
#include "run/state/lock_annotations.h"

namespace ahead::run {

struct InoTable {
  uintptr_t count_at;  // of 32 bits
  uintptr_t first_at;  // the Ino in the first entry
  size_t stride;
  uintptr_t access_at;  // a byte in the first entry
  uint8_t write_bits;   // of which it has one if the entry can change its file
};

struct OpenFilePlaces {
  InoTable descriptors;
  uintptr_t mappings_at;  // a pointer, which may be null
  InoTable mappings;      // relative to that
  uintptr_t cwd_at, executable_at;
  uintptr_t cwd_path_at;  // see run/supervisor/shown_folder.h
};

// The files that are open for writing, then Ino::root, then the others.
class FileList {
 public:
  std::span<const Ino> all() const REQUIRES_JOB_LOCK { return {inos_, count_}; }
  // Empties it, and makes room for that many.
  void reset(size_t capacity) REQUIRES_JOB_LOCK;
  void add(Ino file) REQUIRES_JOB_LOCK;

 private:
  Ino* inos_ = nullptr;
  uint32_t count_ = 0, capacity_ = 0;
};

}  // namespace ahead::run
