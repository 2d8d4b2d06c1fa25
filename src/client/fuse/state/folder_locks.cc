#include "client/fuse/state/folder_locks.h"

#include <sys/file.h>

#include <random>

#include "base/log.h"
#include "client/fuse/state/lock_release.h"
#include "client/fuse/state/request.h"
#include "fs/snapshot.h"
#include "wire/protocol/locks.h"

namespace ahead::client::mount {
namespace {

using namespace std::chrono_literals;

constexpr auto kBetweenRounds = 20ms, kBetweenTries = 100ms, kBetweenLooks = 500ms;
// In each round, so that thousands of claimed folders do not hold up one that is waited for.
constexpr int kMostLooks = 4;
// The kernel keeps this machine's holders apart, so to the servers they are one.
constexpr LockOwner kAllHolders{.id = 0, .flock = true};

enum class Flock : uint8_t { none, shared, exclusive };

uint64_t random_machine() {
  std::random_device random;
  return std::uniform_int_distribution<uint64_t>(1, INT64_MAX)(random);
}

}  // namespace

class FolderLocks::Folder {
 public:
  Folder(Ino ino, uint64_t machine) : ino_(ino), machine_(machine) {}

  // EAGAIN if a program here holds the kernel's lock, and another machine the claim.
  Status admit(MountState& user, const std::shared_ptr<Handle>& handle, pid_t opener) {
    const std::lock_guard turn(turn_);
    Claim& claim = claims_.try_emplace(&user, Claim{handle}).first->second;
    claim.handle->last_closer = opener;
    claim.opens.insert(handle.get());
    if (claim.openers.size() == kManyOpeners) claim.openers.erase(claim.openers.begin() + 1);
    claim.openers.push_back(opener);
    if (is_lost() && stand_in_for(Flock::exclusive)) release();
    std::ignore = note_opener(user, opener);  // take() insists on it
    if (claim.kind != Flock::none || stand_in_kind_ == Flock::exclusive) return {};
    Status claimed = take(user, claim, Flock::exclusive);
    if (claimed || is_safe() || stand_in_for(Flock::exclusive)) return {};
    // Jobs on both machines may be sharing the lock.
    if (take(user, claim, Flock::shared) && stand_in_for(Flock::shared)) return {};
    release(user, claim);
    return claimed;
  }

  void note_close(const Handle& handle) {
    const std::lock_guard turn(turn_);
    for (auto& [user, claim] : claims_) claim.opens.erase(&handle);
    if (std::ranges::any_of(claims_, [](const auto& one) { return !one.second.opens.empty(); }))
      return;
    close_stand_in();
    release();
    for (const auto& [user, claim] : std::exchange(claims_, {}))
      user->share.client().held_locks().remove(ino_);
  }

  // Takes the claim over from the stand-in, or gives it up to a waiter. Returns how soon to do so
  // again.
  Clock::duration attend() {
    const bool is_wanted = has_waiter();
    const std::lock_guard turn(turn_);
    if (is_wanted || is_ending_ || is_lost()) {
      release_if_unused();
      return kBetweenTries;
    }
    for (auto& [user, claim] : claims_) {
      if (!claim.opens.empty() && claim.kind != Flock::exclusive &&
          !take(*user, claim, Flock::exclusive))
        break;
    }
    if (!is_safe()) return kBetweenTries;
    close_stand_in();
    return kBetweenLooks;
  }

  void end() {
    const std::lock_guard turn(turn_);
    is_ending_ = true;
    release_if_unused();
  }

  size_t users = 0;  // open handles and calls of make_lockable(), under FolderLocks::mutex_
  Clock::time_point due = Clock::now() + kBetweenTries;  // for follow()
  std::atomic<bool> is_waiting = false;                  // the stand-in holds the lock

 private:
  static constexpr size_t kManyOpeners = 16;

  // One user's. Each has their own, so that the servers refuse their changes once it is lost.
  struct Claim {
    std::shared_ptr<Handle> handle;  // the first, which may have been closed since
    std::set<const Handle*> opens;
    std::vector<pid_t> openers;  // the first, and the latest
    Flock kind = Flock::none;
  };

  Mutation request_for(Flock kind) const {
    Mutation request = whole_unlock(ino_, kAllHolders);
    request.mode = kind == Flock::exclusive ? F_WRLCK : F_RDLCK;
    request.flags |= Mutation::kWaits;
    request.offset = machine_;
    return request;
  }

