// Gives an open file to the kernel, so that a process outside the job can share it.
//
// The job keeps the offset of its own files in a Description, where it can be undone. An outsider
// moves the kernel's instead. In `{ a; strace b; c; } > out` all three must use one offset, or c
// overwrites what b wrote. So the description becomes the kernel's for good, for all who hold it:
//
//   1. The process that hands it over opens the file for real, sends that to the supervisor, and in
//      the same step freezes the description. Others that want its offset or its locks wait.
//   2. Once every earlier use has been released, the supervisor gives the real one that offset and
//      those flags, and has the mount take over its locks. It keeps it until the job's last close.
//   3. At its next call, each holder fetches it from the supervisor. From then on it is like a
//      descriptor that the job has inherited. A holder that is rolled back fetches it again.
//
// A process's fcntl locks on the share are no part of this. They are always the job's, whichever
// descriptor they are taken through, until that process becomes a plain program.
//
// Invariant: no use of the job's offset that came before the kernel's can be undone, and none comes
// after it. Every use therefore calls require_offset() under the job's lock.
#pragma once

#include "run/runtime/kernel/waiting.h"

namespace ahead::run {

enum class Recipient : uint8_t { plain_program, anybody };

// Makes the kernel's descriptor `fd` usable by itself, whatever it stands for.
long hand_over_descriptor(int fd, Recipient recipient);

// For a call that the kernel must make at an offset which processes of the job share. kRestart once
// that is the kernel's. A loan of it would end badly if the borrower were stopped or killed.
long give_offset_to_kernel(int fd);

// A descriptor has come over a socket.
void adopt_if_file(int fd, bool cloexec);

// Before a process of the job writes to a file of the share that has been handed over. Such a write
// can be held only if the job goes through the mount for that file from now on (vfs/inherited.h).
// There is room for few such files, so this is put off until now: after `strace x > out` nobody
// else writes. If it returns false, the write must be made and saved at once.
bool may_hold_for_handed_over(int fd);

// Whether step 2 is over. The caller must not have the job's lock.
bool has_become_kernels(const Description& description);

// Step 3, at the start of a call.
void adopt_handed_over_files();
inline void notice_handed_over_files() {
  if (program().handed_over_files_noticed != job().handed_over_files) adopt_handed_over_files();
}

}  // namespace ahead::run
