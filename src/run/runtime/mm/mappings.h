// Memory mappings, for files of the share and local ones alike.
//
// A load or a store is no system call, so the runtime can neither answer it from a guess nor hold
// it back. Each mapping is therefore in one of three states, which one table records (table.h):
//
//   copy    Private memory that holds the file as the job sees it. Private mappings of the share
//   are
//           copies, and so are read-only shared ones, until their file changes.
//   leased  A writable shared mapping of a file of the share that nobody else on the machine has.
//           Its stores become ordinary writes, which a rollback undoes: see leases.h.
//   real    The kernel's own. Others see a store at once, so none may be made under a guess: see
//           write_protection.h. A file of the share is mapped through the mount, and the whole job
//           then reads and writes it there.
//
// A mapping may become real, at the cost of a wait, and then stays so.
//
// Invariants, whenever the program's code runs:
//  - If it can store to a real mapping, its process is committed.
//  - If a file of the share is mapped for real, the process is committed, and has no checkpoint.
//  - A process with leases has neither of those, through which it could tell of its stores unseen.
//  - A shared mapping of the share shows every write of the job. Other clients' follow within a
//    second of reaching the cache.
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
void mappings_after_call(const SyscallArgs& call, long result);

// Before a lock on the share is given up: stores to real mappings are saved.
long save_real_mappings();
// After a lock on this file is taken: shared mappings show what other clients have written.
long refresh_mappings(Ino locked);
bool is_mapped_for_writing(Ino ino);

// Whether a clone would be a true checkpoint, as far as memory goes.
bool mappings_allow_checkpoint();
// Before fork, and before a mapping becomes real and writable. The leases are broken.
long prepare_to_share_memory();
long prepare_for_vfork();
void begin_mappings_of_child();
// In the new program of an execve, whose table is empty.
void release_mappings_at_exec() REQUIRES_JOB_LOCK;

// The rest is for the calls, and for this folder.

// Before a file of the share is mapped for real. release_unmapped_files() undoes it.
long hold_real_file(Ino ino);
long hold_real_file_locked(Ino ino) REQUIRES_JOB_LOCK;
void release_unmapped_files();
// Before a read-only shared mapping is made as a copy. kUseMount if it must be real.
long hold_shared_copy(Ino ino);
// Replaces the copies whose files another process is about to write. False if there are none.
bool replace_breaking_copies();
// Replaces a mapping of the share by the kernel's. The process is committed, and holds the file.
void map_through_mount(Mapping& mapping);
// Makes real whatever only seems shared in the range; with `only_parts`, only what reaches beyond.
long make_real(char* start, size_t length, bool only_parts = false);
// After any mapping has become real, or writable.
void note_real_mapping();
// The kernel has unmapped or replaced this range.
void forget_range(char* start, size_t length);
// The supervisor may send this process reminders from now on.
void expect_reminders();

}  // namespace ahead::run
