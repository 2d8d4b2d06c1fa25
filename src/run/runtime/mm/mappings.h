// Memory mappings, for files of the share and local ones alike.
//
// A load or a store is no system call, so the runtime can neither answer it from a guess nor hold
// it back. Each mapping is therefore in one of two states, which one table records (table.h):
//
//   copy    Private memory that holds the file as the job saw it. Only private mappings are copies.
//   real    The kernel's own. Page protection decides who may store to it: see access.h. A file of
//           the share is mapped through the mount, and the whole job then reads and writes it
//           there. Only the kernel knows which pages have been stored to, and only its pages are
//           the same for every program on the machine.
//
// Invariants, whenever the program's code runs:
//  - If others can see its stores and no rollback can undo them, its process is committed.
//  - If a file of the share is mapped for real, the process is committed, and has no checkpoint.
//
// Lock order: the Program's lock, then the job's. Threads are frozen only under the first.
//
// This file has what the rest of the runtime needs. The calls are in syscalls/memory.h.
#pragma once

#include "run/runtime/kernel/upcalls.h"
#include "run/runtime/mm/table.h"

namespace ahead::run {

// Around each call of a program that has a table. The second restores the invariants, once the call
// has its result.
void mappings_before_call(const SyscallArgs& call);
void mappings_after_call(const SyscallArgs& call);

// Before a call that may destroy an original, on any disk: its copy may be in a mapping of any of
// the job's processes. The job ends if those stores cannot be saved. Before any call, it ends
// if a mapper's locks turn out to be lost.
long save_stores_before(const SyscallArgs& call);
// The same, whatever comes next, as when a plain program starts.
long save_all_stores();
// msync or fsync has failed for this file: see run/state/lost_stores.h.
void note_told_of_loss(Ino file);
// As fsync, for a file that the job has mapped.
long save_mapped_file(Ino ino);
// Before a lock on the share is given up: stores to real mappings are saved.
long save_real_mappings();
// If the job has this file mapped: saves the stores, which gives it their time, and drops the pages
// that other clients have changed.
long catch_up_mapped_file(Ino file);
inline long catch_up_mapped_file(const Inode& file) { return catch_up_mapped_file(file.ino); }
// For fsync and close: the error with which stores to this file of the share were lost while the
// descriptor was open, or 0.
long lost_stores_of(const Descriptor& file);
// After a lock is taken: shared mappings show what other clients have written.
long refresh_mappings();
// Each process of the job does that after its next call, but this one need not do so twice.
void note_lock_taken(bool has_refreshed);
bool is_mapped_for_writing(Ino ino);

void begin_mappings_of_child();
// In the new program of an execve, whose table is empty.
void release_mappings_at_exec() REQUIRES_JOB_LOCK;

// The rest is for the calls, and for this folder.

// Until the supervisor has seen to what those have left in mapped files.
long await_killed_mappers();
// Before a file of the share is mapped for real. release_unmapped_files() undoes it, and lets go of
// the regions that are no longer mapped.
long hold_real_file(Ino ino);
void release_unmapped_files(const Mapping* only = nullptr);
// Before the kernel is left to rearrange the range: all that is shared there becomes its own.
long make_real(char* start, size_t length);
// After any mapping has become real, or writable.
void note_real_mapping();
// The kernel has unmapped or replaced this range. Without `releases`, the caller is about to add a
// mapping to the table, and calls release_unmapped_files() then.
void forget_range(char* start, size_t length, bool releases = true);

}  // namespace ahead::run
