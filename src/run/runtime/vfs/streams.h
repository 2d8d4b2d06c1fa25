// Writes to terminals, pipes, sockets and inherited files, by a process that has an open guess.
// Each is treated in one of three ways:
//
//   In flight  Output to the job's standard output or error that is sure to be taken: the pipe has
//              a reader and room for all that is held, or the file has room reserved, or it is a
//              terminal. It is held, but it is no guess, so make's log costs no checkpoints.
//              If the reader goes before it arrives, it is lost as it would have been
//              in the pipe's buffer.
//   A guess    Other output, as run/state/effects.h describes. A group of writes is no larger than
//              the pipe, so `cat big | head` gets its SIGPIPE within one pipeful of the true place.
//   Direct     The process waits until it is committed, and the kernel makes the call. That is so
//              whenever the stream is full, slow or broken, so the supervisor never waits long for
//              a reader, and one full output stops no other.
#pragma once

#include "run/runtime/kernel/waiting.h"

namespace ahead::run {

// Holds a write, and returns how much of it; or kMustWait if it is to be made directly. A large one
// is held in parts, since it may need a checkpoint in the middle.
long hold_stream_write(int fd, const Descriptor& stream, std::span<const char> bytes);

// Before the kernel is asked to write to a stream, shut it down or change its modes: waits until
// the held output that it had no room for has left. -EAGAIN if the descriptor must not block.
long await_backlog(int fd, bool nonblocking = false);

// Before a look at a stream that may find nothing. What the process knows to have been written must
// have left, since it may be the very reader, or about to time the answer.
long await_held_streams();
// That an outsider has sent nothing is a look which cannot be repeated. So whoever may learn it of
// such a descriptor first waits for its own steps that the outsider could find missing.
bool has_unseen_steps();
bool is_fed_by_outsiders(int fd);
long await_unseen_steps();

// Before a poll for room in an inherited stream. The kernel does not count held output, and a
// program that is told that there is room counts on its next write not blocking.
long await_true_room(int fd, const Descriptor& stream);

// Programs do these to their standard output as they start, and must not wait for them.
long stream_offset(int fd, const Descriptor& stream);
long stream_flags(int fd);
long hold_append_mode(int fd, Descriptor& stream);

}  // namespace ahead::run
