// A process's part in output that goes through a copier: see run/state/copied_output.h.
#pragma once

#include "run/runtime/kernel/waiting.h"

namespace ahead::run {

// As hold_stream_write(), for the job's own terminal.
long hold_for_own_terminal(int fd, std::span<const char> bytes);

// Holds a write that cannot fail, and that nothing but a destructive change has to wait for.
void hold_for_copier(Sink& sink, std::span<const char> bytes,
                     bool adds_returns = false) REQUIRES_JOB_LOCK;

// Whether even a committed process should hold its write, since it would have to wait for others'.
inline bool has_relayed_output_held(const Descriptor& stream) {
  return job().copied.is_relayed(stream.id) && job().sinks.might_have(stream.id);
}

// Before the kernel is asked to write to any stream: sees that those bytes come after what the
// copier has yet to pass on.
long follow_copied_output(int fd);

// Before a descriptor goes to a program that has no runtime, or to a splice of the kernel's.
long stop_relaying_if_handed_over(int fd);

// Before a file is left open to stores or asynchronous writes, which no call announces. They could
// overwrite what relayed output is a copy of, so from then on output is in step again.
long stop_relaying_before_unseen_writes(int fd);
// The same before a plain program starts, which may be told to destroy anything at any time.
long stop_relaying_copies();

// Before a write to an inherited descriptor. One that overwrites a file waits for a slow reader of
// relayed output, and ends the job if that has gone.
long spare_inherited_original(const SyscallArgs& write);

// The rest of tcdrain: if it is the job's own terminal, waits until the screen has taken it all.
long await_screen(int fd);

// Before any held change. In `tar --remove-files -cf - dir | ssh ...` the relayed output is
// about to be the only copy, so a process that destroys something waits for a slow reader too.
void follow_relayed_copy(const Mutation& mutation, const Plan& plan) REQUIRES_JOB_LOCK;

}  // namespace ahead::run
