// A process's part in the rule for the outside, which run/state/effects.h explains.
#pragma once

#include "run/runtime/kernel/waiting.h"

namespace ahead::run {

// What admit_effect() gives for a call that must wait until its process is committed, and then be
// left to the kernel.
inline constexpr long kMustWait = kUseMount;

// Comes before an effect is journaled, in the same attempt, and sees to its checkpoint. After a
// rollback for an effect that failed it gives kMustWait, so that the program learns the truth.
long admit_effect(Risk risk) REQUIRES_JOB_LOCK;

// The cheap way to keep guesses and looks behind the output that they follow: the open batch is not
// sent until that has left. False if the output is in that very batch, or if this would take a turn
// that the job is not about to take anyway. Then a check is needed.
bool order_batch_after_output(Position output) REQUIRES_JOB_LOCK;

// Comes before a guess if Process::must_check_guesses(), in the same attempt.
long open_guess_check() REQUIRES_JOB_LOCK;

// Whoever changes a fact that a sibling has guessed comes after that guess, and so after the effect
// on local disk before it, without having heard of either. The servers' hold binds only other jobs.
// So such guesses are noted, and admit_change() puts the change behind that effect. It also goes
// behind the guess's check, which may ask the servers again and must not find the change there.
inline bool follows_local_effect() {
  return actor().effect_before_guesses() != 0 || actor().check_of_next_guess() != 0;
}
void note_guess_after_effect(const Guess& guess) REQUIRES_JOB_LOCK;

// Comes before a change to the share is journaled. If the change follows from an effect in the open
// batch, or that batch has changed another volume, it is closed and the attempt starts again.
long admit_change(const Mutation& mutation, const Plan& plan) REQUIRES_JOB_LOCK;

// Before a change that keeps the time of its call. The kernel stamps a held write to a public local
// file only as it is made, and an object must not be older than the source that it was built from.
long await_kernels_stamps() REQUIRES_JOB_LOCK;

// Comes before anything that raises a barrier behind all of the open batch, and so adds a round
// trip to the queue of batches.
long admit_barrier() REQUIRES_JOB_LOCK;
// If the effect is of the present turn, this begins the next, and the attempt may start again.
long begin_turn_after(Position effect) REQUIRES_JOB_LOCK;

// The open batch, which may be a new one, is then not sent until this output has been shown.
long take_turn_after(Position output) REQUIRES_JOB_LOCK;

// Comes before a local change that cannot fail by itself. The output before it may yet find its
// terminal full, and the process must then be able to go back and wait, out of the job's queue.
long check_streams() REQUIRES_JOB_LOCK;

// Sets `risk` for a write to a private file or to the job's log: none if room has been reserved for
// it, and otherwise testable.
long reserve_room(FileId file, uint64_t offset, uint64_t bytes, Risk& risk) REQUIRES_JOB_LOCK;
inline constexpr uint64_t kAtEndOfFile = UINT64_MAX;  // as an offset for that

// Makes a call that takes room on local disk, for a committed process. Files that the job has
// removed may still be open in checkpoints or in the supervisor, whose reserves take room too. So
// if the disk is full, the call is made once more when all those have let go.
void free_local_room();
long with_all_room(auto call) {
  const long result = call();
  return result == -ENOSPC || result == -EDQUOT ? (free_local_room(), call()) : result;
}

inline bool were_writes_refused_lately() {
  return job().writes_refused_until != 0 && read_clock() < job().writes_refused_until;
}
// Whether the servers are known to have so much room that a write will not be refused for want of
// it.
bool share_has_room() REQUIRES_JOB_LOCK;

}  // namespace ahead::run
