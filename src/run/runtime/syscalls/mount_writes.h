// A job's writes to a file of the share that the kernel's pages must show: see
// is_written_on_mount(). Like its others, they outlast an outage and a restart of the daemon.
#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "run/runtime/kernel/waiting.h"

namespace ahead::run {

// Passes a call that changes `file`, its first argument, and outlasts an outage or the daemon. It
// gives EIO if nobody can tell whether the change was saved.
long change_on_mount(const SyscallArgs& call, Ino file, const char* reason);

// As SeekableOps::store.
long write_on_mount(int fd, std::span<const char> bytes, std::optional<uint64_t> offset);

}  // namespace ahead::run
