#pragma once

#include "server/sequencer/transaction.h"

namespace ahead::server {

// Puts the news in the log, for the change stream of every server. It changes no row.
void announce_closes(StateCache& state, const Caller& caller, const TellOfCloses& news);

}  // namespace ahead::server