  // Without the stand-in. Older servers give the lock to only one of this machine's users.
  bool is_safe() const {
    const auto is_claimed = [](const auto& one) { return one.second.kind == Flock::exclusive; };
    const bool has_any = std::ranges::any_of(claims_, is_claimed);
    return std::ranges::all_of(claims_, [&](const auto& one) {
      return is_claimed(one) || one.second.opens.empty() ||
             (has_any &&
              one.first->share.client().version_of(volume_of(ino_)) < kMachineLocksVersion);
    });
  }

  // As after a long outage. Until the stand-in is had, whoever holds the kernel's lock is fenced.
  bool is_lost() const {
    return std::ranges::any_of(claims_, [](const auto& one) {
      OpenInode& inode = *one.second.handle->inode;
      return inode.has_locks() && !inode.guard();
    });
  }

  // Opens must not wait for this, so it asks without the turn.
  bool has_waiter() {
    std::unique_lock turn(turn_);
    std::vector<std::shared_ptr<OpenInode>> holders;
    for (const auto& [user, claim] : claims_) {
      if (claim.kind == Flock::exclusive) holders.push_back(claim.handle->inode);
    }
    turn.unlock();
    return std::ranges::any_of(holders, [this](const auto& inode) {
      const auto other = inode->test_lock(request_for(Flock::exclusive));
      if (other) std::ignore = inode->keep_fresh();  // is_lost() then tells
      return other && *other;
    });
  }

  // If the daemon ends, so does the stand-in, and the kernel grants the lock to whoever asks. By
  // this note the next daemon fences them.
  Status note_opener(MountState& user, pid_t opener) const {
    HeldLocks& held = user.share.client().held_locks();
    held.note_ancestors(ino_, opener);
    return held.write_note(ino_, opener, false);
  }

  Status note_openers(MountState& user, const Claim& claim) const {
    for (const pid_t opener : claim.openers) AHEAD_TRY(note_opener(user, opener));
    return {};
  }

  Status take(MountState& user, Claim& claim, Flock kind) {
    OpenInode& inode = *claim.handle->inode;
    Status taken = inode.lock(OpenInode::LockTurn(inode, kAllHolders, claim.handle->id),
                              request_for(kind), claim.handle->id, {});
    if (!taken && taken.error().code == ESTALE && !inode.has_locks()) {
      claim.kind = kind;  // the folder has gone
      return {};
    }
    AHEAD_TRY(taken);
    AHEAD_TRY(note_openers(user, claim));
    claim.kind = kind;
    return {};
  }

  // Nobody is there to hear of a loss, which close and fsync still report.
  void release(MountState& user, Claim& claim) const {
    claim.kind = Flock::none;
    std::ignore = release_locks(user, *claim.handle, kAllHolders);
    if (!claim.opens.empty()) std::ignore = note_openers(user, claim);
  }

  void release() {
    for (auto& [user, claim] : claims_) release(*user, claim);
  }

  // To strengthen a shared stand-in, the kernel would first drop it.
  void release_if_unused() {
    if (stand_in_kind_ != Flock::shared && stand_in_for(Flock::exclusive)) release();
  }

  bool stand_in_for(Flock kind) {
    if (stand_in_kind_ == kind) return true;
    for (const auto& [user, claim] : claims_) {
      if (!stand_in_ && !claim.opens.empty()) open_stand_in(*user);
    }
    const int operation = LOCK_NB | (kind == Flock::exclusive ? LOCK_EX : LOCK_SH);
    if (!stand_in_ || stand_in_kind_ != Flock::none ||
        !stand_in_opener_->run([&] { return flock(*stand_in_, operation) == 0; }))
      return false;
    stand_in_kind_ = kind;
    return is_waiting = true;
  }

  // Only its path leads to the kernel's inode that programs lock.
  void open_stand_in(MountState& user) {
    const Result<std::string> path = user.dentries.path_of(ino_);
    if (!path) return;
    stand_in_opener_ = &user.self_access;
    std::ignore = user.self_access.visit([&] {
      const std::string whole = user.self_access.mount_path() + *path;
      Fd folder(open(whole.c_str(), O_RDONLY | O_DIRECTORY | O_NONBLOCK | O_CLOEXEC));
      const auto found = kernel_inode(concat("/proc/thread-self/fd/", folder.get()));
      if (found && found->ino == ino_ && found->device == user.self_access.device())
        stand_in_ = folder.release();
      return true;
    });
  }

