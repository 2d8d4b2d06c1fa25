#pragma once

#include "run/runtime/kernel/waiting.h"

namespace ahead::run {

long sys_mmap(void* address, size_t length, int protection, int flags, int fd, int64_t offset);
long sys_mremap(const SyscallArgs& call);
// These are trapped only where borrowed mappings lie, and madvise also if it is about fork.
long sys_mprotect(const SyscallArgs& call);
long sys_msync(const SyscallArgs& call);
long sys_madvise(const SyscallArgs& call);
// A call after which a clone would not be a true copy, so that the process waits for every guess.
long give_up_cloning(const SyscallArgs& call);

}  // namespace ahead::run
