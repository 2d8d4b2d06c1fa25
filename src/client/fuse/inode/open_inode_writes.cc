// What a write waits for, before and after it joins the queue, and what the queue needs done.
#include <algorithm>
#include <thread>

#include "client/fuse/inode/open_inode.h"
#include "fs/holes.h"

namespace ahead::client::mount {

Status OpenInode::write(PendingCall& request, Write write, const std::optional<WriteCall>& call,
                        const Guards& guards) {
  if (write.end() > kMaxFileSize) return Error{EFBIG};
  const Result<std::shared_ptr<void>> admitted = await_room(request, write, call, guards);
  AHEAD_TRY(admitted);
  const std::lock_guard turn(turn_);
  const bool waits = drain_if_short_of_room(write) || write.is_cached_append();
  MutexLock lock(mutex_);
  if (write.is_cached_append()) drain(lock);
  // The spool keeps no times, and could not tell how far a mixture of the two had got.
  if (queue_.ends_with_times()) drain(lock);
  // A write whose lock has been lost takes the stream's later ones with it, and its batch's others.
  // The pages of a mapping may come in the middle of a call.
  const UnfinishedCall& unfinished = queue_.unfinished_call();
  if (guards != guards_ &&
      (write.thread == 0 ? !unfinished : !unfinished.is_continued_by(write, call))) {
    drain(lock);
    guards_ = guards;
  }
  AHEAD_TRY(need_stream(lock));
  // From here on it is made. A caller that dies leaves it behind like any other unsaved write.
  AHEAD_TRY(request.set_interruptible(waits ? Interruptible::no : Interruptible::if_killed));

  const HandleId handle = write.handle;
  // The release of a lock waits only for the writes that were taken before it began.
  const Guards held = share_.client().held_locks().still_held(guards);
  const WritebackQueue::Added added = queue_.add(std::move(write), call, held, waits);
  if (unfinished) await_the_rest();
  if (waits) AHEAD_TRY(await_refusal(lock, request, handle, added.is_a_part));
  lock.unlock();
  if (added.is_news) share_.client().let_jobs_know();
  return {};
}

Result<std::shared_ptr<void>> OpenInode::await_room(PendingCall& request, const Write& write,
                                                    const std::optional<WriteCall>& call,
                                                    const Guards& guards) {
  MutexLock lock(mutex_);
  // A write that is made under no lock must not be lost with a kept one in a long outage.
  if (kept_.is_held() && lock_owners_.empty()) {
    lock.unlock();
    if (const std::unique_lock locking(locking_, std::try_to_lock); locking) give_back_kept_lock();
    lock.lock();
  }
  if (write.receipt && queue_.needs_signed_handles()) {
    lock.unlock();  // the client's thread, which has them, may be waiting for it
    std::string handles = encode(share_.client().handles_for(ino_));
    lock.lock();
    queue_.set_signed_handles(std::move(handles));
  }
  if (queue_.unfinished_call().is_continued_by(write, call)) {
    AHEAD_TRY(request.set_interruptible(Interruptible::if_killed));  // or the record would be torn
    // The budget may be full of writes that wait for another client's call, and that client's of
    // writes that wait for this one. So the rest of a call waits only for its own file.
    changed_.wait(lock, [this]() AHEAD_REQUIRES(mutex_) {
      return !queue_.awaits_verdict() || budget_.has_room() ||
             queue_.unsaved_bytes() < kMaxUnsavedBytesOverBudget;
    });
    return std::shared_ptr<void>();
  }
  // A job's write may itself be waiting for these.
  std::optional<std::shared_ptr<void>> admitted;
  if (write.thread == 0 || queue_.unfinished_call()) admitted.emplace();
  lock.unlock();
  kernel->drain_all_but(this);
  budget_.wait_for_room(ino_);
  while (!admitted && !(admitted = share_.client().held_locks().admit_write(ino_, guards))) {
    if (request.has_mount_ended()) return Error{EIO};
    std::this_thread::sleep_for(std::chrono::milliseconds(5));
  }
  return *admitted;
}

// Its caller's close does not know of it yet. So a killed caller goes only as it would from there.
Status OpenInode::await_refusal(MutexLock& lock, PendingCall& request, HandleId through,
                                bool is_a_part) {
  const uint64_t losses = queue_.losses().so_far();
  {
    const MutexUnlock unlocked(mutex_);
    request.note_unsaved(through);
    std::ignore = request.set_interruptible(Interruptible::if_killed);
    drain();
    request.note_unsaved(std::nullopt);
  }
  if (queue_.losses().so_far() != losses) return Error{queue_.losses().error()};
  const int refusal = queue_.take_refusal();
  if (refusal == 0) return {};
  if (is_a_part) queue_.cut_call_short(true);
  drain(lock);
  queue_.take_refusal();
  return Error{refusal};
}

// In a quota, or on the servers' disks.
bool OpenInode::may_lack_room(const Write& write) {
  // Nobody hears the answer to a mapping's page, so its refusal must count as a loss.
  if (write.thread == 0) return false;
  if (share_.client().is_full(ino_)) return true;
  // A colleague can take any amount of room at once. So what is known of it serves only a writer
  // that goes on without a pause, and would hear of a refusal from its next write.
  if (const Share::QuotaNews news = share_.quota_news(ino_); news.has_quota) {
    const std::chrono::nanoseconds pause(2 * share_.client().round_trip() + 10 * kMillisecond);
    const MutexLock lock(mutex_);
    if (queue_.writes_taken() == 0 || Clock::now() > news.heard_at + pause) return true;
  }
  const std::optional<uint64_t> room = share_.client().room_in(ino_);
  if (!room) return false;
  const Result<Inode> saved = share_.inode(ino_);
  if (!saved) return false;
  const uint64_t end = (write.append ? saved->size : write.offset) + write.data.size();
  if (end <= saved->size && saved->hole_blocks == 0) return false;
  uint64_t needed = std::max(end, saved->size) - saved->size;
  // The whole of a removed file is held against what is left.
  if (saved->links == 0) needed += allocated_bytes(*saved);
  if (saved->hole_blocks > 0) {  // a write may fill a block at either end
    needed += write.data.size() + 2 * kBlockBytes;
    const MutexLock lock(mutex_);
    queue_.for_each_unsaved([&](const Write&) { needed += 2 * kBlockBytes; });
  }
  // The last is what a colleague's mount may have on its way.
  return needed + budget_.spent() + kMaxUnsavedMountBytes > *room;
}

// A shell's `echo >file` takes no notice of an error from close, so EDQUOT or ENOSPC should come
// from the write itself. Returns whether this one must wait for its verdict. It then has a batch to
// itself, since the writes before it have been reported as made.
bool OpenInode::drain_if_short_of_room(const Write& write) {
  if (!may_lack_room(write)) return false;
  drain();
  return may_lack_room(write);
}

void OpenInode::end_call(std::optional<pid_t> thread) {
  const auto is_open = [&]() AHEAD_REQUIRES(mutex_) {
    return queue_.unfinished_call() && (!thread || thread == queue_.unfinished_call().thread());
  };
  if (const MutexLock lock(mutex_); !is_open()) return;
  const std::lock_guard turn(turn_);
  const MutexLock lock(mutex_);
  if (is_open()) queue_.cut_call_short();
}

void OpenInode::end_unseen_calls(const std::function<void()>& end_it) {
  MutexLock lock(mutex_);
  if (is_ending_unseen_calls_) return;
  while ((is_ending_unseen_calls_ = queue_.unfinished_call().is_unseen())) {
    lock.unlock();
    end_it();
    lock.lock();
  }
}

void OpenInode::await_the_rest() {
  constexpr std::chrono::milliseconds kPatience(200);
  share_.client().after(kPatience, [weak = weak_from_this(), writes = queue_.writes_taken()] {
    const auto self = weak.lock();
    if (!self) return;
    const MutexLock lock(self->mutex_);
    if (self->queue_.writes_taken() == writes) self->queue_.send_unsent();
  });
}

Status OpenInode::change(PendingCall& request, std::vector<Mutation> mutations,
                         const Guards& guards) {
  StepWriter steps;
  for (Mutation& mutation : mutations) {
    mutation.time = share_.client().now();
    steps.add(mutation);
  }
  const Result<Verdict> verdict = request.deliver(ino_, [&](const Expires& expires) {
    Result<Verdict> first = exchange(steps, guards, {}, expires, true);
    if (!first || first->outcome != Verdict::Outcome::skipped) return first;
    return exchange(steps, guards, {}, expires);  // a batch of writes was refused or came late
  });
  AHEAD_TRY(verdict);
  if (passed(*verdict)) return {};
  return Error{first_error(*verdict)};
}

bool OpenInode::add_to_unsaved(const Mutation& change, HandleId handle,
                               std::shared_ptr<SyncBarrier> barrier) {
  const std::lock_guard turn(turn_);
  MutexLock lock(mutex_);
  if (!guards_.empty() || !queue_.add_times(change, handle, std::move(barrier))) return false;
  lock.unlock();
  share_.client().let_jobs_know();
  return true;
}

Status OpenInode::need_stream(MutexLock& lock) {
  changed_.wait(lock, [this]() AHEAD_REQUIRES(mutex_) {
    return queue_.stream() || queue_.may_begin_stream();
  });
  if (fenced_) return Error{EIO};
  if (queue_.stream()) return {};
  Result<Stream> stream = Error{EIO};
  {
    const MutexUnlock unlocked(mutex_);
    stream = share_.take_stream();
  }
  AHEAD_TRY(stream);
  queue_.begin_stream(*stream);
  return {};
}

// Sends a batch that may fail, with no write behind it, and none before it unless `follows_writes`.
// `if_passed` is called under the mutex.
Result<Verdict> OpenInode::exchange(StepWriter steps, Guards guards,
                                    const std::function<void()>& if_passed, Expires expires,
                                    bool follows_writes) {
  const std::lock_guard turn(turn_);
  MutexLock lock(mutex_);
  follows_writes && !queue_.is_looking() ? void(queue_.send_unsent()) : drain(lock);
  AHEAD_TRY(need_stream(lock));
  Batch batch = queue_.next_batch(std::move(steps), std::move(guards));
  batch.expires = expires;
  const auto judged = std::make_shared<std::promise<Result<Verdict>>>();
  std::future<Result<Verdict>> judgement = judged->get_future();
  // Under the lock, or writes that are sent again could overtake it.
  share_.client().submit(std::move(batch),
                         [judged](Result<Verdict> given) { judged->set_value(std::move(given)); });
  lock.unlock();
  Result<Verdict> verdict = judgement.get();
  lock.lock();
  if (verdict) {
    if (if_passed && passed(*verdict)) if_passed();
    return verdict;
  }
  queue_.lose_stream();
  return Error{EIO};
}

void OpenInode::drain() {
  MutexLock lock(mutex_);
  drain(lock);
}

void OpenInode::drain(MutexLock& lock) {
  const uint64_t batches = queue_.send_unsent();
  changed_.wait(lock, [&]() AHEAD_REQUIRES(mutex_) { return queue_.has_judged(batches); });
}

bool OpenInode::drain(uint64_t batches, std::chrono::nanoseconds at_most) {
  MutexLock lock(mutex_);
  return changed_.wait_for(lock, at_most,
                           [&]() AHEAD_REQUIRES(mutex_) { return queue_.has_judged(batches); });
}

uint64_t OpenInode::send_now() {
  const MutexLock lock(mutex_);
  return queue_.send_unsent();
}

bool OpenInode::abandon(HandleId handle, uint64_t batches) {
  const MutexLock lock(mutex_);
  return queue_.abandon(handle, batches);
}

bool OpenInode::has_unsaved() {
  const MutexLock lock(mutex_);
  return !queue_.is_empty();
}

bool OpenInode::has_unsaved_under(StreamId guard) {
  const MutexLock lock(mutex_);
  return queue_.has_unsaved_under(guard);
}

std::set<pid_t> OpenInode::unsaved_writers() {
  const MutexLock lock(mutex_);
  return queue_.unsaved_writers();
}

// For the queue.

Deadline OpenInode::deadline(std::chrono::nanoseconds life) const {
  return share_.deadline(ino_, life);
}

void OpenInode::submit(Batch batch, uint64_t attempt) {
  share_.client().submit(std::move(batch),
                         [self = shared_from_this(), attempt](const Result<Verdict>& verdict) {
                           const MutexLock lock(self->mutex_);
                           self->queue_.on_verdict(verdict, attempt);
                           self->changed_.notify_all();
                         });
}

void OpenInode::note_saved(const Inode& file, const Verdict& verdict) {
  share_.note_quota(ino_, verdict);
  locked_at_ = std::max(locked_at_, file.content_version);
}

void OpenInode::close_stream(StreamId stream) {
  share_.client().close_stream(stream);
  kept_.end();
  fenced_ = !lock_owners_.empty();
}

std::shared_ptr<void> OpenInode::note_unsaved_writes() {
  return share_.client().note_unsaved_writes(ino_);
}

std::shared_ptr<void> OpenInode::hold_up_jobs(Guards& guards) {
  return share_.client().held_locks().hold_up_jobs(guards);
}

std::shared_ptr<void> OpenInode::note_lossy_file() { return share_.client().note_lossy_file(ino_); }

bool OpenInode::start_look(WritebackQueue::Look look) {
  try {
    std::thread([self = shared_from_this(), look] {
      look == WritebackQueue::Look::under_pages ? self->look_under_pages() : self->look_for_holes();
      const MutexLock lock(self->mutex_);
      self->queue_.end_look();
      self->changed_.notify_all();
    }).detach();
    return true;
  } catch (const std::system_error&) {
    return false;
  }
}

// Machines that fill their own parts of one file find it longer than they knew, and must go on.
void OpenInode::look_for_holes() {
  const Result<Inode> saved = share_.inode(ino_, true);
  if (!saved) return;
  MutexLock lock(mutex_);
  for (Write* const write : queue_.possible_appends_within(saved->size)) {
    lock.unlock();
    std::string there(write->data.size(), '\0');
    const bool is_hole = share_.client().read(*saved, write->offset, there) &&
                         there.find_first_not_of('\0') == there.npos;
    lock.lock();
    if (is_hole) queue_.note_hole_under(*write);
  }
}

// The verdict has corrected the cache. If the bytes cannot be read, the batch is refuted again.
void OpenInode::look_under_pages() {
  const Result<Inode> saved = share_.inode(ino_);
  MutexLock lock(mutex_);
  for (Write* const pages : queue_.pages_to_compare()) {
    if (!saved) return;
    lock.unlock();
    const size_t size = pages->data.size();
    std::string there((size + kPage - 1) / kPage * kPage, '\0');
    const Result<size_t> length = share_.client().read(*saved, pages->offset, there);
    const bool clashes =
        length && !kernel->seen_pages.have_seen(pages->offset, size, {there.data(), *length},
                                                saved->content_version);
    lock.lock();
    if (clashes) {
      queue_.refuse_pages(*pages);
    } else if (length) {
      pages->has_seen = saved->content_version;
    }
  }
}

}  // namespace ahead::client::mount
