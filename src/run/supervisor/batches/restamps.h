// The sequencer gives a late change the present time: see server/sequencer/timestamps.h. Whatever
// was waiting for that verdict may write a local file at once, and the kernel stamps that by a
// clock which is up to a tick behind. `make` would find the later edit the older.
#pragma once

#include "wire/protocol/messages.h"

namespace ahead::run {

// If the verdict shows a time after the last that its batch proposed, this waits until the kernel's
// stamps have passed it. It allows for a server whose clock is a few milliseconds ahead.
void await_clock_after_restamp(const Verdict& verdict, Time last_proposed);

}  // namespace ahead::run
