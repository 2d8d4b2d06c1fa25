// No lock is released between the parts of a sibling's long write. The daemon keeps a release until
// the writes of the job's plain programs are saved, and those may be waiting for the last part,
// which would be behind the release.
#pragma once

#include "run/runtime/kernel/waiting.h"

namespace ahead::run {

inline long admit_release() REQUIRES_JOB_LOCK {
  const auto& write = job().long_write;
  const bool is_own = write.real_pid == program().real_pid && write.thread == thread().number;
  if (!write.real_pid || is_own) return 0;
  // One that is stopped may stay so for ever.
  const Process* writer = job().processes.find_real(write.real_pid);
  return writer && !writer->is_stopped ? need_progress("another process's long write") : 0;
}

// At the start of a call that closes descriptors.
inline long await_turn_to_release() {
  for (const Hold& hold : process().holds) {
    if (hold.description->locked != Ino::none)
      return with_job_lock([]() REQUIRES_JOB_LOCK { return admit_release(); });
  }
  return 0;
}

}  // namespace ahead::run
