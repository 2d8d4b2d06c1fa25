#include "client/fuse/gateway/open_files.h"

#include <fcntl.h>

#include "base/check.h"
#include "wire/protocol/locks.h"

namespace ahead::client::mount {
namespace {

bool is_whole(const Mutation& lock) { return lock.offset == 0 && lock.length == 0; }

// An NFS client sends `flock` as an `fcntl` lock on the whole file. Such a lock is therefore taken
// as both, or it would not keep out a `flock` on one of our own clients.
Mutation flock_beside(const Mutation& lock) {
  return {.verb = Verb::lock,
          .flags = Mutation::kFlock,
          .ino = lock.ino,
          .mode = is_whole(lock) ? lock.mode : F_UNLCK,
          .owner = lock.owner};
}

}  // namespace

Status UsersLocks::change(const Mutation& lock) {
  StepWriter steps;
  steps.add(lock);
  steps.add(flock_beside(lock));
  const std::lock_guard turn(turn_);
  const Result<Verdict> verdict = user_.client().submit(stream_.next(std::move(steps), {}));
  if (lock.mode == F_UNLCK && (!verdict || passed(*verdict) || is_whole(lock)))
    unlock(ranges_, lock_of({}, {}, lock));
  if (!verdict) return Error{EIO};
  if (!passed(*verdict)) return Error{first_error(*verdict)};
  if (lock.mode != F_UNLCK) add_lock(ranges_, lock_of({}, {}, lock));
  has_had_any_ = true;
  return {};
}

bool UsersLocks::has_any_of(uint64_t owner) {
  const std::lock_guard turn(turn_);
  return std::ranges::count(ranges_, owner, &Lock::owner) > 0;
}

void OpenFiles::open(Share& opener, Ino file) {
  const std::lock_guard guard(mutex_);
  if (File& open = files_[file]; open.opens++ == 0) {
    open.holder = &opener;
    opener.client().hold(file);
    notes_.note_first_open(file);
  }
}

void OpenFiles::close(Ino file) {
  const std::lock_guard guard(mutex_);
  const auto open = files_.find(file);
  if (open == files_.end() || --open->second.opens > 0) return;
  open->second.holder->client().release(file);
  files_.erase(open);
  notes_.note_last_close(file);
}

void OpenFiles::close_all() {
  const std::lock_guard guard(mutex_);
  notes_.keep_all();
  files_.clear();
}

bool OpenFiles::is_open(Ino file) {
  const std::lock_guard guard(mutex_);
  return files_.contains(file);
}

std::shared_ptr<UsersLocks> OpenFiles::locks_of(Share& user, Ino file) {
  const std::lock_guard guard(mutex_);
  if (!is_open(file)) return nullptr;
  for (const auto& [owner, locks] : files_.at(file).owners) {
    if (&locks->user() == &user) return locks;
  }
  return nullptr;
}

std::shared_ptr<UsersLocks> OpenFiles::locks_of_owner(const Mutation& lock) {
  const std::lock_guard guard(mutex_);
  if (!is_open(lock.ino)) return nullptr;
  const auto& owners = files_.at(lock.ino).owners;
  return owners.contains(lock.owner) ? owners.at(lock.owner) : nullptr;
}

Result<std::shared_ptr<UsersLocks>> OpenFiles::add_owner(Share& user, const Mutation& lock) {
  Result<std::shared_ptr<void>> note = notes_.add(lock.ino, user.user().uid);
  AHEAD_TRY(note);
  const Result<Stream> stream = user.take_stream();  // which may wait
  AHEAD_TRY(stream);
  const std::lock_guard guard(mutex_);
  std::shared_ptr<UsersLocks> locks = locks_of(user, lock.ino);
  if (locks) {
    user.give_back(*stream);
  } else {
    locks = std::make_shared<UsersLocks>(user, *stream);
  }
  if (!is_open(lock.ino)) return Error{EIO};
  files_.at(lock.ino).notes[lock.owner] = std::move(*note);
  return files_.at(lock.ino).owners[lock.owner] = locks;
}

void OpenFiles::remove_owner(const Mutation& lock) {
  const std::lock_guard guard(mutex_);
  if (!is_open(lock.ino)) return;
  files_.at(lock.ino).owners.erase(lock.owner);
  files_.at(lock.ino).notes.erase(lock.owner);
}

Status OpenFiles::lock(Share* asker, pid_t thread, const Mutation& lock) {
  const bool takes = lock.mode != F_UNLCK;
  AHEAD_CHECK(asker || !takes);
  if (takes && is_fenced(*asker, lock.ino)) return Error{EIO};
  if (const std::shared_ptr<UsersLocks> locks = locks_of_owner(lock)) {
    // No client has asked for this: see the end of packaging/ahead-gateway.
    if (!takes && !is_nfs_thread(thread)) notes_.note_expiry(lock.ino, locks->user().user().uid);
    Status changed = locks->change(lock);
    if (takes || locks->has_any_of(lock.owner)) return changed;
    remove_owner(lock);
    return {};  // if that has failed, the stream has ended, and its locks with it
  }
  if (!takes) return {};
  const auto locks = add_owner(*asker, lock);
  AHEAD_TRY(locks);
  Status taken = (*locks)->change(lock);
  if (!taken) remove_owner(lock);
  return taken;
}

Result<std::optional<HeldLock>> OpenFiles::test_lock(Share& asker, const Mutation& lock) {
  const std::shared_ptr<UsersLocks> own = locks_of_owner(lock);
  Client& client = (own ? own->user() : asker).client();
  const StreamId stream = own ? own->stream() : StreamId{};
  const auto held = client.test_lock(stream, lock);
  return held && !*held && is_whole(lock) ? client.test_lock(stream, flock_beside(lock)) : held;
}

}  // namespace ahead::client::mount
