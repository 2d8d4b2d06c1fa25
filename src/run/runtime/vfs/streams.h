// Writes to terminals, pipes, sockets and inherited files, by a process that has an open guess.
// Each is treated in one of three ways:
//
//   In flight  Output to the job's standard output or error that is sure to be taken: the pipe or
//              terminal has a reader and room for all that is held, or the file has room reserved.
//              It is held, but it is no guess, so make's log costs no checkpoints.
//              If the reader goes before it arrives, it is lost as it would have been
//              in the pipe's buffer.
//   A guess    Other output, as run/state/effects.h describes. A group of writes is no larger than
//              the pipe, so `cat big | head` gets its SIGPIPE within one pipeful of the true place,
//              and a terminal that is hung up loses no more than it could have held.
//   Direct     The process waits until it is committed, and the kernel makes the call. That is so
//              whenever the stream is full, slow or broken, so the supervisor never waits long for
//              a reader, and one full output stops no other. It is so for a socket too, unless that
//              is relayed: a reset is told only once, and the peer can ask who has written.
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

// The last output that the process may know of and that is still held, or 0. The time for an answer
// must not run before the question has been shown.
Position last_unshown_output();
long await_shown_output();
// Before a call with which a program may start to time its standard input. bash's `read -t` asks
// for its status, and then reads the clock without a call.
long await_question(int fd);
// For a timer that starts now. The question may be a parent's, as in `echo Keep it; timeout 3 head
// -1`.
bool may_time_question();

// Before a poll for room in an inherited stream. The kernel does not count held output, and a
// program that is told that there is room counts on its next write not blocking.
long await_true_room(int fd, const Descriptor& stream);

// Programs do these to their standard output as they start, and must not wait for them.
long stream_offset(int fd, const Descriptor& stream);
long stream_flags(int fd);
long hold_append_mode(int fd, Descriptor& stream);

}  // namespace ahead::run
