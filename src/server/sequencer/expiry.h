// Batches that come too late: after a lock that they count on has been lost, or after their Expiry.
#pragma once

#include "server/sequencer/sessions.h"

namespace ahead::server {

bool lost_a_guard(StateCache& state, const Caller& caller, const Batch& batch);
// `now` is by this sequencer's steady clock, if it has been given one.
bool has_expired(StateCache& state, const Caller& caller, const Batch& batch,
                 const std::optional<Date>& now);
// After a batch has been judged for the first time.
void note_version_left(Caller::Latest& latest, const Batch& batch, const Verdict& verdict);

}  // namespace ahead::server
