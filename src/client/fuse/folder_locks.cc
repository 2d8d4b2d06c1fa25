#include "client/fuse/folder_locks.h"

#include <sys/file.h>

#include <filesystem>

#include "base/log.h"
#include "client/fuse/folder_descriptors.h"
#include "client/fuse/operations.h"
#include "fs/snapshot.h"

namespace ahead::client::mount {
namespace {

using namespace std::chrono_literals;

constexpr auto kFirstPause = 2ms, kLongestPause = 100ms;
// The kernel keeps this machine's holders apart, so to the servers they are one.
constexpr LockOwner kAllHolders{.id = 0, .flock = true};

// It takes a folder's lock on the servers by itself, and in the kernel too.
bool is_jobs_runtime(pid_t thread) {
  std::error_code hidden;
  return std::filesystem::read_symlink(concat("/proc/", thread, "/exe"), hidden)
      .filename()
      .native()
      .starts_with("ahead-runtime");
}

}  // namespace

class FolderLocks::Folder {
 public:
  Folder(MountState& mount, std::shared_ptr<Handle> handle)
      : mount_(mount), handle_(std::move(handle)) {}

  Ino ino() const { return inode_.ino(); }

  void note_open(pid_t process) {
    const std::lock_guard lock(mutex_);
    descriptors_.note_open(process);
  }

  void note_close(pid_t opener) {
    const std::lock_guard lock(mutex_);
    descriptors_.note_close(opener);
    closed_.notify_all();
  }

  void wait_unless_closed(std::chrono::milliseconds pause) {
    std::unique_lock lock(mutex_);
    if (descriptors_.is_open()) closed_.wait_for(lock, pause);
  }

  bool has_confirmed_lock() {
    const std::lock_guard lock(mutex_);
    return granted_ != Flock::none;
  }

  bool has_unconfirmed_lock(pid_t thread) {
    const std::lock_guard lock(mutex_);
    descriptors_.refresh(thread);
    return descriptors_.strongest() > granted_ && descriptors_.held_in_family_of(thread) > granted_;
  }

  // Makes our lock on the servers what programs have in the kernel. EAGAIN if another holds it.
  Status tell_servers() {
    const std::lock_guard turn(turn_);
    std::unique_lock lock(mutex_);
    descriptors_.refresh(0);
    const Flock before = granted_, wanted = descriptors_.strongest();
    const std::set<pid_t> holders = descriptors_.holders();
    granted_ = std::min(before, wanted);
    lock.unlock();
    if (wanted == before) return {};
    if (wanted == Flock::none) return release_locks(mount_, *handle_, kAllHolders);
    handle_->last_closer = *holders.begin();
    Status taken = take(wanted, holders);
    lock.lock();
    granted_ = taken ? wanted : Flock::none;
    lock.unlock();
    // As on a local disk, a conversion gives up the old lock: two that upgrade must not deadlock.
    if (!taken) std::ignore = release_locks(mount_, *handle_, kAllHolders);
    return taken;
  }

  // Makes our lock in the kernel what other clients have on the servers. If that fails, programs
  // are granted the lock, and then wait in their next request.
  void tell_kernel(bool may_lock) {
    const std::lock_guard turn(turn_);
    if (!may_lock && !stand_in_) return;
    const auto held = inode_.test_lock(request_for(Flock::exclusive));
    const bool is_held = held && *held;
    if (is_held && !stand_in_) open_stand_in();
    if (!stand_in_) return;
    const auto lock = [&] {
      return flock(*stand_in_, LOCK_NB | ((*held)->type == F_WRLCK ? LOCK_EX : LOCK_SH)) == 0;
    };
    if (!is_held || !mount_.self_access.run(lock)) close_stand_in();
  }

  void unlock_if_closed() {
    const std::lock_guard turn(turn_);
    if (const std::lock_guard lock(mutex_); descriptors_.is_open()) return;
    if (stand_in_) close_stand_in();
  }

