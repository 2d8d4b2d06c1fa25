// The supervisor's part in the job's claims on mapped files (run/state/claimed_files.h). It hears
// their recalls and lets go of them, and keeps a batch back until its writes are sealed.
#pragma once

#include "run/state/journal.h"

namespace ahead::run {

// How soon a process is reminded again that has not given up a file.
inline constexpr Time kClaimWatch = kMillisecond;

// True if the batch that ends here has open writes. Their owners have then been asked to seal them.
bool awaits_sealing(Position boundary);
// Whether watch_claims() and awaits_sealing() must come again in kClaimWatch, whatever happens.
bool claims_need_watching();
// Lets go of recalled claims as soon as it can.
void watch_claims();
// The daemon says that somebody is waiting for a claim by sending any LinkReport.
void look_for_recalls();
// The cache may never hear of a colleague's change, so a mapping in use is guessed anew each
// second.
void expire_claimed_pages(Time now);

// A claim ends with its daemon. So nobody touches the pages until it has been taken from the next.
void suspend_claims();

}  // namespace ahead::run
