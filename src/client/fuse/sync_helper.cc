#include "client/fuse/sync_helper.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/prctl.h>

#include <algorithm>
#include <atomic>
#include <climits>
#include <thread>

#include "base/fd.h"
#include "base/log.h"

namespace ahead::client::mount {
namespace {

using namespace std::chrono_literals;

bool waits_for_a_page(pid_t thread) {
  const Result<std::string> function = read_file(concat("/proc/self/task/", thread, "/wchan"));
  return function && function->starts_with("folio_wait");
}

// Any close writes the file back, and keeps its inode from the flusher until that is answered.
void hold_up_flusher(int file, volatile char* pages) {
  std::atomic<pid_t> closer = 0;
  std::atomic<bool> is_lowered = false;
  pages[0] = 1;
  const std::jthread closing([&] {
    closer = gettid();
    close(dup(file));
    is_lowered = true;
  });
  for (auto pause = 10us; !waits_for_a_page(closer); pause = std::min(2 * pause, 20'000us)) {
    if (is_lowered) return;
    std::this_thread::sleep_for(pause);
  }
  // The flusher may have taken the first page before the close began, and the inode off its list.
  pages[kBarrierFileBytes - 1] = 1;
  lseek(file, 0, SEEK_DATA);  // which tells the daemon
}

void raise_barrier(const std::string& path) {
  const Fd file(open(path.c_str(), O_RDWR));
  if (!file) return;
  void* const pages = mmap(nullptr, kBarrierFileBytes, PROT_WRITE, MAP_SHARED, file.get(), 0);
  if (pages == MAP_FAILED) return;
  madvise(pages, kBarrierFileBytes, MADV_RANDOM);
  try {
    hold_up_flusher(file.get(), static_cast<char*>(pages));
  } catch (const std::system_error& error) {
    log_warning("a write waits for want of a thread: ", error.what());
  }
  // munmap would wait for the pages with the address space locked against the other barriers.
  close(dup(file.get()));
  munmap(pages, kBarrierFileBytes);
}

}  // namespace

void run_sync_helper() {
  prctl(PR_SET_NAME, kSyncHelperName);
  prctl(PR_SET_TIMERSLACK, 1);
  char path[PATH_MAX];
  for (ssize_t length; (length = read(STDIN_FILENO, path, sizeof path)) > 0;) {
    try {
      std::thread(raise_barrier, std::string(path, length)).detach();
    } catch (const std::system_error& error) {
      log_warning("a write waits for want of a thread: ", error.what());
    }
  }
  _exit(0);
}

}  // namespace ahead::client::mount
