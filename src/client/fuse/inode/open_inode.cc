#include "client/fuse/inode/open_inode.h"

#include <algorithm>
#include <thread>

#include "base/log.h"

namespace ahead::client::mount {
namespace {

constexpr std::chrono::milliseconds kPatienceForTheRest(200);

uint64_t end_of(const Write& write) { return write.offset + write.data.size(); }

bool overwrites(const Write& write) { return !write.append && !write.data.empty(); }
bool is_droppable(const Write& write) { return write.is_abandoned && overwrites(write); }

}  // namespace

OpenInode::OpenInode(Share& share, WriteBudget& budget, WriteSpool& spool,
                     std::shared_ptr<KernelFile> file)
    : kernel(std::move(file)), share_(share), budget_(budget), spool_(spool), ino_(kernel->ino) {
  share_.client().hold(ino_);
}

OpenInode::~OpenInode() {
  share_.client().release(ino_);
  budget_.refund(ino_, unsent_.bytes);
  note_loss(unsent_);
  // Programs hold locks only if the daemon is stopping. Their notes stay, so that the next one
  // fences.
  if (!stream_) return;
  if (!lock_owners_.empty()) {
    share_.client().close_stream(stream_->id);
  } else if (kept_.is_held()) {
    share_.give_back_after(*stream_, kept_.giving_back(ino_));
  } else {
    share_.give_back(*stream_);
  }
}

void OpenInode::for_each_unsaved(const std::function<void(const Write&)>& visit) const {
  for (const Parcel& parcel : sent_) std::ranges::for_each(parcel.writes, visit);
  std::ranges::for_each(unsent_.writes, visit);
}

size_t OpenInode::unsaved_bytes() const {
  size_t bytes = unsent_.bytes;
  for (const Parcel& parcel : sent_) bytes += parcel.bytes;
  return bytes;
}

// Only the server knows where an append lands.
void OpenInode::drain_appends(Lock& lock) {
  bool appending = false;
  for_each_unsaved([&](const Write& write) { appending |= write.append; });
  if (appending) drain(lock);
}

// Here and in read(), the unsaved writes are taken before the cached inode. One that is saved in
// between then counts twice, which is harmless, rather than not at all.
Result<Inode> OpenInode::attributes() {
  Lock lock(mutex_);
  drain_appends(lock);
  uint64_t end = 0;
  std::optional<Time> time;
  for_each_unsaved([&](const Write& write) {
    if (!write.append) {
      end = std::max(end, end_of(write));
      time = write.time;
    }
  });
  lock.unlock();
  Result<Inode> inode = share_.inode(ino_);
  AHEAD_TRY(inode);
  if (time && (inode->mode & (S_ISUID | S_ISGID))) {  // a write may cost it these bits
    drain();
    return share_.inode(ino_);
  }
  inode->size = std::max(inode->size, end);
  if (time) inode->mtime = inode->ctime = *time;
  return inode;
}

std::optional<Inode> OpenInode::rough_attributes() { return rough_attributes(Lock(mutex_)); }

// No write may be taken between the look at the file and the note.
void OpenInode::note_size_given(uint64_t size) {
  const Lock lock(mutex_);
  kernel->possible_sizes.note_given(size, rough_attributes(lock).value_or(Inode{}).size);
}

void OpenInode::note_size_taken(uint64_t size) {
  const Lock lock(mutex_);
  kernel->possible_sizes.note_taken(size, rough_attributes(lock).value_or(Inode{}).size);
}

uint64_t OpenInode::writes_taken() {
  const Lock lock(mutex_);
  return writes_;
}

std::optional<Inode> OpenInode::rough_attributes(const Lock&) const {
  uint64_t end = 0, appended = 0;
  for_each_unsaved([&](const Write& write) {
    if (write.append) appended += write.data.size();
    if (!write.append) end = std::max(end, end_of(write));
  });
  Inode inode;
  if (!share_.cache().find_inode(ino_, inode)) return std::nullopt;
  inode.size = std::max(inode.size, end) + appended;
  return inode;
}

Result<size_t> OpenInode::read(uint64_t offset, std::span<char> buffer) {
  Lock lock(mutex_);
  drain_appends(lock);
  if (fenced_) return Error{EIO};
  const uint64_t limit = offset + buffer.size();
  uint64_t end = offset;
  std::vector<Write> pieces;
  for_each_unsaved([&](const Write& write) {
    if (write.append) return;
    const uint64_t from = std::max(offset, write.offset), to = std::min(limit, end_of(write));
    end = std::max(end, to);
    if (from < to)
      pieces.push_back({.offset = from, .data = write.data.substr(from - write.offset, to - from)});
  });
  lock.unlock();

  for (std::optional<Inode> successor;;) {
    const Result<Inode> inode = successor ? *successor : share_.inode(ino_);
    AHEAD_TRY(inode);
    const Result<size_t> saved = share_.client().read(*inode, offset, buffer);
    if (!saved && saved.error().code == ESTALE) {
      successor = share_.client().successor_of(*inode, offset);
      continue;
    }
    AHEAD_TRY(saved);
    if (may_be_next_holders(inode->content_version, Lock(mutex_))) AHEAD_TRY(confirm_locks());
    const size_t length = std::max(*saved, end - offset);
    std::fill(buffer.begin() + *saved, buffer.begin() + length, 0);
    for (const Write& piece : pieces) piece.data.copy(&buffer[piece.offset - offset], limit);
    return length;
  }
}

void OpenInode::note_open() {
  const Lock lock(mutex_);
  if (lock_owners_.empty()) fresh_at_ = Clock::now();
}

Status OpenInode::keep_fresh() {
  const Result<Inode> inode = share_.inode(ino_);
  AHEAD_TRY(inode);
  Lock lock(mutex_);
  if (fenced_) return Error{EIO};
  if (Clock::now() - fresh_at_ < std::chrono::seconds(kOpenFileRefreshSeconds) &&
      !may_be_next_holders(inode->content_version, lock))
    return {};
  if (!lock_owners_.empty()) return lock.unlock(), confirm_locks();
  fresh_at_ = Clock::now();
  lock.unlock();
  StepWriter steps;
  steps.add(guess_about(*inode, Aspect::attributes));
  share_.submit(std::move(steps));  // if it fails, its verdict corrects the cache
  return {};
}

Status OpenInode::write(PendingCall& request, Write write, const std::optional<WriteCall>& call,
                        const Guards& guards) {
  if (end_of(write) > kMaxFileSize) return Error{EFBIG};
  Lock lock(mutex_);
  // A write that is made under no lock must not be lost with a kept one in a long outage.
  if (kept_.is_held() && lock_owners_.empty()) {
    lock.unlock();
    if (const Lock locking(locking_, std::try_to_lock); locking) give_back_kept_lock();
    lock.lock();
  }
  if (write.receipt && !unsent_.spooled) refresh_signed_handles(lock);
  std::optional<std::shared_ptr<void>> admitted;
  if (continues_call(write, call)) {
    AHEAD_TRY(request.set_interruptible(Interruptible::if_killed));  // or the record would be torn
    // The budget may be full of writes that wait for another client's call, and that client's of
    // writes that wait for this one. So the rest of a call waits only for its own file.
    changed_.wait(lock, [this] {
      return sent_.empty() || budget_.has_room() || unsaved_bytes() < kMaxUnsavedBytesOverBudget;
    });
    lock.unlock();
  } else {
    // A job's write may itself be waiting for these.
    if (write.thread == 0 || call_.left > 0) admitted.emplace();
    lock.unlock();
    kernel->drain_all_but(this);
    budget_.wait_for_room(ino_);
    while (!admitted && !(admitted = share_.client().held_locks().admit_write(ino_, guards))) {
      if (request.has_mount_ended()) return Error{EIO};
      std::this_thread::sleep_for(std::chrono::milliseconds(5));
    }
  }
  const Lock turn(turn_);
  const bool waits = drain_if_short_of_room(write) || write.is_cached_append();
  lock.lock();
  if (write.is_cached_append()) drain(lock);
  // The spool keeps no times, and could not tell how far a mixture of the two had got.
  if (!sent_.empty() && sent_.back().times) drain(lock);
  // The pages of a mapping may come in the middle of a call.
  if (write.thread == 0 ? call_.left == 0 : !continues_call(write, call))
    drain_if_guarded_otherwise(lock, guards);
  AHEAD_TRY(need_stream(lock));
  // From here on it is made. A caller that dies leaves it behind like any other unsaved write.
  AHEAD_TRY(request.set_interruptible(waits ? Interruptible::no : Interruptible::if_killed));
  place_in_its_call(write, call);
  if (write.thread == 0) kernel->stale_pages.mend(write.offset, write.data);

  writes_++;
  write.number = ++kernel->seen_pages.last_write;
  // A page may have been filled with these writes, so it can be compared only once they are saved.
  if (write.thread == 0 && kernel->seen_pages.is_locked_in_part) send_unsent();
  // The kernel takes that size by itself, and sees to the pages that the write goes through.
  if (write.paged) kernel->size.note_known(end_of(write));
  kernel->possible_sizes.note_write(end_of(write));
  kernel->size_floor.note_possible(end_of(write));
  if (call_.left > 0) await_the_rest();
  write.time = share_.client().now();
  if (waits) write.receipt = nullptr;
  // The release of a lock waits only for the writes that were taken before it began.
  Guards held = share_.client().held_locks().still_held(guards);
  spool(write, held);
  const bool is_a_part = write.thread != 0 && write.flags != 0;
  // Other clients may be waiting for this.
  const bool finishes_call = write.flags == Mutation::kContinues && write.append;
  if (write.barrier) unsent_.barriers.insert(std::exchange(write.barrier, nullptr));
  const HandleId handle = *unsent_.handles.insert(write.handle).first;
  unsent_.writers.insert(write.thread);
  unsent_.lineages.insert(std::exchange(write.lineage, {}));
  Write* last = unsent_.writes.empty() ? nullptr : &unsent_.writes.back();
  const bool continues = last && last->append == write.append && end_of(*last) == write.offset &&
                         last->may_be_append == write.may_be_append &&
                         (last->thread == 0) == (write.thread == 0) &&
                         (write.append || last->handle == write.handle);
  const size_t bytes = write.data.size() + (continues ? 0 : sizeof write);
  if (continues) {
    last->data += write.data;
    last->time = write.time;
    last->number = write.number;
    last->is_spooled |= write.is_spooled;
    last->flags = (last->flags & Mutation::kContinues) | (write.flags & Mutation::kUnfinished);
  } else {
    unsent_.writes.push_back(std::move(write));
  }
  unsent_.bytes += bytes;
  if (!std::ranges::all_of(held, [&](StreamId guard) { return unsent_.guards.contains(guard); })) {
    unsent_.jobs_held_up.push_back(share_.client().held_locks().hold_up_jobs(held));
    unsent_.guards.insert(held.begin(), held.end());
  }
  const bool is_news = !unsent_.note;
  if (is_news) unsent_.note = share_.client().note_unsaved_writes(ino_);
  budget_.spend(ino_, bytes);
  // As in Nagle's algorithm, writes gather only while an earlier batch is on its way.
  const bool is_full =
      unsent_.bytes >= kBatchTargetBytes || unsent_.writes.size() >= kBatchTargetScatteredWrites;
  if (waits) {
    unsent_.is_awaited = true;
    const uint64_t losses = losses_;
    send_unsent();
    lock.unlock();
    await_own_write(request, handle);
    lock.lock();
    if (losses_ != losses) return Error{loss_error_};
    if (const int refusal = std::exchange(refusal_, 0)) {
      if (is_a_part) {
        // The empty write that ends the call may be refused too, which loses nothing.
        unsent_.is_awaited = stream_ && unsent_.writes.empty();
        cut_call_short();
      }
      drain(lock);
      refusal_ = 0;
      return Error{refusal};
    }
  } else if (is_full || finishes_call || (sent_.empty() && call_.left == 0)) {
    send_unsent();
  }
  lock.unlock();
  if (is_news) share_.client().let_jobs_know();
  return {};
}

bool OpenInode::continues_call(const Write& write, const std::optional<WriteCall>& call) const {
  if (call_.is_unseen && !write.append) return false;
  // If we have merely failed to look, the call is taken to be the same.
  return call_.left >= write.data.size() && call_.thread == write.thread &&
         (!call || call == call_.seen) && (write.append || call_.offset == write.offset);
}

// One write() must stay in one piece, but a request does not say whether more of it will follow:
// the kernel ends one wherever the caller's next page is not in memory. The caller's system call
// does say.
void OpenInode::place_in_its_call(Write& write, const std::optional<WriteCall>& call) {
  // The pages of a mapping may come in the middle of a call, which keeps the file.
  if (write.thread == 0) {
    write.flags = call_.left > 0 ? Mutation::kContinues | Mutation::kUnfinished : 0u;
    return;
  }
  const bool continues = continues_call(write, call);
  const bool is_known = continues || (call && call->bytes >= write.data.size());
  if (!continues)
    call_ = {.thread = write.thread, .seen = call, .left = is_known ? call->bytes : 0};
  if (!is_known && write.append) {
    call_.is_unseen = true;
    call_.left = UINT64_MAX;
  }
  call_.offset = end_of(write);
  if (is_known) call_.left -= write.data.size();
  write.flags =
      (continues ? Mutation::kContinues : 0u) | (call_.left > 0 ? Mutation::kUnfinished : 0u);
}

void OpenInode::end_call(std::optional<pid_t> thread) {
  const auto is_open = [&] { return call_.left > 0 && (!thread || thread == call_.thread); };
  if (const Lock lock(mutex_); !is_open()) return;
  const Lock turn(turn_);
  const Lock lock(mutex_);
  if (is_open()) cut_call_short();
}

void OpenInode::end_unseen_calls(const std::function<void()>& end_it) {
  Lock lock(mutex_);
  if (is_ending_unseen_calls_) return;
  while ((is_ending_unseen_calls_ = call_.is_unseen)) {
    lock.unlock();
    end_it();
    lock.lock();
  }
}

// The server keeps the file for us until the call's last part, which will now never come.
void OpenInode::cut_call_short() {
  call_ = {};
  if (!stream_) return;
  if (unsent_.writes.empty()) {
    unsent_.writes.push_back({.time = share_.client().now()});
  } else {
    unsent_.writes.back().flags &= ~Mutation::kUnfinished;
    if (!sent_.empty() && !(unsent_.writes.front().flags & Mutation::kContinues)) return;
  }
  send_unsent();
}

void OpenInode::await_the_rest() {
  share_.client().after(kPatienceForTheRest, [weak = weak_from_this(), writes = writes_] {
    const auto self = weak.lock();
    if (!self) return;
    const Lock lock(self->mutex_);
    if (self->writes_ == writes) self->send_unsent();
  });
}

bool OpenInode::has_unsaved() {
  const Lock lock(mutex_);
  return !sent_.empty() || !unsent_.writes.empty();
}

uint64_t OpenInode::send_now() {
  const Lock lock(mutex_);
  send_unsent();
  return parcels_sent_;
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
  const Lock turn(turn_);
  Lock lock(mutex_);
  if (!stream_ || !guards_.empty() || call_.left > 0) return false;
  send_unsent();
  if (sent_.empty()) return false;
  unsent_ = {
      .times = change, .handles = {handle}, .note = share_.client().note_unsaved_writes(ino_)};
  unsent_.times->time = share_.client().now();
  if (barrier) unsent_.barriers.insert(std::move(barrier));
  send_unsent();
  lock.unlock();
  share_.client().let_jobs_know();
  return true;
}

Status OpenInode::need_stream(Lock& lock) {
  // Batches of a stream that has been lost must be answered before another's can follow them.
  changed_.wait(lock, [this] { return stream_ || sent_.empty(); });
  if (fenced_) return Error{EIO};
  if (stream_) return {};
  lock.unlock();
  const Result<Stream> stream = share_.take_stream();
  lock.lock();
  AHEAD_TRY(stream);
  stream_ = *stream;
  return {};
}

void OpenInode::send_unsent() {
  if (unsent_.writes.empty() && !unsent_.times) return;
  if (sent_.empty()) life_ = share_.first_life();
  sent_.push_back(std::exchange(unsent_, {}));
  parcels_sent_++;
  if (!is_looking_) send(sent_.back(), sent_.size() > 1);
}

void OpenInode::send(Parcel& parcel, bool pipelined) {
  // A version that is too old only makes the batch expire, or its guess fail, when it need not.
  if (!pipelined) {
    if (!share_.cache().find_inode(ino_, before_sent_)) before_sent_ = {};
    next_version_ = before_sent_.content_version;
  }
  StepWriter steps;
  if (const std::optional<Guess> guess = guess_for(parcel, before_sent_)) steps.add(*guess);
  for (const Write& write : parcel.writes) {
    steps.add(Mutation{.verb = Verb::write,
                       .flags = write.flags | (write.append ? Mutation::kAppend : 0u) |
                                (write.may_be_append ? Mutation::kAtEnd : 0u),
                       .time = write.time,
                       .ino = ino_,
                       .offset = write.append ? 0 : write.offset,
                       .data = write.data});
  }
  if (parcel.times) steps.add(*parcel.times);
  Batch batch =
      stream_->next(std::move(steps), {parcel.guards.begin(), parcel.guards.end()}, pipelined);
  batch.has_returned = std::ranges::any_of(parcel.writes, &Write::is_spooled);
  parcel.expired_by = {};
  // One that the next daemon may send again must not then arrive a second time.
  const bool may_overwrite = parcel.times || std::ranges::any_of(parcel.writes, overwrites);
  if (const Deadline deadline = share_.deadline(ino_, life_); deadline.expires) {
    batch.expires = {deadline.expires->date, ino_, next_version_};
    if (may_overwrite) parcel.expired_by = deadline.passed_by;
  }
  if (parcel.spooled) parcel.spooled->note_sending(share_.client().now() + life_.count());
  next_version_ += parcel.writes.size();
  budget_.count_batches(+1);
  share_.client().submit(std::move(batch),
                         [self = shared_from_this(), attempt = attempt_](Result<Verdict> verdict) {
                           self->on_verdict(verdict, attempt);
                         });
}

// The first has been refused, so the others will be skipped.
void OpenInode::send_again() {
  const auto drop_abandoned = [&](Parcel& parcel) {
    if (parcel.are_times_abandoned) parcel.times.reset();
    for (Write& write : parcel.writes) {
      if (!is_droppable(write)) continue;
      if (robbed_.insert(write.handle).second) {
        log_warning("writes to inode ", static_cast<uint64_t>(ino_),
                    " were not saved: their writer has gone, and somebody has changed the file");
      }
      for (const auto& barrier : parcel.barriers) barrier->error = EIO;
    }
    if (std::erase_if(parcel.writes, is_droppable) > 0 && parcel.spooled)
      parcel.spooled->withhold(false);
  };
  set_aside(unsaved_parcels(), "their writer has gone, and the file has changed", is_droppable);
  attempt_++;
  for (Parcel& parcel : sent_) {
    drop_abandoned(parcel);
    send(parcel, &parcel != &sent_.front());
  }
}

void OpenInode::on_verdict(const Result<Verdict>& verdict, uint64_t attempt) {
  const Lock lock(mutex_);
  const bool would_overwrite = verdict && !passed(*verdict) && first_error(*verdict) == EEXIST;
  if (attempt == attempt_ && stream_ && has_expired(verdict)) {
    life_ *= 2;
    send_again();
  }
  if (attempt == attempt_ && stream_ && verdict && !passed(*verdict) && begin_look(*verdict))
    attempt_++;
  if (attempt != attempt_) return budget_.count_batches(-1);
  Parcel parcel = std::move(sent_.front());
  sent_.pop_front();
  budget_.refund(ino_, parcel.bytes);
  const int refusal = verdict && !passed(*verdict) ? first_error(*verdict) : 0;
  if (parcel.is_awaited && verdict && has_refuted_guess(*verdict)) {
    refusal_ = ESTALE;  // the end is not where the kernel has put the append
  } else if (parcel.is_awaited && (refusal == EDQUOT || refusal == ENOSPC)) {
    refusal_ = refusal;  // its writer is told, so nothing has been lost
  } else if (!verdict || !passed(*verdict)) {
    losses_++;
    if (!verdict) {
      loss_error_ = EIO;
      fenced_losses_ += verdict.error().code == ENOLCK && lock_owners_.empty();
      lose_stream(&parcel);
    } else if (!verdict->conflicts.empty()) {  // one that was skipped keeps the first error
      loss_error_ = would_overwrite ? ESTALE : first_error(*verdict) ?: EIO;
    }
    // Only `close` may tell of that, and a shell takes no notice.
    if (loss_error_ == ENOSPC || loss_error_ == EDQUOT)
      set_aside({&parcel}, "the share had no room for them");
    set_aside({&parcel}, "their writer has gone, and the servers have refused them",
              [](const Write& write) { return write.is_abandoned; });
    note_loss(parcel);
    log_warning("writes to inode ", static_cast<uint64_t>(ino_), " were not saved: ",
                would_overwrite ? "they may be appends, and somebody else has added to the file"
                : verdict       ? strerror(loss_error_)
                                : verdict.error().message);
    // Writes that have returned may use room that a mapping's pages may not. Those behind them have
    // only been skipped.
    if ((loss_error_ == ENOSPC || loss_error_ == EDQUOT) && stream_ && !sent_.empty() &&
        std::ranges::none_of(parcel.writes, &Write::thread) &&
        std::ranges::any_of(sent_.front().writes, &Write::is_spooled))
      send_again();
  }
  if (verdict && passed(*verdict)) note_saved(parcel, *verdict);
  if (sent_.empty() && call_.left == 0) send_unsent();
  budget_.count_batches(-1);
  changed_.notify_all();
}

void OpenInode::drain() {
  Lock lock(mutex_);
  drain(lock);
}

void OpenInode::drain(Lock& lock) {
  send_unsent();
  changed_.wait(lock, [this, all = parcels_sent_] { return parcels_sent_ - sent_.size() >= all; });
}

bool OpenInode::drain(uint64_t batches, std::chrono::nanoseconds at_most) {
  Lock lock(mutex_);
  return changed_.wait_for(lock, at_most, [&] { return parcels_sent_ - sent_.size() >= batches; });
}

// Sends a batch that may fail, with no write behind it, and none before it unless `follows_writes`.
Result<Verdict> OpenInode::exchange(StepWriter steps, Guards guards,
                                    const std::function<void()>& if_passed, Expires expires,
                                    bool follows_writes) {
  const Lock turn(turn_);
  Lock lock(mutex_);
  follows_writes && !is_looking_ ? send_unsent() : drain(lock);
  AHEAD_TRY(need_stream(lock));
  Batch batch = stream_->next(std::move(steps), std::move(guards), !sent_.empty());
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
  lose_stream();
  return Error{EIO};
}

}  // namespace ahead::client::mount
