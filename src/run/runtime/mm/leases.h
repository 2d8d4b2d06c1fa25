// A process's side of mapping leases, which run/state/mapping_leases.h explains.
//
// Before each call that could tell anybody anything, the process writes what it has stored. So
// nobody can hear of a store before the file has it, and a rollback undoes it like any write. A
// lease is broken when somebody else wants the file, when the process is about to share other
// memory, or when the lease costs more than it saves. All of the process's leases then become real
// mappings.
#pragma once

#include "run/runtime/kernel/upcalls.h"
#include "run/runtime/mm/table.h"

namespace ahead::run {

// For mmap: maps a lease's pages at mapping.start. kUseMount if the mapping must be real.
long map_leased(Mapping& mapping);
// Once its pages have been unmapped.
void release_lease(Mapping& mapping);
bool has_lease_on(Ino ino);

// Neither takes a checkpoint, and other threads may go on storing.
void write_stores();
long follow_leased_file(Mapping& mapping, bool confirm);

// The same as its namesake in kernel/upcalls.h, for a file that is open.
long break_leases(const Descriptor& file);
void break_own_leases();

// A clone shares the leased pages with its process, so a checkpoint needs a private copy of them.
// This is made while the other threads are frozen, and lives across the fork.
class LeaseSnapshot {
 public:
  static size_t bytes_needed();

  LeaseSnapshot();
  LeaseSnapshot(const LeaseSnapshot&) = delete;
  ~LeaseSnapshot();

  bool has_failed() const { return memory_ < 0; }
  // In the clone, after a rollback.
  void restore() const;

 private:
  const size_t bytes_ = bytes_needed();
  long memory_ = 0;
};

}  // namespace ahead::run