  void close_stand_in() {
    if (stand_in_) std::ignore = stand_in_opener_->run([&] { return close(*stand_in_) == 0; });
    stand_in_.reset();
    stand_in_kind_ = Flock::none;
    is_waiting = false;
  }

  const Ino ino_;
  const uint64_t machine_;

  std::mutex turn_;  // for the rest, and held while the servers are asked
  std::map<MountState*, Claim> claims_;
  std::optional<int> stand_in_;  // in its opener's table of descriptors
  SelfAccess* stand_in_opener_ = nullptr;
  Flock stand_in_kind_ = Flock::none;
  bool is_ending_ = false;
};

FolderLocks::FolderLocks() : machine_(random_machine()) {}

FolderLocks::~FolderLocks() {
  life_->has_ended = true;
  const std::lock_guard lock(life_->in_use);
}

Status FolderLocks::note_open(Request& request, const std::shared_ptr<Handle>& handle, int flags) {
  // opendir and fts give that flag, and a walk of a tree must not pay for each folder. A job's
  // runtime takes a folder's lock on the servers by itself, and in the kernel too.
  if ((flags & O_NONBLOCK) || request.is_self_access() || MountTraits::is_exported ||
      is_jobs_runtime(request.thread))
    return {};
  return make_lockable(request, handle);
}

Status FolderLocks::make_lockable(Request& request, const std::shared_ptr<Handle>& handle) {
  const Ino ino = handle->inode->ino();
  if (in_snapshot(ino)) return {};
  MutexLock lock(mutex_);
  const auto [volume, is_first] = folders_.try_emplace(volume_of(ino));
  std::shared_ptr<Folder>& place = volume->second[ino];
  if (!place) place = std::make_shared<Folder>(ino, machine_);
  const std::shared_ptr<Folder> folder = place;
  folder->users += 1 + openings_.emplace(handle.get(), folder).second;
  lock.unlock();
  if (is_first) {
    start_when_possible(request.mount.share.client(), [this, life = life_, ino] {
      const std::shared_lock in_use(life->in_use);
      if (!life->has_ended) follow(volume_of(ino));
    });
  }
  Status admitted;
  while ((admitted = request.set_interruptible(Interruptible::yes)) &&
         !(admitted = folder->admit(request.mount, handle, request.thread)) &&
         admitted.error().code == EAGAIN)
    std::this_thread::sleep_for(kBetweenTries);
  lock.lock();
  const bool is_closed = !openings_.contains(handle.get());  // by an ioctl's caller that was killed
  lock.unlock();
  if (is_closed) folder->note_close(*handle);
  let_go(*folder, ino);
  return admitted;
}

void FolderLocks::note_close(const Handle& handle) {
  MutexLock lock(mutex_);
  const auto closed = openings_.extract(&handle);
  if (!closed) return;
  lock.unlock();
  closed.mapped()->note_close(handle);
  let_go(*closed.mapped(), handle.inode->ino());
}

void FolderLocks::give_up_unused_claims() {
  std::set<std::shared_ptr<Folder>> open;
  MutexLock lock(mutex_);
  for (const auto& [handle, folder] : openings_) open.insert(folder);
  lock.unlock();
  for (const auto& folder : open) folder->end();
}

void FolderLocks::let_go(Folder& folder, Ino ino) {
  const MutexLock lock(mutex_);
  if (--folder.users == 0) folders_.at(volume_of(ino)).erase(ino);
}

// The kernel tells of no lock and no unlock, and the servers of no waiter unless they are asked.
void FolderLocks::follow(VolumeId volume) {
  for (; !life_->has_ended; std::this_thread::sleep_for(kBetweenRounds)) {
    MutexLock lock(mutex_);
    if (folders_.at(volume).empty()) return void(folders_.erase(volume));
    std::multimap<Clock::time_point, std::shared_ptr<Folder>> due;
    const Clock::time_point now = Clock::now();
    for (const auto& [ino, folder] : folders_.at(volume)) {
      if (folder->due <= now) due.emplace(folder->due, folder);
    }
    lock.unlock();
    int looks = 0;
    for (const auto& [since, folder] : due) {
      if (folder->is_waiting || looks++ < kMostLooks) {
        const Clock::duration pause = folder->attend();
        folder->due = Clock::now() + pause;
      }
    }
  }
}

}  // namespace ahead::client::mount
