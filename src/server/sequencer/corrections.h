// Tells a client the present facts about steps of its batch, so that it need not ask.
#pragma once

#include "fs/guess.h"
#include "server/sequencer/sessions.h"

namespace ahead::server {

// About each step in the verdict's conflicts. The batch has been undone.
void explain_conflicts(StateCache& state, const Caller& caller, const Batch& batch,
                       Judgement& judgement);

// About what a guess would be about. Its value is not used.
void tell_of(StateCache& state, const Caller& caller, const Guess& subject, Facts& facts);

// About each mutation of a batch that was applied earlier.
void explain_repeat(StateCache& state, const Caller& caller, const Batch& batch,
                    Judgement& judgement);

// For a Judgement's facts, once the sequencer has let it go: that thread must not wait for a disk.
void add_small_contents(const State& store, Facts& facts);

}  // namespace ahead::server
