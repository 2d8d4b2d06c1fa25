#include <fcntl.h>

#include "client/fuse/open_inode.h"

namespace ahead::client::mount {
namespace {

LockOwner owner_of(const Mutation& request) {
  return {request.owner, request.has(Mutation::kFlock)};
}

}  // namespace

Status OpenInode::lock(const Mutation& request, HandleId through) {
  if (request.mode == F_UNLCK) return unlock(request);
  const Lock locking(locking_);
  drain();
  const Result<Inode> inode = share_.inode(ino_);
  AHEAD_TRY(inode);
  // A guess that the cache is up to date usually saves asking afterwards.
  for (bool guessing = true;; guessing = false) {
    StepWriter steps;
    if (guessing) steps.add(guess_about(*inode, Aspect::attributes));
    steps.add(request);
    const Result<Verdict> verdict = exchange(std::move(steps), {}, [&] {
      lock_owners_[owner_of(request)] = through;
      share_.client().held_locks().add(ino_, stream_->id);
    });
    AHEAD_TRY(verdict);
    if (passed(*verdict)) {
      if (!guessing) AHEAD_TRY(share_.inode(ino_, true));
      mark_fresh();
      return {};
    }
    const int refusal = verdict->conflicts.empty() ? EIO : verdict->conflicts.back().error;
    if (refusal != 0) return Error{refusal};
  }
}

Status OpenInode::unlock(const Mutation& request) {
  const LockOwner owner = owner_of(request);
  if (const Lock lock(mutex_); !lock_owners_.contains(owner)) return {};
  const auto forget = [&] {
    if (request.offset == 0 && request.length == 0) lock_owners_.erase(owner);
    if (!lock_owners_.contains({owner.id, false})) lock_processes_.erase(owner.id);
    if (lock_owners_.empty()) share_.client().held_locks().remove(ino_);
    fenced_ &= !lock_owners_.empty();
    changed_.notify_all();
  };
  StepWriter steps;
  steps.add(request);
  const Result<Verdict> verdict = exchange(std::move(steps), {}, forget);
  if (verdict && passed(*verdict)) return {};
  const Lock lock(mutex_);
  forget();
  return Error{EIO};
}

Result<std::optional<HeldLock>> OpenInode::test_lock(const Mutation& request) {
  const Lock turn(turn_);
  Lock lock(mutex_);
  AHEAD_TRY(need_stream(lock));
  const StreamId stream = stream_->id;
  lock.unlock();
  return share_.client().test_lock(stream, request);
}

void OpenInode::note_process(uint64_t owner, pid_t process) {
  const Lock lock(mutex_);
  if (lock_owners_.contains({owner, false})) lock_processes_[owner] = process;
}

pid_t OpenInode::process_of(uint64_t owner) {
  const Lock lock(mutex_);
  const auto found = lock_processes_.find(owner);
  return found == lock_processes_.end() ? 0 : found->second;
}

void OpenInode::wait_for_unlock(std::chrono::nanoseconds at_most) {
  Lock lock(mutex_);
  changed_.wait_for(lock, at_most);
}

Status OpenInode::release_locks(LockOwner owner) {
  return unlock({.verb = Verb::lock,
                 .flags = owner.flock ? Mutation::kFlock : 0u,
                 .ino = ino_,
                 .mode = F_UNLCK,
                 .owner = owner.id});
}

void OpenInode::release_locks(HandleId taken_through) {
  const Lock locking(locking_);
  Lock lock(mutex_);
  const auto owners = lock_owners_;
  lock.unlock();
  for (const auto& [owner, handle] : owners) {
    if (handle == taken_through) std::ignore = release_locks(owner);  // nobody is left to tell
  }
}

bool OpenInode::has_locks() {
  const Lock lock(mutex_);
  return !lock_owners_.empty();
}

}  // namespace ahead::client::mount
