// Reading and writing. Those that take the raw arguments may hand it to the kernel as it is.
#pragma once

#include <sys/uio.h>
#include "run/runtime/kernel/upcalls.h"
#include "run/runtime/kernel/waiting.h"

namespace ahead::run {

// read, pread64, readv, preadv and preadv2; likewise for writing.
// Gives one buffer for all the parts, with a `copy` of their bytes if that is wanted. It is in the
// scratch room, unless there is only one part. It is cut short if it is too large for that, or at a
// bad pointer.
long join(std::span<iovec> parts, bool copy, std::span<char>& bytes);
// After reading into such a buffer. 0 or -EFAULT.
long scatter(std::span<const char> bytes, std::span<const iovec> parts);

long sys_read(const SyscallArgs& call);
long sys_write(const SyscallArgs& call);
long sys_getdents64(int fd, char* buffer, unsigned size);
long sys_getdents(int fd, char* buffer, unsigned size);
// The kernel's description of a local file lacks O_APPEND, so it would not refuse a splice as it
// must.
bool appends_unknown_to_kernel(int fd);
// 1 for a regular file in append mode, whichever descriptor has set that.
long is_appending_file(int fd);
// As pass(), for a call that writes to the descriptor `to`.
long copy_in_kernel(const SyscallArgs& call, int to, std::string_view roles, const char* reason);
long sys_sendfile(int to, int from, int64_t* offset, size_t count);
// `pipe_flags` are for write_pipe().
long splice_from_file(int from, int64_t* offset, int pipe, size_t count, int pipe_flags);
long sys_copy_file_range(int from, int64_t* from_offset, int to, int64_t* to_offset, size_t count,
                         unsigned flags);

long read_at(int fd, std::span<char> bytes, uint64_t offset);
// Whether it is a file of the job's that is written at an offset which other processes may use.
bool has_shared_offset(int fd);

// Cuts the size of a write down to what `ulimit -f` allows, and fails if that is nothing.
long keep_to_size_limit(int fd, size_t& size, std::optional<uint64_t> offset);

// Before the kernel copies to one of its own descriptors: waits for the output held for that.
long prepare_copy_to(int fd, bool may_block = true);

}  // namespace ahead::run
