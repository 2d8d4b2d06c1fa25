// Descriptions that the job shares with processes outside it, such as the log in `ahead run make >
// log`, or the lock in `(ahead run flock 9; ...) 9> lock`.
//
// Their offsets, flags and locks are the outsiders' too, so only the kernel can keep them. Such a
// description is therefore an outside object, wherever its file lies. The job keeps the real
// descriptor. Its writes are held output, which the supervisor makes through that descriptor
// (streams.h), and nearly all else waits and is left to the kernel.
//
// If the file is on the share, those writes go through the mount and not through the job's journal.
// So the job also reads and writes that file through the mount when it opens it by name, as it does
// one that is mapped for real.
#pragma once

#include "run/runtime/kernel/waiting.h"

namespace ahead::run {

// Makes an open descriptor of the kernel's an inherited one. It never waits. `is_standard` is for
// the job's own standard output and error.
void adopt_inherited(int fd, bool is_standard = false);

// Descriptor::description for a regular file that the kernel has given us.
uint64_t number_description(int fd, FileId id);

inline bool is_inherited_from_share(const Descriptor& file) {
  return file.kind == Descriptor::Kind::inherited && ino_on_share(file) != Ino::none;
}

// For a write to such a file in append mode, as in `ahead run make > log`, where make sets that
// mode. It needs no offset, so it is an ordinary change to the share and is saved in its place
// among the others. Through the mount, each `echo` of a makefile would have to be saved before the
// next change was sent, at two round trips a line. This comes first, and gives kMustWait if it is
// to go that way after all.
long prepare_append(int fd);
// Makes it without a checkpoint. kMustWait if the writer is to wait until it is saved.
long append_to_log(int fd, std::span<const char> bytes);

// fstat for such a file.
long stat_inherited_from_share(int fd, struct stat& status);
// The same, but never from memory. It also tells the kernel the size, by which mmap and splice go.
long catch_up_inherited(int fd, struct stat& status);

// After a call on that file has failed on the mount. Waits for the daemon and the servers, however
// long that takes, and leaves the process committed.
void await_mount(Ino file);

}  // namespace ahead::run
