// A job's writes to a file of the share that the kernel's pages must show: see
// is_written_on_mount().
#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "run/runtime/kernel/waiting.h"

namespace ahead::run {

// As SeekableOps::store.
long write_on_mount(int fd, std::span<const char> bytes, std::optional<uint64_t> offset);

}  // namespace ahead::run
