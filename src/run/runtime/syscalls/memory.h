// The calls that make and change mappings. run/runtime/mm/mappings.h explains what becomes of
// those.
#pragma once

#include "run/runtime/kernel/waiting.h"

namespace ahead::run {

long sys_mmap(void* address, size_t length, int protection, int flags, int fd, int64_t offset);
long sys_msync(const SyscallArgs& call);
long sys_mremap(const SyscallArgs& call);
// These are trapped only for the arena (mm/table.h), and madvise also if it is about fork.
long sys_munmap(char* address, size_t length);
long sys_mprotect(const SyscallArgs& call);
long sys_mincore(char* start, size_t length, unsigned char* resident);
long sys_madvise(const SyscallArgs& call);
long sys_remap_file_pages(const SyscallArgs& call);
// A call after which a clone would not be a true copy, so that the process waits for every guess.
long give_up_cloning(const SyscallArgs& call);

}  // namespace ahead::run
