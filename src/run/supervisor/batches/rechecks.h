// Guesses that follow a held effect on local disk, or held output, must still be true when that is
// made.
//
// The servers check them with the rest of their batch, before any of its effects. A job that raises
// a flag on local disk and then reads one on the share could so miss an outsider who does the
// reverse. Therefore a process opens a check (run/state/effects.h) before such guesses, and their
// batch asks the servers to hold them true for a moment (server/sequencer/reservations.h).
//
// When the releaser comes to the check, the effect has been made. If the hold is still in force,
// the check passes. Otherwise, as after a cut link or when a writer is waiting, the guesses are
// sent again in a batch of their own, and the check fails only if one of them is wrong by now.
#pragma once

#include "run/supervisor/batches/draft.h"
#include "wire/protocol/batch.h"

namespace ahead::run {

// Unlike the steady clock, it goes on while a laptop is suspended.
inline Time hold_clock() { return read_clock(CLOCK_BOOTTIME); }
// What a batch asks for. Its effects wait for those of all the batches before it, and one recheck
// delays those behind it past their own holds, so it is generous. The servers cut it short.
inline Time hold_for(Time round_trip) { return 4 * round_trip + 100 * kMillisecond; }
// Until when a hold is sure to last, by hold_clock(), if its batch was sent at `sent`.
inline Time end_of_hold(Time sent, const Verdict& verdict) {
  return sent + verdict.held - verdict.held / 1000;
}

// For a batch that is about to be sent. Checks whose effects lie up to `made` are done with.
// Returns whether there are others.
bool settle_guess_checks(const BatchRange& range, Position made);

// The guesses that follow a check which is not done with, at `from` or later.
std::vector<JournalStep> checked_guesses(const BatchRange& range, Position from = 0);

// One check whose hold has run out.
class Recheck {
 public:
  // The batch also takes the guesses of later checks, up to the boundary `last`, so that one new
  // hold serves them all. The holds of the batches behind this one run out while it waits. If each
  // then paid a round trip of its own, so would all that followed, and ccache did for a whole
  // build.
  Recheck(const BatchRange& own_batch, Record& last, Output& check);

  Output& check() const { return check_; }
  Position covers_through() const { return covered_.boundary->at; }
  // Empty if the check's own guesses have all been undone.
  const std::string& steps() const { return steps_; }
  bool is_failed_by(const Verdict& verdict) const;
  // For a verdict that has not failed it. The later checks whose effects had been made before the
  // batch was sent need no hold, so they are done with too if all of its guesses were right. Over a
  // link too slow for holds, each of the 300 readers of a header would take a round trip otherwise.
  void settle(const Verdict& verdict);

  uint64_t id = 0;  // of its batch, once that has been sent
  Time sent = 0;

 private:
  Output& check_;
  BatchRange covered_;
  size_t own_steps_ = 0;  // they come first
  std::string steps_;
};

}  // namespace ahead::run
