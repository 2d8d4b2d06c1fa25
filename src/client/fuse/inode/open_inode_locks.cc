#include <fcntl.h>

#include "client/daemon/leases.h"
#include "client/fuse/inode/open_inode.h"

namespace ahead::client::mount {
namespace {

LockOwner owner_of(const Mutation& request) {
  return {request.owner, request.has(Mutation::kFlock)};
}

}  // namespace

Mutation whole_unlock(Ino file, LockOwner owner) {
  return {.verb = Verb::lock,
          .flags = owner.flock ? Mutation::kFlock : 0u,
          .ino = file,
          .mode = F_UNLCK,
          .owner = owner.id};
}

OpenInode::LockTurn::LockTurn(OpenInode& inode) : inode_(inode), locking_(inode.locking_) {}

OpenInode::LockTurn::LockTurn(OpenInode& inode, LockOwner owner, HandleId through) : inode_(inode) {
  MutexLock lock(inode.mutex_);
  inode.changed_.wait(
      lock, [&]() AHEAD_REQUIRES(inode.mutex_) { return inode.announced_releases_ == 0; });
  lock.unlock();
  locking_ = std::unique_lock(inode.locking_);
  lock.lock();
  inode.asking_ = {owner, through};
}

OpenInode::LockTurn::~LockTurn() {
  const MutexLock lock(inode_.mutex_);
  inode_.asking_.reset();
}

OpenInode::Announcement OpenInode::announce_release(LockOwner owner) {
  return announce_release_if([&](LockOwner one, HandleId) { return one == owner; });
}

OpenInode::Announcement OpenInode::announce_release(HandleId taken_through) {
  return announce_release_if([&](LockOwner, HandleId through) { return through == taken_through; });
}

OpenInode::Announcement OpenInode::announce_release_if(
    const std::function<bool(LockOwner, HandleId)>& is_released) {
  const MutexLock lock(mutex_);
  const auto matches = [&](const auto& held) { return is_released(held.first, held.second); };
  // A process that was killed may have left its request on the way.
  if (!(asking_ && matches(*asking_)) && std::ranges::none_of(lock_owners_, matches))
    return nullptr;
  announced_releases_++;
  return {this, [](OpenInode* self) {
            const MutexLock ending(self->mutex_);
            self->announced_releases_--;
            self->changed_.notify_all();
          }};
}

Status OpenInode::lock(const LockTurn&, const Mutation& request, HandleId through,
                       const Guards& guards) {
  if (request.mode == F_UNLCK) return unlock(request);
  // Of the ranges that are taken over from a job, these two are not the bounds, and never zero.
  if (!request.has(Mutation::kFlock) && (request.offset != 0 || request.length != 0))
    kernel->seen_pages.is_locked_in_part = true;
  drain();
  Result<Inode> inode = share_.inode(ino_);
  AHEAD_TRY(inode);
  const auto note_taken = [&]() AHEAD_REQUIRES(mutex_) {
    ranges_ = ranges_after(request);
    locked_at_ = std::max(locked_at_, inode->content_version);
    fresh_at_ = Clock::now();
    lock_owners_[owner_of(request)] = through;
    share_.client().held_locks().add(ino_, queue_.stream()->id);
  };
  if (keep_lock_for(request, !guards.empty())) {
    const MutexLock lock(mutex_);
    if (!kept_.is_held()) return Error{EIO};
    if (!kept_.grant(request)) return Error{EAGAIN};
    return note_taken(), Status();
  }
  // A guess that the cache is up to date usually saves asking afterwards.
  for (bool guessing = true;; guessing = false) {
    StepWriter steps;
    if (guessing) steps.add(guess_about(*inode, Aspect::attributes));
    steps.add(request);
    const Result<Verdict> verdict = exchange(std::move(steps), guards, note_taken);
    AHEAD_TRY(verdict);
    if (passed(*verdict)) {
      if (!guessing) AHEAD_TRY(share_.inode(ino_, true));
      return {};
    }
    const int refusal = verdict->conflicts.empty() ? EIO : verdict->conflicts.back().error;
    if (refusal != 0) return Error{refusal};
    AHEAD_TRY(inode = share_.inode(ino_));
  }
}

// The ranges that are taken over from a job are not known here, so they count as the whole file.
std::vector<wire::Lock> OpenInode::ranges_after(const Mutation& request) const {
  std::vector<wire::Lock> ranges = ranges_;
  wire::Lock range = lock_of({}, {}, request);
  if (request.mode == Mutation::kTakeOver) range.offset = range.length = 0;
  request.mode == F_UNLCK ? wire::unlock(ranges, range) : add_lock(ranges, range);
  return ranges;
}

bool OpenInode::ends_last_lock(const LockTurn&, const Mutation& request) {
  const MutexLock lock(mutex_);
  return ranges_after(request).empty();
}

Status OpenInode::unlock(Mutation request) {
  const LockOwner owner = owner_of(request);
  const auto is_owners = [&](const wire::Lock& one) {
    return LockOwner{one.owner, one.flock} == owner;
  };
  if (!holds_locks(owner)) return {};
  // The link, too, takes an owner for a holder until it has unlocked the whole file.
  if (const MutexLock lock(mutex_); std::ranges::none_of(ranges_after(request), is_owners))
    request = whole_unlock(ino_, owner);
  const auto forget = [&]() AHEAD_REQUIRES(mutex_) {
    ranges_ = ranges_after(request);
    if (request.offset == 0 && request.length == 0) lock_owners_.erase(owner);
    if (!lock_owners_.contains(owner)) expected_releases_.erase(HandleId{owner.id});
    if (!lock_owners_.contains({owner.id, false})) lock_processes_.erase(owner.id);
    if (lock_owners_.empty()) share_.client().held_locks().remove(ino_);
    if (lock_owners_.empty() && !owner.flock) kept_.note_release(boot_time());
    fenced_ &= !lock_owners_.empty();
    changed_.notify_all();
  };
  drain();
  if (keep_lock_for(request, false)) {
    const MutexLock lock(mutex_);
    if (kept_.is_held() && kept_.grant(request)) return forget(), Status();
  }
  StepWriter steps;
  steps.add(request);
  const Result<Verdict> verdict = exchange(std::move(steps), {}, forget);
  if (verdict && passed(*verdict)) return {};
  const MutexLock lock(mutex_);
  forget();
  return Error{EIO};
}

bool OpenInode::may_be_next_holders(Version content) const {
  return !lock_owners_.empty() && content > locked_at_;
}

// On another stream, since a read can come in the middle of a write to the same file.
Status OpenInode::confirm_locks() {
  const Result<Inode> inode = share_.inode(ino_);
  AHEAD_TRY(inode);
  MutexLock lock(mutex_);
  if (lock_owners_.empty()) return {};
  if (!queue_.stream()) return Error{EIO};
  const StreamId holder = queue_.stream()->id;
  lock.unlock();
  StepWriter steps;
  steps.add(guess_about(*inode, Aspect::attributes));
  if (const Result<Verdict> verdict = share_.submit(std::move(steps), {holder}).get(); !verdict) {
    if (guard() == holder) lose_locks();
    return Error{EIO};
  }
  lock.lock();
  locked_at_ = std::max(locked_at_, inode->content_version);
  fresh_at_ = Clock::now();
  return {};
}

bool OpenInode::is_leased() {
  Inode file;
  if (!share_.cache().find_inode(ino_, file)) return false;
  const Guess guess = guess_about(file, Aspect::attributes);
  return share_.client().is_leased({&guess, 1});
}

// Only the servers can tell whether a lock that guards the taker has been lost.
bool OpenInode::keep_lock_for(const Mutation& request, bool is_guarded) {
  MutexLock lock(mutex_);
  const Time now = boot_time();
  const bool is_wanted =
      !is_guarded && kept_.suits(request) &&
      (kept_.is_held() || (lock_owners_.empty() && kept_.is_worth_taking(request, now)));
  const bool is_covered = kept_.covers(request, now);
  lock.unlock();
  if (is_wanted && is_leased() && (is_covered || (renew_kept_lock(request) && is_leased())))
    return true;
  give_back_kept_lock();
  return false;
}

bool OpenInode::renew_kept_lock(const Mutation& request) {
  MutexLock lock(mutex_);
  const Mutation renewal = kept_.renewal(request);
  lock.unlock();
  StepWriter steps;
  steps.add(renewal);
  const Time asked_at = boot_time();
  const Result<Verdict> verdict = exchange(std::move(steps), {}, [&]() AHEAD_REQUIRES(mutex_) {
    kept_.note_renewed(renewal, asked_at);
  });
  lock.lock();
  if (!verdict || !passed(*verdict) || !kept_.covers(request, boot_time()))
    return kept_.note_refused(boot_time()), false;
  give_back_unless_renewed(kept_.term_end());
  return true;
}

void OpenInode::give_back_unless_renewed(Time term_end) {
  constexpr Time kGrace = 30 * kMillisecond;  // in which a program that is busy asks again
  const std::chrono::nanoseconds delay(term_end + kGrace - boot_time());
  share_.client().after(delay, [weak = weak_from_this(), term_end] {
    const auto self = weak.lock();
    if (!self) return;
    self->budget_.count_batches(+1);  // so that the daemon waits for it as it stops
    start_when_possible(self->share_.client(), [self, term_end] {
      const std::lock_guard locking(self->locking_);
      if (MutexLock lock(self->mutex_); self->kept_.term_end() == term_end) {
        lock.unlock();
        self->give_back_kept_lock();
      }
      self->budget_.count_batches(-1);
    });
  });
}

void OpenInode::give_back_kept_lock() {
  MutexLock lock(mutex_);
  if (!kept_.is_held()) return;
  StepWriter steps = kept_.giving_back(ino_);
  lock.unlock();
  const Result<Verdict> verdict =
      exchange(std::move(steps), {}, [this]() AHEAD_REQUIRES(mutex_) { kept_.end(); });
  if (verdict && !passed(*verdict)) lose_locks();
}

Result<std::optional<HeldLock>> OpenInode::test_lock(const Mutation& request) {
  std::unique_lock locking(locking_);
  const bool is_kept = [this] {
    const MutexLock lock(mutex_);
    return kept_.is_held();
  }();
  if (is_kept && keep_lock_for(request, false)) {
    const MutexLock lock(mutex_);
    const auto held = kept_.conflict_with(request);
    return held ? std::optional(HeldLock::of(*held, held->stream)) : std::nullopt;
  }
  std::unique_lock turn(turn_);
  MutexLock lock(mutex_);
  AHEAD_TRY(need_stream(lock));
  const StreamId stream = queue_.stream()->id;
  // The answer may have to wait for a keeper that is cut off, and writes to the file must not.
  lock.unlock();
  turn.unlock();
  locking.unlock();
  return share_.client().test_lock(stream, request);
}

void OpenInode::warn_of_release(HandleId closed, Time within) {
  StepWriter steps;
  steps.add(Mutation{.verb = Verb::lock,
                     .flags = Mutation::kFlock | Mutation::kOnlyTests | Mutation::kClosing,
                     .ino = ino_,
                     .mode = F_RDLCK,
                     .length = uint64_t(within)});
  std::ignore = exchange(std::move(steps));  // if the stream has ended, so have the locks
  const MutexLock lock(mutex_);
  expected_releases_[closed] = Clock::now() + std::chrono::nanoseconds(within);
}

Clock::time_point OpenInode::expects_release_until(LockOwner asker) {
  const MutexLock lock(mutex_);
  Clock::time_point latest;
  for (const auto& [closed, until] : expected_releases_) {
    if (closed != HandleId{asker.id}) latest = std::max(latest, until);
  }
  return latest;
}

void OpenInode::note_process(uint64_t owner, pid_t process) {
  const MutexLock lock(mutex_);
  if (lock_owners_.contains({owner, false})) lock_processes_[owner] = process;
}

pid_t OpenInode::process_of(uint64_t owner) {
  const MutexLock lock(mutex_);
  const auto found = lock_processes_.find(owner);
  return found == lock_processes_.end() ? 0 : found->second;
}

void OpenInode::wait_for_unlock(std::chrono::nanoseconds at_most) {
  MutexLock lock(mutex_);
  changed_.wait_for(lock, at_most);
}

std::vector<LockOwner> OpenInode::lock_owners(HandleId taken_through) {
  const MutexLock lock(mutex_);
  std::vector<LockOwner> owners;
  for (const auto& [owner, handle] : lock_owners_) {
    if (handle == taken_through) owners.push_back(owner);
  }
  return owners;
}

std::map<LockOwner, HandleId> OpenInode::lock_owners() {
  const MutexLock lock(mutex_);
  return lock_owners_;
}

bool OpenInode::holds_locks(LockOwner owner) {
  const MutexLock lock(mutex_);
  return lock_owners_.contains(owner);
}

std::optional<StreamId> OpenInode::guard() {
  const MutexLock lock(mutex_);
  return queue_.stream() && !lock_owners_.empty() ? std::optional(queue_.stream()->id)
                                                  : std::nullopt;
}

void OpenInode::lose_locks() {
  const std::lock_guard turn(turn_);
  MutexLock lock(mutex_);
  drain(lock);
  queue_.lose_stream();
}

bool OpenInode::has_locks() {
  const MutexLock lock(mutex_);
  return !lock_owners_.empty();
}

}  // namespace ahead::client::mount
