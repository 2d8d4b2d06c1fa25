#include "client/fuse/kernel/self_access.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/syscall.h>
#include <sys/xattr.h>

#include <asio/post.hpp>
#include <filesystem>
#include <future>
#include <random>
#include <thread>

#include "base/check.h"
#include "base/durable.h"
#include "base/log.h"
#include "base/program.h"
#include "wire/protocol/by_inode.h"

namespace ahead::client::mount {
namespace {

Error not_mounted() { return {EIO, "the share is not mounted"}; }

// The kernel gives the lowest free number, so those above it stay free.
bool is_table_nearly_full() {
  const Fd next(open("/", O_PATH | O_CLOEXEC));
  return !next || next.get() >= getdtablesize() / 4 * 3;
}

}  // namespace

const std::string& private_folder() {
  static const std::string name = [] {
    std::random_device random;
    return concat(kByInodeFolder, "-", random(), "-", random(), "-", random());
  }();
  return name;
}

SelfAccess::SelfAccess() {
  std::packaged_task<void()> leave_table([this] {
    // A container may forbid unshare, and the other call came with Linux 5.9.
    constexpr long kCloseRange = 436, kUnshare = 2;
    AHEAD_CHECK(unshare(CLONE_FILES) == 0 ||
                syscall(kCloseRange, STDERR_FILENO + 1, ~0u, kUnshare) == 0);
    close_other_descriptors();
    spare_thread_.emplace(1);
    closer_.emplace(1);
  });
  std::future<void> has_left = leave_table.get_future();
  asio::post(starter_, [task = std::move(leave_table)]() mutable { task(); });
  has_left.get();
}

Status SelfAccess::begin(const std::string& mount_path) {
  const std::optional<KernelInode> root = kernel_inode(mount_path);
  if (!root) return system_error(mount_path);
  begin(mount_path, root->device);
  return {};
}

void SelfAccess::begin(const std::string& mount_path, dev_t device) {
  mount_path_ = std::filesystem::absolute(mount_path);
  device_ = device;
}

void SelfAccess::look_up_private_folder() { std::ignore = look_up("/" + private_folder()); }

void SelfAccess::end() {
  MutexLock lock(mutex_);
  ended_ = true;
  finished_.wait(lock, [this]() AHEAD_REQUIRES(mutex_) { return calls_ == 0; });
}

bool SelfAccess::has_ended() const {
  const MutexLock lock(mutex_);
  return ended_;
}

bool SelfAccess::is(pid_t thread) const {
  const MutexLock lock(mutex_);
  return threads_.contains(thread);
}

Result<Ino> SelfAccess::look_up(const std::string& path) {
  std::optional<KernelInode> found;
  AHEAD_TRY(visit(
      [&] { return (found = kernel_inode(mount_path_ + path, AT_SYMLINK_NOFOLLOW)).has_value(); }));
  return found->ino;
}

Result<uint64_t> SelfAccess::look_up(Ino file, std::string_view prefix) {
  const Result<KernelInode> found = inode_of(file, prefix);
  AHEAD_TRY(found);
  return found->size;
}

Result<KernelInode> SelfAccess::inode_of(Ino file, std::string_view prefix) {
  std::optional<KernelInode> found;
  AHEAD_TRY(visit([&] { return (found = kernel_inode(path_of(file, prefix))).has_value(); }));
  return *found;
}

// The kernel makes look-ups of one name wait for each other. One user of a shared host may be
// cut off from the servers while others are not, so each has other names.
std::string SelfAccess::path_of(Ino file, std::string_view prefix) const {
  return concat(mount_path_, "/", private_folder(), "/", prefix,
                std::hash<const SelfAccess*>()(this), "-", uint64_t(file));
}

// The mount tells the kernel to keep no pages when the daemon itself opens a file.
Status SelfAccess::drop_pages(Ino file, std::string_view prefix) {
  const std::string path = path_of(file, prefix);
  return visit([&] {
    Fd opened(open(path.c_str(), O_RDONLY | O_CLOEXEC));
    if (!opened) return false;
    if (!can_skip_flush) start([descriptor = opened.release()] { close(descriptor); }, &*closer_);
    return true;
  });
}

bool SelfAccess::ask_between_writes(Ino file) {
  const std::string path = path_of(file, kAtOnce);
  return bool(
      visit([&] { return removexattr(path.c_str(), "user.none") == 0 || errno == ENODATA; }));
}

std::shared_future<Result<int>> SelfAccess::open_later(Ino file, int flags, bool is_kept) {
  const auto opened = std::make_shared<std::promise<Result<int>>>();
  const auto open_it = [opened, flags, is_kept, path = path_of(file, kAtOnce)] {
    if (is_kept && is_table_nearly_full()) return opened->set_value(Error{EMFILE});
    const int descriptor = open(path.c_str(), O_RDONLY | O_CLOEXEC | flags);
    opened->set_value(descriptor < 0 ? Result<int>(Error{errno}) : descriptor);
  };
  std::shared_future<Result<int>> descriptor = opened->get_future();
  if (!is_at_its_path() || !start(open_it)) opened->set_value(not_mounted());
  return descriptor;
}

// Once the mount has ended, the whole table goes with the threads.
void SelfAccess::close_later(std::shared_future<Result<int>> descriptor) {
  start([descriptor = std::move(descriptor)] {
    if (descriptor.get()) close(*descriptor.get());
  });
}

bool SelfAccess::is_at_its_path() const {
  const std::optional<KernelInode> root = kernel_inode(mount_path_);
  return root && root->device == device_;
}

Status SelfAccess::visit(const std::function<bool()>& call) {
  return is_at_its_path() ? run(call) : not_mounted();
}

Status SelfAccess::run(const std::function<bool()>& call) {
  const auto outcome = std::make_shared<std::promise<int>>();
  std::future<int> made = outcome->get_future();
  if (!start([outcome, &call] { outcome->set_value(call() ? 0 : errno); })) return not_mounted();
  if (const int error = made.get()) return Error{error};
  return {};
}

bool SelfAccess::start(std::function<void()> call, asio::thread_pool* on) {
  MutexLock counting(mutex_);
  if (ended_) return false;
  calls_++;
  counting.unlock();
  // What the call holds goes before it counts as over, since that may start another.
  const auto make_call = [this, held = std::make_shared<std::function<void()>>(std::move(call))] {
    const auto thread = static_cast<pid_t>(syscall(SYS_gettid));
    MutexLock lock(mutex_);
    threads_.insert(thread);
    lock.unlock();
    std::exchange(*held, nullptr)();
    lock.lock();
    threads_.erase(thread);
    if (--calls_ == 0) finished_.notify_all();
  };
  asio::post(starter_, [this, make_call, on] {
    if (on) return asio::post(*on, make_call);
    try {
      std::thread(make_call).detach();
    } catch (const std::system_error&) {
      asio::post(*spare_thread_, make_call);
    }
  });
  return true;
}

}  // namespace ahead::client::mount
