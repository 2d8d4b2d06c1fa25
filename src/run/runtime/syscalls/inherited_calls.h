// Calls that the kernel makes on an inherited file of the share (inherited.h), and that must
// outlast the daemon's end.
//
// A description on a dead mount can reach its file no more. But the kernel still keeps its offset
// and flags, for all who share it: in `xargs -P 8 ahead run ... >log` those are other jobs too. So
// it stays, and each call goes through a stand-in that is opened on the new mount. A call first
// claims its bytes, by moving the shared offset past them in one step, so none overwrites another.
#pragma once

#include "run/runtime/kernel/waiting.h"

namespace ahead::run {

using MakeCall = long (*)(const SyscallArgs&);

// Makes the call. Any argument whose role is 'f' may be such a file, and what is written to one is
// saved when this returns.
long call_on_inherited(const SyscallArgs& call, std::string_view roles, MakeCall make_call);

// Opens a stand-in, which the caller must close.
long open_again(int fd, int extra_flags);

// Before a program that knows nothing of this gets the descriptor. One in append mode needs no
// offset, and so is replaced by one on the new mount.
long revive_inherited_log(int fd);

}  // namespace ahead::run
