#include "run/supervisor/claimed_mutexes.h"

#include <linux/futex.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <thread>

#include "base/fd.h"
#include "base/log.h"
#include "run/state/mount_errors.h"
#include "run/supervisor/output/worker.h"
#include "run/supervisor/start/region.h"
#include "wire/protocol/by_inode.h"

namespace ahead::run {
namespace {

// It marks those that the process has taken since it last closed its pages, which are then still
// open. Its stores must be there before they are sealed.
void await_watcher_of(const Process& killed) REQUIRES_JOB_LOCK {
  constexpr int kPatienceInMilliseconds = 1000;
  bool has_open_writes = false;
  for (const ClaimedFile& file : job().claimed.all())
    has_open_writes |= file.first_open && file.first_open->process == &killed;
  if (!has_open_writes || killed.mutex_watcher <= 0) return;
  const Fd watcher(static_cast<int>(::syscall(SYS_pidfd_open, killed.mutex_watcher, 0)));
  pollfd end{.fd = watcher.get(), .events = POLLIN};
  if (watcher) ::poll(&end, 1, kPatienceInMilliseconds);
}

// The process may have unlocked it since it was noted. Returns 0 or an errno.
int try_to_mark(const ClaimedMutex& mutex) {
  const Result<Fd> file = open_file(concat(job().settings.mount.text(), "/", kByInodeFolder, "/",
                                           static_cast<uint64_t>(mutex.ino)),
                                    O_RDWR | kKeepsLocks);
  if (!file) return file.error().code;
  const off_t start = static_cast<off_t>(mutex.offset - mutex.offset % kPage);
  void* const page = ::mmap(nullptr, kPage, PROT_READ | PROT_WRITE, MAP_SHARED, file->get(), start);
  if (page == MAP_FAILED) return errno;
  // The file may have been cut short, and a touch would then give SIGBUS.
  if (::madvise(page, kPage, MADV_POPULATE_READ) == 0) {
    auto& word =
        *reinterpret_cast<std::atomic<uint32_t>*>(static_cast<char*>(page) + mutex.offset % kPage);
    for (uint32_t seen = word;
         (seen & FUTEX_TID_MASK) == static_cast<uint32_t>(mutex.holder) &&
         !word.compare_exchange_weak(seen, (seen & FUTEX_WAITERS) | FUTEX_OWNER_DIED);) {
    }
    ::syscall(SYS_futex, &word, FUTEX_WAKE, 1);
  }
  const int error = ::msync(page, kPage, MS_SYNC) < 0 ? errno : 0;
  ::munmap(page, kPage);
  return error;
}

void mark(const ClaimedMutex& mutex) {
  while (job().daemon.is_away || is_daemons_end(-try_to_mark(mutex)))
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
}

}  // namespace

void release_claimed_mutexes_of(Process& killed) {
  await_watcher_of(killed);
  std::vector<ClaimedMutex> mutexes;
  for (const ClaimedMutex& mutex : killed.claimed_mutexes) {
    ClaimedFile* const file = job().claimed.find(mutex.ino);
    if (!file || !file->region->description->is_held_by(killed)) continue;
    file->move_to_mount();
    mutexes.push_back(mutex);
  }
  if (mutexes.empty()) return;
  job().lost_stores.killed_mappers++;
  const bool has_started = try_to_start_thread([mutexes] {
    std::ranges::for_each(mutexes, mark);
    const JobLock lock;
    job().lost_stores.killed_mappers--;
    job().journal.progress.notify();
  });
  if (!has_started) abandon_job(kCannotStartThread);
}

}  // namespace ahead::run
