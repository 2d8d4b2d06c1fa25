#include "client/fuse/writeback/writeback_queue.h"

#include <algorithm>

#include "base/check.h"
#include "base/log.h"

namespace ahead::client::mount {
namespace {

// A colleague who writes elsewhere in the file without a pause refutes every guess.
constexpr int kMostLooksAtPages = 32;

bool overwrites(const Write& write) { return !write.append && !write.data.empty(); }
bool is_droppable(const Write& write) { return write.is_abandoned && overwrites(write); }
bool is_pages(const Write& write) { return write.thread == 0 && !write.data.empty(); }
bool is_for_want_of_room(int error) { return error == ENOSPC || error == EDQUOT; }

// A batch of writes has at most one guess.
bool has_refuted_guess(const Verdict& verdict) {
  return !verdict.conflicts.empty() && verdict.conflicts.front().step == 0 &&
         verdict.conflicts.front().error == 0;
}

}  // namespace

// The stream.

void WritebackQueue::begin_stream(Stream stream) {
  AHEAD_CHECK(may_begin_stream());
  stream_ = stream;
}

Batch WritebackQueue::next_batch(StepWriter steps, Guards guards) {
  AHEAD_CHECK(stream_.has_value());
  return stream_->next(std::move(steps), std::move(guards), !sent_.empty());
}

void WritebackQueue::lose_stream(Parcel* failed) {
  if (!stream_) return;
  std::vector<Parcel*> lost = unsaved_parcels();
  if (failed) lost.insert(lost.begin(), failed);
  set_aside(lost, "the servers did not answer within `patience`, or a lock was lost");
  note_loss(unsent_);
  budget_.refund(ino_, std::exchange(unsent_, {}).bytes);
  call_ = {};
  driver_.close_stream(std::exchange(stream_, std::nullopt)->id);
}

void WritebackQueue::end() {
  note_loss(unsent_);
  budget_.refund(ino_, std::exchange(unsent_, {}).bytes);
}

// Taking writes.

WritebackQueue::Added WritebackQueue::add(Write write, const std::optional<WriteCall>& call,
                                          const Guards& guards, bool is_awaited) {
  AHEAD_CHECK(stream_.has_value());
  write.flags = call_.advance(write, call);
  if (write.thread == 0) pages_.stale_pages.mend(write.offset, write.data);
  writes_taken_++;
  write.number = ++pages_.seen_pages.last_write;
  // A page may have been filled with these writes, so it can be compared only once they are saved.
  if (write.thread == 0 && pages_.seen_pages.is_locked_in_part) send_unsent();
  pages_.note_write(write.end(), write.paged);
  write.time = driver_.now();
  if (is_awaited) write.receipt = nullptr;
  spool(write, guards);

  const Added added{.is_news = !unsent_.note, .is_a_part = write.thread != 0 && write.flags != 0};
  // Other clients may be waiting for this.
  const bool finishes_append = write.flags == Mutation::kContinues && write.append;
  gather(std::move(write), guards);
  if (added.is_news) unsent_.note = driver_.note_unsaved_writes();
  unsent_.is_awaited |= is_awaited;
  const bool is_full =
      unsent_.bytes >= kBatchTargetBytes || unsent_.writes.size() >= kBatchTargetScatteredWrites;
  if (is_awaited || is_full || finishes_append || (sent_.empty() && !call_)) send_unsent();
  return added;
}

void WritebackQueue::gather(Write write, Guards guards) {
  if (write.barrier) unsent_.barriers.insert(std::exchange(write.barrier, nullptr));
  unsent_.handles.insert(write.handle);
  unsent_.writers.insert(write.thread);
  unsent_.lineages.insert(std::exchange(write.lineage, {}));
  Write* last = unsent_.writes.empty() ? nullptr : &unsent_.writes.back();
  const bool continues = last && last->append == write.append && last->end() == write.offset &&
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
  budget_.spend(ino_, bytes);
  if (!std::ranges::all_of(guards, [&](StreamId one) { return unsent_.guards.contains(one); })) {
    unsent_.jobs_held_up.push_back(driver_.hold_up_jobs(guards));
    unsent_.guards.insert(guards.begin(), guards.end());
  }
}

void WritebackQueue::spool(Write& write, const Guards& guards) {
  SpoolReceipt* const receipt = std::exchange(write.receipt, nullptr);
  const bool follows_others =
      std::ranges::any_of(sent_, [](const Parcel& one) { return bool(one.spooled); });
  if (!receipt && !follows_others && !unsent_.spooled) return;
  if (!unsent_.spooled && (unsent_.spooled = spool_.make_file(ino_))) {
    unsent_.spooled->add({.kind = SpoolRecord::Kind::handles}, signed_handles_);
    if (follows_others) {  // the verdict on the batch before gives it its base
      unsent_.spooled->add({.kind = SpoolRecord::Kind::follows, .time = last_spooled_time_});
    } else if (const std::optional<Inode> saved = driver_.cached_inode()) {
      unsent_.spooled->note_base(*saved);
    }
  }
  last_spooled_time_ = write.time;
  const bool is_under_lock = !guards.empty() || driver_.holds_locks();
  const SpoolRecord record{
      .kind = receipt ? SpoolRecord::Kind::write : SpoolRecord::Kind::awaited_write,
      .flags = (write.append ? SpoolRecord::kAppends : 0) |
               (write.may_be_append ? SpoolRecord::kAtEnd : 0) |
               (is_under_lock ? SpoolRecord::kUnderLock : 0),
      .number = ++spooled_writes_,
      .offset = write.offset,
      .time = write.time};
  const bool is_kept =
      unsent_.spooled && unsent_.spooled->add(record, receipt ? std::string_view(write.data) : "");
  if (receipt) *receipt = {unsent_.spooled, record.number, !is_kept};
  write.is_spooled = receipt && is_kept;
}

bool WritebackQueue::add_times(const Mutation& change, HandleId handle,
                               std::shared_ptr<SyncBarrier> barrier) {
  if (!stream_ || call_) return false;
  send_unsent();
  if (sent_.empty()) return false;
  unsent_ = {.times = change, .handles = {handle}, .note = driver_.note_unsaved_writes()};
  unsent_.times->time = driver_.now();
  if (barrier) unsent_.barriers.insert(std::move(barrier));
  send_unsent();
  return true;
}

void WritebackQueue::cut_call_short(bool is_refused) {
  call_ = {};
  if (!stream_) return;
  if (unsent_.writes.empty()) {
    unsent_.is_awaited = is_refused;
    unsent_.writes.push_back({.time = driver_.now()});
  } else {
    unsent_.writes.back().flags &= ~Mutation::kUnfinished;
    if (!sent_.empty() && !(unsent_.writes.front().flags & Mutation::kContinues)) return;
  }
  send_unsent();
}

// Sending.

uint64_t WritebackQueue::send_unsent() {
  if (unsent_.writes.empty() && !unsent_.times) return batches_sent_;
  if (sent_.empty()) life_ = driver_.first_life();
  sent_.push_back(std::exchange(unsent_, {}));
  if (!is_looking_) send(sent_.back(), sent_.size() > 1);
  return ++batches_sent_;
}

void WritebackQueue::send(Parcel& parcel, bool pipelined) {
  AHEAD_CHECK(stream_ && !is_looking_);
  // A version that is too old only makes the batch expire, or its guess fail, when it need not.
  if (!pipelined) {
    before_sent_ = driver_.cached_inode().value_or(Inode{});
    next_version_ = before_sent_.content_version;
  }
  StepWriter steps;
  steps.reserve(parcel.bytes);
  if (const std::optional<Guess> guess = guess_for(parcel)) steps.add(*guess);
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
  if (const Deadline deadline = driver_.deadline(life_); deadline.expires) {
    batch.expires = {deadline.expires->date, ino_, next_version_};
    if (may_overwrite) parcel.expired_by = deadline.passed_by;
  }
  if (parcel.spooled) parcel.spooled->note_sending(driver_.now() + life_.count());
  next_version_ += parcel.writes.size();
  budget_.count_batches(+1);
  driver_.submit(std::move(batch), attempt_);
}

// For writes that must not land on what another machine has saved meanwhile.
std::optional<Guess> WritebackQueue::guess_for(const Parcel& parcel) {
  bool guesses = false, can_hold = true;
  for (const Write& write : parcel.writes) {
    if (write.is_cached_append()) {
      guesses = true;
      can_hold &= before_sent_.size == write.offset;
    } else if (is_pages(write) && pages_.seen_pages.is_locked_in_part) {
      guesses = true;
      can_hold &=
          std::max(write.has_seen, pages_.seen_pages.seen_by(write.offset, write.data.size())) >=
          before_sent_.content_version;
    }
  }
  if (!guesses) return std::nullopt;
  return Guess{
      .aspect = Aspect::content, .ino = ino_, .value = can_hold ? next_version_ : INT64_MAX};
}

// The first has been refused, so the others will be skipped.
void WritebackQueue::send_again() {
  const auto drop_abandoned = [&](Parcel& parcel) {
    if (parcel.are_times_abandoned) parcel.times.reset();
    for (const Write& write : parcel.writes) {
      if (!is_droppable(write)) continue;
      if (losses_.note_superseded(write.handle)) {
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

bool WritebackQueue::abandon(HandleId handle, uint64_t batches) {
  AHEAD_CHECK(batches <= batches_sent_);
  const size_t later = std::min<size_t>(batches_sent_ - batches, sent_.size());
  const auto first = sent_.begin(), last = sent_.end() - static_cast<ptrdiff_t>(later);
  if (std::any_of(first, last, [](const Parcel& one) { return Clock::now() < one.expired_by; }))
    return false;
  for (auto parcel = first; parcel != last; ++parcel) {
    for (Write& write : parcel->writes) write.is_abandoned |= write.handle == handle;
    parcel->are_times_abandoned |= parcel->handles.contains(handle);
  }
  return true;
}

// Verdicts.

void WritebackQueue::on_verdict(const Result<Verdict>& verdict, uint64_t attempt) {
  const bool is_refused = verdict && !passed(*verdict);
  if (attempt == attempt_ && stream_ && has_expired(verdict)) {
    life_ *= 2;
    send_again();
  }
  if (attempt == attempt_ && stream_ && is_refused && begin_look(*verdict)) attempt_++;
  if (attempt != attempt_) return budget_.count_batches(-1);

  AHEAD_CHECK(!sent_.empty());
  Parcel parcel = std::move(sent_.front());
  sent_.pop_front();
  budget_.refund(ino_, parcel.bytes);
  if (verdict && !is_refused) {
    note_saved(parcel, *verdict);
  } else if (parcel.is_awaited && is_refused && has_refuted_guess(*verdict)) {
    refusal_ = ESTALE;  // the end is not where the kernel has put the append
  } else if (parcel.is_awaited && is_refused && is_for_want_of_room(first_error(*verdict))) {
    refusal_ = first_error(*verdict);  // its writer is told, so nothing has been lost
  } else {
    note_failed(parcel, verdict);
  }
  if (sent_.empty() && !call_) send_unsent();
  budget_.count_batches(-1);
}

void WritebackQueue::note_saved(const Parcel& parcel, const Verdict& verdict) {
  const auto saved = std::ranges::find(verdict.inodes, ino_, &Inode::ino);
  if (saved == verdict.inodes.end()) return;
  driver_.note_saved(*saved, verdict);
  pages_.note_own_changes(parcel.writes.size(), saved->content_version);
  Version version = saved->content_version - parcel.writes.size();
  for (const Write& write : parcel.writes)
    pages_.seen_pages.note_saved(write.offset, write.data, write.paged, ++version, write.number);
  if (const Parcel& next = sent_.empty() ? unsent_ : sent_.front(); next.spooled)
    next.spooled->note_base(*saved);
}

void WritebackQueue::note_failed(Parcel& parcel, const Result<Verdict>& verdict) {
  const bool would_overwrite = verdict && first_error(*verdict) == EEXIST;
  if (!verdict) {
    losses_.count(EIO, verdict.error().code == ENOLCK && !driver_.holds_locks());
    lose_stream(&parcel);
  } else if (verdict->conflicts.empty()) {
    losses_.count(0);
  } else {
    losses_.count(would_overwrite ? ESTALE : first_error(*verdict) ?: EIO);
  }
  // Only `close` may tell of that, and a shell takes no notice.
  const bool lacks_room = is_for_want_of_room(losses_.error());
  if (lacks_room) set_aside({&parcel}, "the share had no room for them");
  set_aside({&parcel}, "their writer has gone, and the servers have refused them",
            [](const Write& write) { return write.is_abandoned; });
  note_loss(parcel);
  log_warning("writes to inode ", static_cast<uint64_t>(ino_), " were not saved: ",
              would_overwrite ? "they may be appends, and somebody else has added to the file"
              : verdict       ? strerror(losses_.error())
                              : verdict.error().message);
  // Writes that have returned may use room that a mapping's pages may not. Those behind them have
  // only been skipped.
  if (lacks_room && stream_ && !sent_.empty() &&
      std::ranges::none_of(parcel.writes, &Write::thread) &&
      std::ranges::any_of(sent_.front().writes, &Write::is_spooled))
    send_again();
}

void WritebackQueue::note_loss(const Parcel& parcel) {
  if (parcel.spooled) parcel.spooled->discard();
  for (const auto& barrier : parcel.barriers) barrier->error = losses_.error();
  for (const HandleId handle : parcel.handles) losses_.note_loser(handle);
  for (const StreamId guard : parcel.guards) losses_.note_lost_under(guard, parcel.lineages);
  if (stream_ && driver_.holds_locks()) losses_.note_lost_under(stream_->id, parcel.lineages);
  if (!parcel.writes.empty() && !loss_note_) loss_note_ = driver_.note_lossy_file();
}

void WritebackQueue::set_aside(const std::vector<Parcel*>& parcels, std::string_view why,
                               bool (*is_lost)(const Write&)) {
  if (spool_.keeps_all()) return;
  SetAside aside = spool_.set_aside(ino_);
  Status added;
  std::set<HandleId> handles;
  for (Parcel* const parcel : parcels) {
    for (Write& write : parcel->writes) {
      if ((is_lost && !is_lost(write)) || !std::exchange(write.is_spooled, false)) continue;
      if (added) added = aside.add(write.append, write.offset, write.data);
      handles.insert(parcel->handles.begin(), parcel->handles.end());
      if (write.is_abandoned) handles.insert(HandleId{});  // whose writer can never be told
    }
  }
  const Result<std::vector<std::string>> paths = added ? aside.finish(why) : added.error();
  if (!paths) {
    log_warning("the next daemon will have to set aside the writes to inode ", uint64_t(ino_), ": ",
                paths.error().message);
    for (Parcel* const parcel : parcels) {
      if (parcel->spooled) parcel->spooled->withhold(true);
    }
  } else if (handles.size() == 1) {
    for (const std::string& path : *paths) losses_.note_copy(*handles.begin(), path);
  }
}

// Looks.

bool WritebackQueue::begin_look(const Verdict& refusal) {
  Parcel& first = sent_.front();
  const bool is_for_pages = has_refuted_guess(refusal) && !first.is_awaited;
  if (!is_for_pages &&
      (first_error(refusal) != EEXIST || std::exchange(first.has_looked_for_holes, true)))
    return false;
  if (!driver_.start_look(is_for_pages ? Look::under_pages : Look::for_holes)) return false;
  budget_.count_batches(+1);  // so that the daemon waits for it as it stops
  return is_looking_ = true;
}

std::vector<Write*> WritebackQueue::possible_appends_within(uint64_t size) {
  AHEAD_CHECK(is_looking_);
  std::vector<Write*> unsure;
  for (Parcel& parcel : sent_) {
    for (Write& write : parcel.writes) {
      if (write.may_be_append && write.end() <= size) unsure.push_back(&write);
    }
  }
  return unsure;
}

void WritebackQueue::note_hole_under(Write& write) {
  write.may_be_append = false;
  sent_.front().has_looked_for_holes = false;
}

std::vector<Write*> WritebackQueue::pages_to_compare() {
  AHEAD_CHECK(is_looking_);
  std::vector<Write*> all;
  for (Parcel& parcel : sent_) {
    for (Write& write : parcel.writes) {
      if (is_pages(write)) all.push_back(&write);
    }
    // Later pages may have been filled with such a write. Their own guess will bring them here.
    if (!std::ranges::all_of(parcel.writes, is_pages)) break;
  }
  if (++sent_.front().looks_at_pages <= kMostLooksAtPages) return all;
  for (Write* const pages : all) refuse_pages(*pages);
  return {};
}

void WritebackQueue::refuse_pages(Write& pages) {
  const auto parcel = std::ranges::find_if(sent_, [&](const Parcel& one) {
    return std::ranges::any_of(one.writes, [&](const Write& write) { return &write == &pages; });
  });
  AHEAD_CHECK(is_looking_ && parcel != sent_.end());
  SetAside aside = spool_.set_aside(ino_);
  const Status added = aside.add(false, pages.offset, pages.data);
  const auto paths = added ? aside.finish(
                                 "they are whole pages of a mapping, and another machine "
                                 "may have changed those since they were read")
                           : added.error();
  if (!paths) {
    log_warning("stores to inode ", uint64_t(ino_),
                " were not saved, and cannot be set aside: ", paths.error().message);
  }
  losses_.count(EIO);
  note_loss({.writes = {{}},
             .guards = parcel->guards,
             .handles = {pages.handle},
             .lineages = parcel->lineages});
  pages = {.time = pages.time, .flags = pages.flags, .handle = pages.handle, .is_refused = true};
}

void WritebackQueue::end_look() {
  AHEAD_CHECK(std::exchange(is_looking_, false));
  // An empty write may yet have to end a call that the pages came in the middle of.
  const auto is_left_out = [](const Write& write) { return write.is_refused && write.flags == 0; };
  for (Parcel& parcel : sent_) std::erase_if(parcel.writes, is_left_out);
  if (stream_) send_again();
  // The stream was lost meanwhile, and no verdict will come for these.
  while (!stream_ && !sent_.empty()) {
    budget_.count_batches(+1);
    on_verdict(Error{EIO, "their stream has ended"}, attempt_);
  }
  budget_.count_batches(-1);
}

// What is unsaved.

std::vector<WritebackQueue::Parcel*> WritebackQueue::unsaved_parcels() {
  std::vector<Parcel*> parcels;
  for (Parcel& parcel : sent_) parcels.push_back(&parcel);
  parcels.push_back(&unsent_);
  return parcels;
}

void WritebackQueue::for_each_unsaved(const std::function<void(const Write&)>& visit) const {
  for (const Parcel& parcel : sent_) std::ranges::for_each(parcel.writes, visit);
  std::ranges::for_each(unsent_.writes, visit);
}

size_t WritebackQueue::unsaved_bytes() const {
  size_t bytes = unsent_.bytes;
  for (const Parcel& parcel : sent_) bytes += parcel.bytes;
  return bytes;
}

bool WritebackQueue::has_unsaved_under(StreamId guard) const {
  const auto is_guarded = [&](const Parcel& parcel) { return parcel.guards.contains(guard); };
  return is_guarded(unsent_) || std::ranges::any_of(sent_, is_guarded);
}

std::set<pid_t> WritebackQueue::unsaved_writers() const {
  std::set<pid_t> writers = unsent_.writers;
  for (const Parcel& parcel : sent_) writers.insert(parcel.writers.begin(), parcel.writers.end());
  return writers;
}

}  // namespace ahead::client::mount
