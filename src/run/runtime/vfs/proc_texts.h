// The files in the /proc folder of one of a job's processes: see proc_view.h.
#pragma once

#include <cstdint>
#include <span>

namespace ahead::run {

// As pread, of a descriptor whose ProcName is_text().
long read_proc_text(int fd, std::span<char> bytes, uint64_t offset);

}  // namespace ahead::run
