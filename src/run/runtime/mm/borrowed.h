// Writable shared mappings that run ahead. While its file is on loan (run/state/loans.h), such a
// mapping is private memory with a twin that holds what the file has. A checkpoint keeps both.
// Before each call that could tell anybody anything, what differs is written, like any other write.
// So a process that is killed has merely stopped a little earlier. A loan that is recalled gives
// way to the real mapping.
//
// A file of the share is borrowed as it is mapped. A local one is mapped for real, and borrowed
// whenever that is all that stands in the way of a checkpoint.
#pragma once

#include "run/runtime/kernel/waiting.h"

namespace ahead::run {

// These mappings lie here, so that the filter can trap munmap and its like for them alone.
inline constexpr uintptr_t kBorrowedPlace = 0x5548'0000'0000, kBorrowedPlaceBytes = 32 * kGiB;

inline bool is_in_borrowed_place(uintptr_t address) {
  return address - kBorrowedPlace < kBorrowedPlaceBytes;
}

// For mmap. Each gives kUseMount if the mapping must be an ordinary one.
long borrow_from_share(Ino ino, size_t length, uint64_t offset);

long map_to_borrow_later(const SyscallArgs& call, const Descriptor& file);
void borrow_local_files();
// A lease takes a descriptor, so when the program closes its own, one takes the last segment's
// place.
void keep_mapped_file(int fd);
void close_kept_file();

// Before a file is used in a way that its holder would not see. They recall
// its loans, and the call starts over. With `unless_own`, not if the caller is the holder.
long recall_loans(Ino ino, bool unless_own) REQUIRES_JOB_LOCK;
long recall_loan(Sink& file) REQUIRES_JOB_LOCK;
// The same taking the job's lock itself, for a file of either kind.
long recall_loans(const Descriptor& file);
// Gives back all of them if one has been recalled. False if none has.
bool heed_recalls();
// Before vfork.
long prepare_to_spawn();
// Before fork, and before any other memory is shared. They are real from then on.
long share_mappings();
// The same before a call that changes memory here, and they are forgotten.
long stop_borrowing();

bool has_borrowed(Ino ino);
bool is_on_loan(const void* address);
void write_stores();
// Before SIGKILL is sent: gives the job's other holders a moment to write theirs.
void await_stores();
// Before a signal that stops `pid`, as kill() takes it. A stopped holder could give nothing back.
long recall_before_stopping(pid_t pid);
// Before every call.
void tend_loans(const SyscallArgs& call);
// After the process itself has written the file by a call.
void note_own_write(Ino ino);
// Brings in the job's writes; under a lock, those of other clients too.
long follow_loans(bool under_lock);

long sys_munmap(char* address, size_t length);
// Before execve is through.
void release_loans() REQUIRES_JOB_LOCK;

}  // namespace ahead::run
