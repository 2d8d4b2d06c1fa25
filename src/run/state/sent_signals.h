// Signals from one process of the job to another, which a rollback can take back.
//
// The kernel cannot unsend a signal, and one that ends its target leaves no moment for a
// checkpoint. So the sender only leaves it in the target's list, as it would leave bytes in a pipe,
// and interrupts the target with the runtime's own signal. The target takes it from there, which
// makes it depend on the sender and so needs a checkpoint, and then raises it upon itself. What a
// process brings on itself is undone along with it already.
//
// A target may be unable to look, as when it has just been stopped. If it has not taken a signal by
// the time that the sending is released, the supervisor sends it for real.
#pragma once

#include <csignal>

#include "run/state/writer_stamp.h"

namespace ahead::run {

struct SentSignal {
  // The sender must be the actor of its call, and `target` must be running.
  static void send(Process& actor, pid_t sender, Process& target, int signal) REQUIRES_JOB_LOCK;
  // The oldest that this process has yet to take, or null.
  static SentSignal* next_for(Process& target) REQUIRES_JOB_LOCK;

  // Needs `stamp` to have been observed.
  void take() REQUIRES_JOB_LOCK;
  void undo_take() REQUIRES_JOB_LOCK;
  // Its sending has been released.
  void deliver_unless_taken() REQUIRES_JOB_LOCK;
  void destroy() REQUIRES_JOB_LOCK;

  Link<SentSignal> link;
  Process* target = nullptr;
  pid_t sender = 0;
  int signal = 0;
  bool is_taken = false;
  WriterStamp stamp;
};

// Makes a process look at what has been left for it: see run/runtime/kernel/sent_signals.h.
void call_attention(Process& process) REQUIRES_JOB_LOCK;

}  // namespace ahead::run
