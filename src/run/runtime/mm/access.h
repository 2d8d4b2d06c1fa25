// A process's side of shared memory, which run/state/regions.h explains.
//
// A mapping is *guarded* if it belongs to a region, or is writable and shared with outsiders, as a
// JVM's counters in /tmp are. Its real protection is then no more than its Access allows, and a
// fault gets it more:
//
//   none   Another process may own the region. Or outsiders can store there, and the process is
//          not committed: a load would come before its lock is real, and cannot be repeated.
//   read   Loads need no more care: after a rollback the process has merely been slow.
//   write  The process is committed, so it stores as any program does. It gives that up when it
//          guesses or holds output. Without a region, a store waits for this.
//   own    Its stores can be undone. Memory is opened piece by piece, as the old bytes are saved.
//
// A read-only mapping that outsiders can store to is not guarded. Its process waits at every guess.
//
// Some accesses cannot fault. While one of them is possible the process is *pinned*: it has `write`
// to all its memory, gives up none of that, and so waits at every guess.
//  - A call is given a pointer into a guarded mapping. The filter traps even the harmless ones if
//  they
//    point into the arena. `read` and `write` go through a buffer instead, and pin nothing.
//  - The kernel stores later: a thread's id as it ends, or a robust mutex as its holder dies.
//  - A mapping lies outside the arena, or holds a stack from which a call is made.
//  - SIGSEGV is blocked or ignored, which would make the fault fatal. But libc blocks all signals
//    around every new thread and child. So a thread only *seems* to block it.
#pragma once

#include "run/runtime/kernel/upcalls.h"
#include "run/runtime/mm/table.h"

namespace ahead::run {

// A vfork child runs in its parent's memory, and acts for the parent if it touches any that is
// shared.
class ParentsTable {
 public:
  ParentsTable() : own_(program().mappings) {
    if (program().parents_mappings) program().mappings = program().parents_mappings;
  }
  ParentsTable(const ParentsTable&) = delete;
  ~ParentsTable() { program().mappings = own_; }

 private:
  MappingTable* const own_;
};

// The process is pinned while this lives.
class Pin {
 public:
  Pin() = default;
  Pin(const Pin&) = delete;
  ~Pin() { thread().pins_memory = was_pinning_; }

 private:
  const bool was_pinning_ = std::exchange(thread().pins_memory, true);
};

inline Mapping* guarded_at(const void* address) {
  const std::span<Mapping> found = mappings_in(address, 1);
  return !found.empty() && found[0].is_guarded() ? found.data() : nullptr;
}

// Runs a call of a program that has guarded mappings.
long call_with_shared_memory(const SyscallArgs& call, long (*run)(const SyscallArgs&));
long call_pinned(const SyscallArgs& call, long (*run)(const SyscallArgs&));

// As open_shared_memory(), but claimed mappings stay as they are.
void open_guarded_memory();

// Gets `read` or the right to store at this address, in a guarded or claimed mapping. Any wait is a
// kRestart.
long gain_access(char* address, bool to_store);
// Sets the real protection of the region's mappings, or of one without a region.
void set_access(const Region& region, Access access);
void protect(Mapping& mapping, Access access);
// Lowers the protection and then the grant, if they are higher.
void give_up(Region& region, Access kept);
// The same for all access, unless the process is pinned. Then it is false.
bool close_region(const Region& region);
bool close_all_regions();
bool is_pinned();

// Whether a clone would be a true checkpoint. If possible, it is made so.
bool close_for_checkpoint();
// In a new child or a resumed checkpoint, neither of which has any grant.
void forget_grants();

// For mmap, of shared memory that is not of the share: the region that it belongs to, if any.
// Anonymous memory is given a memfd, which `fd` is then.
long join_memory(Mapping& mapping, int fd);
// Whether the region's pages are known to be the job's alone.
bool is_job_only(Region& memory);
// Before the kernel is left to use the region's pages, or the file, behind our back. Nobody owns
// them from then on.
long expose(Region& memory);
long expose(FileId file, bool leaves_job = false);
inline long before_kernel_uses(const Descriptor& file, bool leaves_job = false) {
  return file.kind == Descriptor::Kind::local ? expose(file.id, leaves_job) : 0;
}

}  // namespace ahead::run
