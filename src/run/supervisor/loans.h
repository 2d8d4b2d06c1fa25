#pragma once

#include "run/state/sys.h"

namespace ahead::run {

// How soon an outsider who waits for a borrowed file is noticed.
inline constexpr Time kLoanWatch = 20 * kMillisecond;

// Tells holders of the loans that are wanted back. With `all`, also those that have made no call
// since the last such time, so that their stores do not stay unwritten.
void remind_holders(bool all);

}  // namespace ahead::run
