// How one who meets a kept lock (locks.h) waits for a keeper that does not give it back at once.
//
// A deferred batch is sent again by the link, and cannot be withdrawn. It would keep its program
// from ending at Ctrl-C, and hold up the writes behind it, until `lock_lease` is over. So after a
// moment the request is turned down instead, and its caller asks again for as long as it likes.
#pragma once

#include <cerrno>

#include "fs/mutation.h"

namespace ahead::inline wire {

// No program is given this error.
inline constexpr int kKeeperIsSilent = EL2HLT;
// A lock's flag: its sender knows that error. It is a bit for which only a rename has another use.
inline constexpr Mutation::Flag kAsksAgainForKeeper = Mutation::kNoReplace;

}  // namespace ahead::inline wire
