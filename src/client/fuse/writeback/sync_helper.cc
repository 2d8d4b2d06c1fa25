#include "client/fuse/writeback/sync_helper.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/socket.h>

#include <algorithm>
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

bool waits_for_a_page(pid_t thread) {
  const Result<std::string> function = read_file(concat("/proc/self/task/", thread, "/wchan"));
  return function && function->starts_with("folio_wait");
}

// Makes the call on a thread, and calls `then` if that goes to sleep on a page.
void if_held_up(const std::function<void()>& call, const std::function<void()>& then) {
  std::atomic<pid_t> caller = 0;
  std::atomic<bool> is_over = false;
  const std::jthread calling([&] {
    caller = gettid();
    call();
    is_over = true;
  });
  for (auto pause = 10us; !waits_for_a_page(caller); pause = std::min(2 * pause, 20'000us)) {
    if (is_over) return;
    std::this_thread::sleep_for(pause);
  }
  then();
}

// Any close writes the file back, and keeps its inode from the flusher until that is answered.
void hold_up_flusher(int file, volatile char* pages) {
  pages[0] = 1;
  if_held_up([&] { close(dup(file)); },
             [&] {
               // The flusher may have taken the first page before the close began, and the inode
               // off its list.
               pages[kBarrierFileBytes - 1] = 1;
               lseek(file, 0, SEEK_DATA);  // which tells the daemon
             });
}

void answer_probe(char is_awaited) { send(STDIN_FILENO, &is_awaited, 1, MSG_NOSIGNAL); }

// The daemon holds the WRITE back until it has the first answer, and ignores a second.
void probe(int file, volatile char* pages) {
  pages[0] = 1;
  sync_file_range(file, 0, 0, SYNC_FILE_RANGE_WRITE);
  if_held_up([&] { sync_file_range(file, 0, 0, SYNC_FILE_RANGE_WAIT_BEFORE); },
             [] { answer_probe(1); });
  answer_probe(0);
}

void with_pages_of(const std::string& path, void (*use)(int file, volatile char* pages)) {
  const Fd file(open(path.c_str(), O_RDWR));
  if (!file) return;
  void* const pages = mmap(nullptr, kBarrierFileBytes, PROT_WRITE, MAP_SHARED, file.get(), 0);
  if (pages == MAP_FAILED) return;
  madvise(pages, kBarrierFileBytes, MADV_RANDOM);
  try {
    use(file.get(), static_cast<char*>(pages));
  } catch (const std::system_error& error) {
    log_warning("a write waits for want of a thread: ", error.what());
  }
  // munmap would wait for the pages with the address space locked against the other barriers.
  close(dup(file.get()));
  munmap(pages, kBarrierFileBytes);
}

void serve_packet(const std::string& packet) {
  if (packet.front() != kProbeMark) return with_pages_of(packet, hold_up_flusher);
  with_pages_of(packet.substr(1), probe);
  answer_probe(0);  // if the file could not be mapped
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
