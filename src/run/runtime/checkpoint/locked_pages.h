// A clone inherits no mlock(), which gpg and OpenSSL use to keep a few pages of keys out of swap.
// So a checkpoint locks the same pages as soon as it is made.
//
// munlock and munmap are not trapped. The runtime therefore only remembers which pages may be
// locked, and asks the kernel about each before a fork.
#pragma once

#include "run/runtime/kernel/waiting.h"

namespace ahead::run {

// For mlock and mlock2. A process that locks more than a megabyte goes without checkpoints.
long sys_mlock(const SyscallArgs& call);
// After mremap, which takes a lock along to the new address, and extends it to what it adds.
void note_remapped(uintptr_t start, size_t length);
// In the process, with its other threads frozen.
void forget_unlocked_pages();
// In the clone.
void lock_pages_again();

}  // namespace ahead::run
