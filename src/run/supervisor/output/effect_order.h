// The order in which a batch's outside effects are made.
//
// In the journal's order a turn of a parallel build alternates between a line of make's and the
// checks of the command that it names. Each line then takes a hand-over to the thread that writes
// to the terminal, and has all of /usr looked at again, while the next turn waits. But effects that
// do not follow from each other could have come in any order. So lines are gathered, and so are
// checks, as far as each one's causal past allows. See journal/lines-and-turns.md.
//
// An effect that fails rolls back only what follows from it (run/state/effects.h), so nothing that
// has overtaken it is ever taken back.
#pragma once

#include <vector>

#include "run/state/records.h"

namespace ahead::run {

// Takes them in the journal's order. Lines keep their order, as do the steps in the guarded
// $TMPDIR, whose redo log counts on that. Any other effect keeps its place among all.
void gather_like_effects(std::vector<Output*>& outputs);

}  // namespace ahead::run
