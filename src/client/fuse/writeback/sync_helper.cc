#include "client/fuse/writeback/sync_helper.h"

#include <fcntl.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/vfs.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <climits>
#include <csignal>
#include <functional>
#include <thread>

#include "base/fd.h"
#include "base/log.h"
#include "base/program.h"
#include "client/fuse/kernel/self_access.h"

namespace ahead::client::mount {
namespace {

using namespace std::chrono_literals;

// For its lock, or for its writing. Linux has renamed those functions twice.
bool waits_for_a_page(pid_t thread) {
  const Result<std::string> function = read_file(concat("/proc/self/task/", thread, "/wchan"));
  return function && std::ranges::any_of(
                         std::array{"folio_wait", "__folio_lock", "wait_on_page", "__lock_page"},
                         [&](const char* name) { return function->starts_with(name); });
}

// Of no size or direction, and none that the kernel answers by itself. See SyncBarriers::answer.
constexpr unsigned long kNextTry = _IO('A', 0);

// Is told whether a call has been held up. If so, it still is.
using Outcome = std::function<void(bool)>;

// Makes the call on a thread, and watches that until `is_held` is true or the call returns.
void try_to_hold_up(const std::function<void()>& call, const std::function<bool(pid_t)>& is_held,
                    const Outcome& tell) {
  std::atomic<pid_t> caller = 0;
  std::atomic<bool> is_over = false;
  const std::jthread calling([&] {
    caller = gettid();
    call();
    is_over = true;
  });
  for (auto pause = 10us; !is_over && !is_held(caller); pause = std::min(2 * pause, 20'000us))
    std::this_thread::sleep_for(pause);
  tell(!is_over);
}

// Any close writes the file back, and keeps its inode from the flusher until that is answered.
void hold_inode(int file, volatile char* pages, const Outcome& tell) {
  pages[0] = 1;
  try_to_hold_up([&] { close(dup(file)); }, waits_for_a_page,
                 [&](bool is_held) {
                   // The flusher may have taken the first page before the close began, and the
                   // inode off its list.
                   if (is_held) pages[kBarrierFileBytes - 1] = 1;
                   tell(is_held);
                 });
}

// Leaves the page after `first` dirty and locked until the daemon answers the WRITE of `first`.
void try_to_hold_page(int file, volatile char* pages, off_t first, const Outcome& tell) {
  const off_t second = first + off_t{kPage};
  pages[first] = 1;
  sync_file_range(file, first, kPage, SYNC_FILE_RANGE_WRITE);
  pages[second] = 1;
  // The daemon fails this. The page stays dirty, but no longer counts as up to date.
  if (pwrite(file, "\1", 1, second) >= 0) return tell(false);
  // This does as the flusher would.
  const auto check = [&](bool is_locked) {
    if (!is_locked) return tell(false);
    try_to_hold_up([&] { sync_file_range(file, second, kPage, SYNC_FILE_RANGE_WRITE); },
                   waits_for_a_page, tell);
  };
  // A write keeps such a page locked from its copying on, and first waits for each earlier WRITE
  // of its pages.
  try_to_hold_up([&] { std::ignore = pwrite(file, "\2\2", 2, second - 1); },
                 [&](pid_t) { return pages[second] == 2; }, check);
}

// The flusher may clean the page before it is locked. The next try then takes fresh ones.
void hold_page(int file, volatile char* pages, const Outcome& tell) {
  constexpr int kTries = 32;
  bool stands = false;
  for (int page = 0; page < 2 * kTries && !stands; page += 2) {
    try_to_hold_page(file, pages, page * off_t{kPage}, [&](bool is_held) {
      stands = is_held;
      stands ? tell(true) : void(ioctl(file, kNextTry));
    });
  }
  if (!stands) tell(false);
}

void answer(SyncTask task, bool is_so) {
  const char packet[] = {static_cast<char>(task), is_so};
  if (task != SyncTask::hold_inode && task != SyncTask::hold_page)
    send(STDIN_FILENO, packet, sizeof packet, MSG_NOSIGNAL);
}

// The daemon holds the WRITE back until it has an answer, unless that is to fail.
void perform(SyncTask task, int file, volatile char* pages) {
  const Outcome reply = std::bind_front(answer, task);
  const Outcome announce = [file](bool stands) {
    if (struct statfs unused; stands) fstatfs(file, &unused);  // a request that needs no lock
  };
  switch (task) {
    case SyncTask::hold_inode:
      return hold_inode(file, pages, announce);
    case SyncTask::hold_page:
      return hold_page(file, pages, announce);
    case SyncTask::can_hold_page:
      return hold_page(file, pages, reply);
    case SyncTask::awaits_pages:
      pages[0] = 1;
      sync_file_range(file, 0, 0, SYNC_FILE_RANGE_WRITE);
      return try_to_hold_up([&] { sync_file_range(file, 0, 0, SYNC_FILE_RANGE_WAIT_BEFORE); },
                            waits_for_a_page, reply);
    case SyncTask::reports_errors:
      pages[0] = 1;
      return reply(fsync(file) != 0 && syncfs(file) != 0);
  }
}

void serve_packet(const std::string& packet) {
  const auto task = static_cast<SyncTask>(packet.front());
  const Fd file(open(packet.c_str() + 1, O_RDWR));
  void* const pages =
      mmap(nullptr, kBarrierFileBytes, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  if (pages == MAP_FAILED) return answer(task, false);
  madvise(pages, kBarrierFileBytes, MADV_RANDOM);
  try {
    perform(task, file.get(), static_cast<char*>(pages));
  } catch (const std::system_error& error) {
    log_warning("a write waits for want of a thread: ", error.what());
  }
  answer(task, false);
  // munmap would wait for the pages with the address space locked against the other barriers.
  close(dup(file.get()));
  munmap(pages, kBarrierFileBytes);
}

}  // namespace

void run_sync_helper() {
  close_other_descriptors();
  prctl(PR_SET_NAME, kSyncHelperName);
  prctl(PR_SET_TIMERSLACK, 1);
  // If it was stopped along with the daemon, it must still find out that the daemon has gone.
  prctl(PR_SET_PDEATHSIG, SIGCONT);
  char path[PATH_MAX];
  for (ssize_t length; (length = read(STDIN_FILENO, path, sizeof path)) > 0;) {
    try {
      std::thread(serve_packet, std::string(path, length)).detach();
    } catch (const std::system_error& error) {
      log_warning("a write waits for want of a thread: ", error.what());
    }
  }
  _exit(0);
}

}  // namespace ahead::client::mount