  bool is_idle() {
    const std::unique_lock turn(turn_, std::try_to_lock);
    return turn && !stand_in_ && !inode_.holds_locks(kAllHolders);
  }

  size_t openings = 0;  // under FolderLocks::mutex_

 private:
  Mutation request_for(Flock kind) const {
    Mutation request = whole_unlock(ino(), kAllHolders);
    request.mode = kind == Flock::exclusive ? F_WRLCK : F_RDLCK;
    request.flags |= Mutation::kWaits;
    return request;
  }

  Status take(Flock kind, const std::set<pid_t>& holders) {
    const OpenInode::LockTurn turn(inode_, kAllHolders, handle_->id);
    // Nobody is there to hear of a loss, which close and fsync still report.
    if (const auto guard = inode_.guard(); guard && kind == Flock::shared) {
      std::ignore = mount_.handles.drain_for_release(ino(), *guard, *holders.begin(),
                                                     [&] { return Releaser{.own = holders}; });
      mount_.share.client().held_locks().await_jobs_batches(*guard, UINT64_MAX);
    }
    Status taken = inode_.lock(turn, request_for(kind), handle_->id, {});
    if (!taken && taken.error().code == ESTALE) return {};  // the folder has gone
    AHEAD_TRY(taken);
    HeldLocks& held = mount_.share.client().held_locks();
    for (const pid_t holder : holders) {
      AHEAD_TRY(held.write_note(ino(), holder, false));
      held.note_ancestors(ino(), holder);
    }
    return {};
  }

  // Only its path leads to the kernel's inode that programs lock.
  void open_stand_in() {
    const Result<std::string> path = mount_.dentries.path_of(ino());
    if (!path) return;
    std::ignore = mount_.self_access.visit([&] {
      const std::string whole = mount_.self_access.mount_path() + *path;
      Fd folder(open(whole.c_str(), O_RDONLY | O_DIRECTORY | O_NONBLOCK | O_CLOEXEC));
      const auto found = kernel_inode(concat("/proc/thread-self/fd/", folder.get()));
      if (found && found->ino == ino()) stand_in_ = folder.release();
      return true;
    });
  }

  void close_stand_in() {
    std::ignore = mount_.self_access.run([&] { return close(*stand_in_) == 0; });
    stand_in_.reset();
  }

  MountState& mount_;
  const std::shared_ptr<Handle> handle_;  // the first, which may have been closed since
  OpenInode& inode_ = *handle_->inode;

  std::mutex turn_;              // held while the servers are asked; before mutex_
  std::optional<int> stand_in_;  // holds other clients' lock; in SelfAccess's table

