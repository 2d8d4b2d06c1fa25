// A write that the kernel makes at once, at an offset that the job keeps and its processes share.
// The bytes are claimed first and written afterwards, so two writers never get the same ones.
#pragma once

#include "run/runtime/kernel/waiting.h"

namespace ahead::run {

// Moves the offset past `size` bytes, and gives where it was. end_direct_write() must follow.
inline long claim_offset(Descriptor& file, size_t size, uint64_t& at) {
  if (!file.shared) return at = file.own.offset, set_offset(file, at + size);
  return with_job_lock([&]() REQUIRES_JOB_LOCK -> long {
    Description& description = *file.shared;
    AHEAD_PASS(observe_state(description));
    if (!is_committed()) return kRestart;  // the offset itself depends on a guess
    at = description.state.offset;
    description.move(actor(), {at + size, description.state.flags});
    description.writer = process().pid;
    return 0;
  });
}

inline void end_direct_write(Description& description) {
  const bool was_stopped = [&] {
    const JobLock lock;
    const bool is_writer = description.writer == process().pid;
    description.end_write(process());
    return is_writer && process().stops_again;
  }();
  if (was_stopped) sys(SYS_kill, program().real_pid, SIGSTOP);  // see require_offset()
}

// Calls `write_at(offset)`, which must not start over. The process must be committed.
long write_at_offset(Descriptor& file, size_t size, auto write_at) {
  if (!is_committed()) return kRestart;
  uint64_t at;
  AHEAD_PASS(claim_offset(file, size, at));
  const long written = write_at(at);
  if (static_cast<size_t>(written) != size)
    retry_on_restart([&] { return set_offset(file, at + std::max(written, 0L), at + size); });
  if (file.shared) end_direct_write(*file.shared);
  return written;
}

}  // namespace ahead::run
