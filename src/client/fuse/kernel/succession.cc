#include "client/fuse/kernel/succession.h"

#include <fcntl.h>
#include <linux/fuse.h>
#include <poll.h>
#include <signal.h>

#include <atomic>
#include <iterator>
#include <sstream>
#include <thread>

#include "base/clock.h"
#include "base/fd.h"
#include "base/limits.h"
#include "base/log.h"
#include "base/mutex.h"
#include "client/fuse/caller/system_call.h"

namespace ahead::client::mount::succession {
namespace {

using namespace std::chrono_literals;

constexpr char kVariable[] = "AHEAD_FORMER_MOUNT";  // the device, and then the held requests
constexpr size_t kMostHeld = 4096;                  // that fit in the variable
constexpr auto kLongestWait = 2min;                 // for a next run that cannot mount
constexpr auto kForStragglers = 1s;                 // that were on their way into the old mount

std::atomic<bool> is_under_way = false;
Mutex held_mutex;
std::vector<uint64_t> held_requests;

// The others are about an open file, or would keep its inode locked while this run needs that.
bool resolves_a_path(uint32_t opcode) {
  return opcode == FUSE_LOOKUP || opcode == FUSE_GETATTR || opcode == FUSE_ACCESS ||
         opcode == FUSE_READLINK || opcode == FUSE_OPENDIR || opcode == FUSE_GETXATTR ||
         opcode == FUSE_OPEN;
}

void fail(const Fd& device, uint64_t request, int error) {
  const fuse_out_header answer{.len = sizeof answer, .error = -error, .unique = request};
  std::ignore = ::write(device.get(), &answer, sizeof answer);  // its caller may have been killed
}

// To this daemon and its helpers, which ask with statfs, it is a dead mount from the start.
void serve_former_mount(const Fd& device, std::vector<uint64_t> held, const std::string& point,
                        std::optional<KernelInode> former) {
  std::vector<char> buffer(2 * kMiB);  // the kernel wants room for its largest write
  bool is_replaced = false;
  for (auto end = Clock::now() + kLongestWait; former && Clock::now() < end;) {
    if (const auto now = kernel_inode(point);
        !is_replaced && now && now->device != former->device) {
      is_replaced = true;
      end = Clock::now() + kForStragglers;
    }
    if (is_replaced) {
      for (const uint64_t request : std::exchange(held, {})) fail(device, request, ESTALE);
    }
    pollfd ready{.fd = device.get(), .events = POLLIN};
    if (::poll(&ready, 1, 5) <= 0) continue;
    const ssize_t length = ::read(device.get(), buffer.data(), buffer.size());
    if (length < 0 && errno == ENODEV) return;
    if (length <= 0) continue;
    const auto& header = *reinterpret_cast<const fuse_in_header*>(buffer.data());
    if (header.opcode == FUSE_FORGET || header.opcode == FUSE_BATCH_FORGET ||
        header.opcode == FUSE_INTERRUPT)
      continue;
    const bool is_own = ::access(concat("/proc/self/task/", header.pid).c_str(), F_OK) == 0;
    if (resolves_a_path(header.opcode) && !is_own) {
      held.push_back(header.unique);
    } else {
      fail(device, header.unique, ENOTCONN);
    }
  }
}

}  // namespace

void begin() { is_under_way = true; }

bool has_begun() { return is_under_way; }

bool hold(uint64_t request, uint32_t opcode) {
  if (!is_under_way || !resolves_a_path(opcode)) return false;
  const MutexLock lock(held_mutex);
  if (held_requests.size() == kMostHeld) return false;
  held_requests.push_back(request);
  return true;
}

Status pass_on(int device) {
  const int kept = ::dup(device);
  if (kept < 0) return system_error("keeping the mount's device");
  std::string text = std::to_string(kept);
  const MutexLock lock(held_mutex);
  for (const uint64_t request : held_requests) text += concat(" ", request);
  return ::setenv(kVariable, text.c_str(), 1) == 0 ? Status() : system_error(kVariable);
}

void take_over(const std::string& mount_point) {
  const char* const text = std::getenv(kVariable);
  if (!text) return;
  std::istringstream words(text);
  int number = -1;
  words >> number;
  std::vector<uint64_t> held{std::istream_iterator<uint64_t>(words), {}};
  ::unsetenv(kVariable);
  ::fcntl(number, F_SETFD, FD_CLOEXEC);
  ::fcntl(number, F_SETFL, O_NONBLOCK);
  // The daemon waits for its signals on its first thread.
  sigset_t all, before;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  // By the time that the thread runs, the new mount may be there.
  const std::optional<KernelInode> former = kernel_inode(mount_point);
  std::thread(serve_former_mount, Fd(number), std::move(held), mount_point, former).detach();
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
}

}  // namespace ahead::client::mount::succession