  std::mutex mutex_;
  std::condition_variable closed_;
  FolderDescriptors descriptors_{mount_.self_access.device(), inode_.ino()};
  Flock granted_ = Flock::none;  // by the servers, and not being given back
};

FolderLocks::FolderLocks(Client& client) : client_(client) {
  client_.held_locks().hear_of_starting_jobs(
      std::bind_front(&FolderLocks::confirm_in_background, this));
}

FolderLocks::~FolderLocks() {
  client_.held_locks().hear_of_starting_jobs({});
  life_->has_ended = true;
  const std::lock_guard lock(life_->in_use);
}

std::shared_ptr<FolderLocks::Folder> FolderLocks::find(Ino folder) {
  const std::lock_guard lock(mutex_);
  const auto found = folders_.find(folder);
  return found == folders_.end() ? nullptr : found->second;
}

void FolderLocks::note_open(Request& request, const std::shared_ptr<Handle>& handle, int flags) {
  const Ino ino = handle->inode->ino();
  // opendir and fts give that flag, and a walk of a tree must not pay for each folder.
  if ((flags & O_NONBLOCK) || request.is_self_access() || MountState::is_exported ||
      in_snapshot(ino))
    return;
  bool neighbour_holds = false;
  // The opener may know that a lock has just been released on this machine.
  for (MountState* const user : request.mount.all_users()) {
    if (const auto folder = user->handles.folder_locks().find(ino)) {
      std::ignore = folder->tell_servers();
      neighbour_holds |= user != &request.mount && folder->has_confirmed_lock();
    }
  }
  if (is_jobs_runtime(request.thread)) return;
  // The kernel has a neighbour's lock already, and a stand-in would refuse its conversion.
  if (const auto folder = add(request, handle)) folder->tell_kernel(!neighbour_holds);
}

std::shared_ptr<FolderLocks::Folder> FolderLocks::add(Request& request,
                                                      const std::shared_ptr<Handle>& handle) {
  const pid_t process = process_of(request.thread);
  const Ino ino = handle->inode->ino();
  std::unique_lock lock(mutex_);
  const bool is_first = !folders_.contains(ino);
  const auto is_its = [&](const auto& one) { return one.second.process == process; };
  if (is_first && (folders_.size() >= kMaxLockableFolders ||
                   std::ranges::count_if(openings_, is_its) >= kMaxLockableFoldersOfProcess))
    return nullptr;
  if (is_first) folders_[ino] = std::make_shared<Folder>(request.mount, handle);
  std::shared_ptr<Folder> folder = folders_[ino];
  folder->openings++;
  openings_[handle.get()] = {folder, process};
  lock.unlock();
  folder->note_open(process);
  if (!is_first) return folder;
  start_when_possible(request.mount.share.client(), [this, life = life_, ino] {
    const std::shared_lock in_use(life->in_use);
    if (!life->has_ended) follow(*find(ino));
  });
  return folder;
}

void FolderLocks::note_close(const Handle& handle) {
  std::unique_lock lock(mutex_);
  const auto closed = openings_.extract(&handle);
  if (!closed) return;
  lock.unlock();
  const auto& [folder, process] = closed.mapped();
  folder->note_close(process);
  lock.lock();
  folder->openings--;
}

// Nothing tells of an unlock, nor of a lock whose holder leaves the share alone.
void FolderLocks::follow(Folder& folder) {
  for (auto pause = kFirstPause; !life_->has_ended; pause = std::min(2 * pause, kLongestPause)) {
    folder.wait_unless_closed(pause);
    std::ignore = folder.tell_servers();
    folder.unlock_if_closed();
    folder.tell_kernel(false);
    const std::lock_guard lock(mutex_);
    if (folder.openings == 0 && folder.is_idle()) return void(folders_.erase(folder.ino()));
  }
}

Status FolderLocks::confirm(pid_t thread, const std::function<Status(bool)>& keep_waiting) {
  std::unique_lock lock(mutex_);
  const auto folders = folders_;
  lock.unlock();
  for (const auto& [ino, folder] : folders) {
    for (auto pause = kFirstPause; folder->has_unconfirmed_lock(thread);
         pause = std::min(2 * pause, kLongestPause)) {
      const Status told = folder->tell_servers();
      if (told) continue;
      if (told.error().code != EAGAIN) return Error{EIO};
      AHEAD_TRY(keep_waiting(pause == kLongestPause));
      std::this_thread::sleep_for(pause);
    }
  }
  return {};
}

Status FolderLocks::confirm_for(Request& request) {
  if (request.thread == 0 || request.is_self_access()) return {};
  return confirm(request.thread, [&](bool has_waited_long) -> Status {
    AHEAD_TRY(request.set_interruptible(Interruptible::yes));
    return has_waited_long && request.give_way() ? Error{EINTR} : Status();
  });
}

bool FolderLocks::confirm_in_background(const HeldLocks::StartingJob& job) {
  if (const std::lock_guard lock(mutex_); folders_.empty() || job.process == 0) return false;
  start_when_possible(client_, [this, life = life_, job] {
    const std::shared_lock in_use(life->in_use);
    if (life->has_ended) return;
    job.go_on(confirm(job.process, [&](bool) {
      return life->has_ended || job.has_gone() ? Error{EINTR} : Status();
    }));
  });
  return true;
}

}  // namespace ahead::client::mount
