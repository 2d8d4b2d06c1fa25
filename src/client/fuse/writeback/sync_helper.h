// The process that raises the barriers of sync_barriers.h. It is this program, under another name.
//
// The daemon cannot map their pages itself. A process that is killed writes back its mappings
// before it closes its descriptors, so it would wait for ever for an answer from its own /dev/fuse.
#pragma once

#include <cstddef>

namespace ahead::client::mount {

inline constexpr char kSyncHelperName[] = "ahead-syncfs";
// Its first and last pages are used, which are too far apart to be written back together.
inline constexpr size_t kBarrierFileBytes = 8 << 20;

// Before a path, this asks only whether the kernel waits for that file's page. The answer is one
// byte, 1 or 0, on the same socket.
inline constexpr char kProbeMark = '?';

// Each packet on its standard input is the path of a barrier to raise. It ends with that input.
[[noreturn]] void run_sync_helper();

}  // namespace ahead::client::mount
