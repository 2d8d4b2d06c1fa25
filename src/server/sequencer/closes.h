#pragma once

#include "server/sequencer/transaction.h"

namespace ahead::server {

// Stores the closes, and puts them in the log for the change stream of every server.
Reply record_closes(StateCache& state, const Caller& caller, const TellOfCloses& news);
// A tentative change, for a file that is being collected.
void forget_close(StateCache& state, Ino file);

}  // namespace ahead::server
