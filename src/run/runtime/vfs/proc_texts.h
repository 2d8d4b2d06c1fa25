// The files in the /proc folder of one of a job's processes: see proc_view.h.
#pragma once

#include <cstdint>
#include <span>

namespace ahead::run {

// As pread, of a descriptor whose ProcName is_text().
long read_proc_text(int fd, std::span<char> bytes, uint64_t offset);
// One that is open for writing, such as oom_score_adj, is left to the kernel. Before each transfer,
// this turns it to the real process that stands for its owner by then.
long follow_if_of_process(int fd);

}  // namespace ahead::run
