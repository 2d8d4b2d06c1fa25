// A process's side of the mapped files that its job has claimed: run/state/claimed_files.h.
//
// Such a mapping is of the file's window, and starts with no access. Each fault opens only pages
// that are filled, and for a store only those that an open write covers. *Closing* it takes all
// access away again and gives up the grant. Unlike the lowering of other regions (access.h), that
// is always possible, because nothing touches these pages that could not fault:
//
//  - A call that reads or writes a buffer there is given a copy: claimed_calls.h.
//  - For any other call with a pointer there, a stack, or a SIGSEGV that cannot be caught, the file
//    moves to the mount.
//  - The supervisor stands in for the kernel at a robust mutex: claimed_mutexes.h.
//
// An open write lies in the journal before the stores that it will carry. That is right as long as
// a write made now would be sent and undone with it. So it is sealed at a new checkpoint, once its
// batch is closed, and when the process hears of an outside effect that its changes must follow.
#pragma once

#include "run/runtime/mm/table.h"

namespace ahead::run {

inline Mapping* claimed_at(const void* address) {
  const std::span<Mapping> found = mappings_in(address, 1);
  return !found.empty() && found[0].is_claimed() ? found.data() : nullptr;
}

// For mmap, at mapping.start. kUseMount if the file must be mapped through the mount.
long map_claimed(Mapping& mapping, int flags);
// Once that is in the table: no thread may go on really blocking SIGSEGV.
void let_all_threads_fault();

// For mprotect. False unless all of the range is claimed, and can stay so.
bool protect_claimed(char* start, size_t length, int protection);
// Whether every page of the range is claimed, and has one of these bits in its protection.
bool is_all_claimed(const char* start, size_t size, std::optional<int> protection = {});

// Lets the process load or store at this address, and returns how many bytes from there on. That is
// 0 if the mapping has moved to the mount instead. Any wait is a kRestart.
long open_claimed(char* address, bool to_store);

// Closes the files to which the process has at least this access.
void close_claimed_files(Access least);
void close_claimed_file(const ClaimedFile& file);
// These are the parts of heed_recalls() and settle_shared_memory().
void heed_claim_recalls();
void settle_claimed_mappings();
// Before this thread ends, or all do. The kernel must be able to mark the mutexes that they hold.
void leave_claimed_files(bool do_all_end);

// After the process has taken a lock, which may stand for any file; and after another has.
long refresh_claimed_mappings();
void doubt_claimed_mappings();

// Each waits until the process is committed, and maps those files through the mount.
void move_to_mount(const void* start, size_t length);
inline void move_all_to_mount() { move_to_mount(nullptr, SIZE_MAX); }

}  // namespace ahead::run
