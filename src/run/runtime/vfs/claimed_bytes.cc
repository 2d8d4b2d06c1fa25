#include "run/runtime/vfs/claimed_bytes.h"

namespace ahead::run {
namespace {

// A stall gives up the process's own grants too. Unlike need_recall(), it does not start over a
// call that is half done.
long need_pages_given_up() REQUIRES_JOB_LOCK {
  need_progress(kRecallWait, job().regions.changes);
  thread().need.is_brief = true;
  return kAgain;
}

}  // namespace

long require_sealed(Ino ino, ByteRun range) {
  ClaimedFile* const file = job().claimed.has_open_writes() ? job().claimed.find(ino) : nullptr;
  if (!file || file->open.overlapping(range).empty()) return 0;
  file->recall(&actor(), Access::own);
  return need_pages_given_up();
}

long admit_change_of_pages(Ino ino) {
  ClaimedFile* const file = job().claimed.find(ino);
  if (!file) return 0;
  if (file->recall(&actor(), Access::read) || file->first_open) return need_pages_given_up();
  // A program on the mount may have it mapped for reading, and would not see the change.
  if (file->has_mappers() && !file->is_on_mount && !file->take(Claim::sole))
    return file->move_to_mount(), kRestart;
  Inode inode;
  AHEAD_PASS(read_unguessed_locked(ino, inode));
  // Other threads must not see what only this call would take back.
  if (file->version != inode.content_version || !file->has_mappers() || thread().waits_at_end ||
      program().size_limit)
    file->version.reset();
  return 0;
}

void follow_change_of_pages(const Mutation& change) {
  ClaimedFiles& all = job().claimed;
  const Inode& inode = job().overlay.find(change.ino)->now;
  if (inode.size > kLargestOthersFile && std::ranges::count(all.large_files, change.ino) == 0)
    all.large_files[all.large_file_count++ % std::size(all.large_files)] = change.ino;
  if (ClaimedFile* const file = all.find(change.ino)) file->follow(change, inode);
}

long refresh_claimed_file(Ino ino) {
  if (!job().claimed.might_have(ino)) return 0;
  const auto in_use = [&]() REQUIRES_JOB_LOCK {
    ClaimedFile* const file = job().claimed.find(ino);
    return file && file->has_mappers() && !file->is_on_mount ? file : nullptr;
  };
  if (const JobLock lock; !in_use()) return 0;
  Inode guessed;
  AHEAD_PASS(read_and_guess(ino, Aspect::content, guessed));
  return with_job_lock([&]() REQUIRES_JOB_LOCK -> long {
    ClaimedFile* const file = in_use();
    Inode inode;
    AHEAD_PASS(read_unguessed_locked(ino, inode));
    // A mapper that hears of this does so by a call or a fault, and heeds the recall first.
    if (file && file->version != inode.content_version)
      file->version.reset(), file->recall(nullptr, Access::read);
    return 0;
  });
}

}  // namespace ahead::run
