#include "client/fuse/self_access.h"

#include <fcntl.h>
#include <sys/xattr.h>

#include <asio/post.hpp>
#include <filesystem>
#include <future>
#include <random>
#include <thread>

#include "base/log.h"
#include "client/fuse/system_call.h"
#include "wire/protocol/by_inode.h"

namespace ahead::client::mount {

const std::string& private_folder() {
  static const std::string name = [] {
    std::random_device random;
    return concat(kByInodeFolder, "-", random(), "-", random(), "-", random());
  }();
  return name;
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
  const std::lock_guard lock(running_);
  ended_ = true;
}

bool SelfAccess::is(pid_t thread) const {
  const std::lock_guard lock(mutex_);
  return threads_.contains(thread);
}

Result<Ino> SelfAccess::look_up(const std::string& path) {
  std::optional<KernelInode> found;
  AHEAD_TRY(run([&] { return (found = kernel_inode(mount_path_ + path)).has_value(); }));
  return found->ino;
}

Result<uint64_t> SelfAccess::look_up(Ino file) {
  std::optional<KernelInode> found;
  AHEAD_TRY(run([&] { return (found = kernel_inode(path_of(file))).has_value(); }));
  return found->size;
}

Result<uint64_t> SelfAccess::look_up_at_once(Ino file) {
  std::optional<KernelInode> found;
  AHEAD_TRY(run([&] { return (found = kernel_inode(path_of(file, kAtOnce))).has_value(); }));
  return found->size;
}

std::string SelfAccess::path_of(Ino file, std::string_view prefix) const {
  return concat(mount_path_, "/", private_folder(), "/", prefix, uint64_t(file));
}

// The mount tells the kernel to keep no pages when the daemon itself opens a file.
Status SelfAccess::drop_pages(Ino file, std::string_view prefix) {
  const std::string path = path_of(file, prefix);
  return run([&] { return bool(Fd(open(path.c_str(), O_RDONLY | O_CLOEXEC))); });
}

bool SelfAccess::ask_between_writes(Ino file) {
  const std::string path = path_of(file, kAtOnce);
  return bool(run([&] { return removexattr(path.c_str(), "user.none") == 0 || errno == ENODATA; }));
}

Status SelfAccess::run(const std::function<bool()>& call) {
  const std::shared_lock visiting(running_);
  const std::optional<KernelInode> root = kernel_inode(mount_path_);
  if (ended_ || !root || root->device != device_) return Error{EIO, "the share is not mounted"};
  int error = 0;
  const auto make_call = [&] {
    std::unique_lock lock(mutex_);
    threads_.insert(gettid());
    lock.unlock();
    if (close_range(STDERR_FILENO + 1, ~0u, CLOSE_RANGE_UNSHARE) != 0 || !call()) error = errno;
    lock.lock();
    threads_.erase(gettid());
  };
  try {
    std::thread(make_call).join();
  } catch (const std::system_error&) {
    const auto task = std::make_shared<std::packaged_task<void()>>(make_call);
    const std::future<void> made = task->get_future();
    asio::post(spare_thread_, [task] { (*task)(); });
    made.wait();
  }
  if (error) return Error{error};
  return {};
}

}  // namespace ahead::client::mount
