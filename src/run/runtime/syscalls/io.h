// Reading and writing. Those that take the raw arguments may hand it to the kernel as it is.
#pragma once

#include "run/runtime/kernel/upcalls.h"
#include "run/runtime/kernel/waiting.h"

namespace ahead::run {

// read, pread64, readv, preadv and preadv2; likewise for writing.
long sys_read(const SyscallArgs& call);
long sys_write(const SyscallArgs& call);
long sys_getdents64(int fd, char* buffer, unsigned size);
long sys_sendfile(int to, int from, int64_t* offset, size_t count);
long sys_copy_file_range(int from, int64_t* from_offset, int to, int64_t* to_offset, size_t count,
                         unsigned flags);

long read_at(int fd, std::span<char> bytes, uint64_t offset);

}  // namespace ahead::run
