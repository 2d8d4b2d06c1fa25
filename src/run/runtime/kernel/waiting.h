// How a call takes the job's lock, and every way in which it waits.
//
// A call is made of attempts. An attempt runs under the lock and never blocks: if it lacks
// something, it says what with a need_ function, and is run again once that has been seen to.
// Any wait may return kRestart instead, to let a signal or another thread in: see kernel/stall.h.
#pragma once

#include "run/runtime/kernel/program.h"

namespace ahead::run {

// The supervisor has a JobLock of its own, which waits for the same lock in another way. The
// namespaces keep the two apart in the simulator, which links both.
inline namespace in_runtime {

class HOLDS_JOB_LOCK JobLock {
 public:
  JobLock() ACQUIRES_JOB_LOCK {
    block_signals_but_faults();
    job().journal.touch_tail();
    if (!job().lock.spin_to_acquire(program().real_pid)) sleep_for_lock();
    set_holding(true);
    follow_daemon();
  }
  JobLock(const JobLock&) = delete;
  ~JobLock() RELEASES_JOB_LOCK {
    set_holding(false);
    job().stores.clear();
    unlock_job();
  }

 private:
  // No store may be moved across this, nor may one that follows it count as logged before.
  static void set_holding(bool holds) {
    asm volatile("" ::: "memory");
    thread().holds_job_lock = holds;
    asm volatile("" ::: "memory");
  }
  static void sleep_for_lock();
};

}  // namespace in_runtime

// No sleep on the job's own objects is longer. A process that is killed from outside may take a
// wake-up that it owed us with it, and an outsider that writes to a pipe gives none.
inline constexpr timespec kLookAgain = to_span(2 * kSecond);

// Each returns kAgain.
long need_nothing();
long need_cached(const Miss& miss, std::string_view path = {});
long need_checkpoint();
// Until the event count is notified or a signal comes: the program itself would block here.
long need_event(EventCount& event_count) REQUIRES_JOB_LOCK;
// The same, but for a moment at most.
long need_event_or_pause(EventCount& event_count) REQUIRES_JOB_LOCK;
// Until other processes may have given up the shared memory that was recalled from them. Then the
// call starts over.
long need_recall() REQUIRES_JOB_LOCK;
// Until the server confirms something, or held output leaves.
long need_progress(const char* reason) REQUIRES_JOB_LOCK;
long need_progress(const char* reason, EventCount& event_count) REQUIRES_JOB_LOCK;
// The same, but only for a moment, since what it waits for may end without notice.
long need_progress_or_pause(const char* reason) REQUIRES_JOB_LOCK;

long satisfy_need();
// 0, or what an attempt returns when the job is at its cap or this call has been gone back on.
long admit_attempt() REQUIRES_JOB_LOCK;

long retry_until_ready(auto attempt) {
  for (;;) {
    const long result = attempt();
    if (result != kAgain) return result;
    AHEAD_PASS(satisfy_need());
  }
}

long with_job_lock(auto attempt) {
  return retry_until_ready([&]() -> long {
    const JobLock lock;
    AHEAD_PASS(admit_attempt());
    return attempt();
  });
}

// In a call that could take no checkpoint, waits to hear whether its guesses were right: kRestart
// if not. Every call ends so; one that changes private state must do it before that, too.
// Nothing would undo that change, and the call would start again from the wrong state. Under
// --chaos and in the simulator, a call that forgets fails an assertion, even if its guesses were
// right.
long await_verdict();
// From here until await_verdict(), the call guesses without a clone to go back to.
void begin_guessing_unprotected();

// Runs a whole call of the runtime's own, or the rest of a call that can no longer start over.
long retry_on_restart(auto call) {
  thread().stall.may_yield = false;
  for (;;) {
    const long result = call();
    if (await_verdict() == 0 && result != kRestart) return result;
  }
}

// Waits until nothing that this process depends on can be undone and its held output has left.
// After this it can do what cannot be undone. `also` is a further position that must have been
// released.
long wait_until_committed(const char* reason, Position also = 0);
inline bool is_committed() { return actor().horizon <= job().journal.released; }
// The same, and every file is as the job has seen it: on the mount, and on local disk.
long wait_until_files_committed(const char* reason);
// Before a file is changed: see TroubledStreams::holds_up().
long require_streams_drained() REQUIRES_JOB_LOCK;
long wait_until_streams_drained();

// Asks the supervisor, and returns 0 or its error.
long ask_supervisor(Note note, const char* reason);

// Never below zero. A program's timeout may be too long for a Time.
timespec shortened(timespec span, Time by);

struct SyscallArgs {
  long number;
  long arguments[6];
};

SyscallArgs syscall_args(long number, auto... arguments) {
  return {number, {as_word(arguments)...}};
}

// A system call that may block, during which signals come and other threads run. It returns -EINTR
// or kRestart for a signal, as the kernel would have it.
// If it takes a signal, that is `taken`, which is logged before anything can hold us up.
// `timeout` is one that the call takes, and that the kernel does not count down by itself.
long sleep_in(const SyscallArgs& call, siginfo_t* taken = nullptr, timespec* timeout = nullptr);
// The same for one that takes a signal mask, and is given `mask_slot` for it. The wake signal ends
// it early.
long sleep_with_mask(const SyscallArgs& call, uint64_t& mask_slot, const uint64_t* program_mask);
// A system call that the world can see. It follows wait_until_committed().
long call_outside(const SyscallArgs& call);
// The same for one that no signal would interrupt on a local disk. Only those that ask the program
// to end do so here. Otherwise a timer that is faster than the link would start it over for ever.
long call_on_files(const SyscallArgs& call);

// Around calls in which the mount may wait for the servers while our signals are blocked. The
// supervisor has nothing on its way then, but must still give up if the job is told to end.
class MayWaitOnMount {
 public:
  MayWaitOnMount();
  MayWaitOnMount(const MayWaitOnMount&) = delete;
  ~MayWaitOnMount() { process().calls_on_mount--; }
};

}  // namespace ahead::run
