// Puts output in the journal.
#pragma once

#include "run/runtime/kernel/waiting.h"

namespace ahead::run {

// The sink for the file that `fd` is open on.
long find_sink(int fd, FileId id, Sink::Kind kind, Sink*& sink) REQUIRES_JOB_LOCK;

Output& hold(Output::Action action, Sink* sink, std::string_view data = {}) REQUIRES_JOB_LOCK;
void hold_write(Sink& sink, std::span<const char> bytes, uint64_t offset, bool appends,
                Description* through) REQUIRES_JOB_LOCK;

// After the kernel has changed a local file for us. See Sink::outdated.
void note_direct_change(FileId id);

// Before a look at such a stream that may find nothing. What the process knows to have been written
// must have left, since it may be the very reader, or about to time the answer.
long await_held_streams();
// Programs do these two to their standard output as they start, and must not wait for them.
long stream_offset(int fd, const Descriptor& stream);
long hold_append_mode(int fd, Descriptor& stream);

// Holds a write to a terminal, pipe or socket. -EWOULDBLOCK if it is better done by waiting.
long hold_stream_write(int fd, const Descriptor& stream, std::span<const char> bytes);

}  // namespace ahead::run
