#include "run/state/journal.h"

#include <utility>

#include "run/policy/cuts.h"
#include "run/state/job.h"

namespace ahead::run {

struct Journal::Segment {
  Segment* next;
  size_t used;
  char bytes[256 * kKiB - 16];

  bool holds(const void* record) const { return record >= bytes && record < bytes + used; }
};

void* Journal::reserve(size_t bytes) {
  AHEAD_CHECK(bytes <= sizeof(Segment::bytes));
  bytes = (bytes + 7) & ~size_t{7};
  if (!last_segment_ || last_segment_->used + bytes > sizeof last_segment_->bytes) {
    auto* segment = static_cast<Segment*>(job().bulk.allocate(sizeof(Segment)));
    segment->next = nullptr;
    segment->used = 0;
    (last_segment_ ? last_segment_->next : first_segment_) = segment;
    last_segment_ = segment;
  }
  last_segment_->used += bytes;
  return last_segment_->bytes + last_segment_->used - bytes;
}

void Journal::link(Record& record, size_t bytes) {
  AHEAD_CHECK_JOB_LOCKED();
  record.at = tick();
  (newest_ ? newest_->next : oldest_) = &record;
  newest_ = &record;
  charge(record, bytes);
  open_bytes_ += bytes;
  if (record.kind == Record::Kind::guesses) open_guess_bytes_ += bytes;
  if (record.kind == Record::Kind::output) last_output_ = record.at;
  is_awaited |= record.kind == Record::Kind::output || record.kind == Record::Kind::remark;
  if (record.process) record.process->last_record = record.at;
  if (record.kind != Record::Kind::boundary) ask_to_close_batch(Urgency::due);
}

bool Journal::extend(Record& record, const char* end, size_t bytes) {
  if (&record != newest_) return false;
  AHEAD_CHECK(record.at > last_boundary_ && last_segment_->holds(&record));
  const size_t used = (end - last_segment_->bytes + bytes + 7) & ~size_t{7};
  if (used > sizeof last_segment_->bytes) return false;
  last_segment_->used = used;
  charge(record, bytes);
  open_bytes_ += bytes;
  return true;
}

bool Journal::batch_is_full() const {
  if (open_guess_bytes_ != open_bytes_ && cost.is_full()) return true;  // for the server's budget
  return is_full({.bytes = open_bytes_,
                  .guess_bytes = open_guess_bytes_,
                  .is_being_rewritten = batch_is_being_rewritten(),
                  .is_plain_stream = job().open_checkpoint_bytes == 0 &&
                                     bytes_ < kMaxJournalBytes / 4 && !batch_may_linger()});
}

void Journal::charge(Record& record, uint32_t bytes) {
  record.cost += bytes;
  bytes_ += bytes;
}

Record& Journal::close_batch() {
  while (Process* process = job().processes.guessing) {
    job().processes.guessing = process->next_guessing;
    process->stop_guessing();
  }
  Boundary& record = append<Boundary>(nullptr);
  record.mid_spawn = job().processes.spawning > 0;
  record.has_looks_after_output = std::exchange(has_looks_after_output, false);
  record.date = std::exchange(job().looks.open_date, {});
  record.barrier = std::exchange(open_barrier_, 0);
  record.last_effect = last_effect;
  for (size_t i = 0; i < kMaxDiskReserves; i++) record.room_taken[i] = job().reserves.each[i].taken;
  last_boundary_ = record.at;
  open_bytes_ = open_guess_bytes_ = rewritten_bytes_ = 0;
  cost.begin_next_batch();
  scratch_file = Ino::none;
  is_awaited = false;
  urgency_ = Urgency::idle;
  job().open_checkpoint_bytes = 0;
  job().processes.boundary_waits = false;
  job().processes.batch_closed.notify();
  return record;
}

void Journal::release_through(Record& boundary) {
  AHEAD_CHECK(boundary.kind == Record::Kind::boundary);
  AHEAD_CHECK(boundary.at > released && boundary.at <= confirmed);
  job().note_undo_peak();
  for (; oldest_ != &boundary; oldest_ = oldest_->next) bytes_ -= oldest_->cost;
  while (!first_segment_->holds(&boundary)) {
    Segment& spent = *first_segment_;
    first_segment_ = spent.next;
    job().bulk.destroy(spent);
  }
  for (size_t i = 0; i < kMaxDiskReserves; i++)
    job().reserves.each[i].returned = boundary.as<Boundary>()->room_taken[i];
  released = boundary.at;
  progress.notify();
}

bool Journal::close_batch_that_holds(Position position) {
  if (position <= last_boundary_) return false;
  close_batch();
  ask_to_close_batch(Urgency::due);  // which wakes the supervisor to send it
  return true;
}

bool Journal::close_batch_unless_it_may_change(VolumeId volume) {
  return volume != last_changed_volume && close_batch_that_holds(last_change);
}

void Journal::raise_barrier(Position effect) {
  AHEAD_CHECK(effect <= last_boundary_);
  open_barrier_ = std::max(open_barrier_, effect);
  last_barrier_ = std::max(last_barrier_, effect);
  if (!would_begin_turn(effect)) return;
  turn_began_ = last_boundary_;
  barriers_[turn_count_++ % kMaxBarriers] = effect;
  progress.notify();  // those who wait for a new turn can join this one
}

size_t Journal::waiting_turns() const {
  return std::ranges::count_if(barriers_, [this](Position effect) { return effect > released; });
}

void Journal::ask_to_close_batch(Urgency urgency) {
  AHEAD_CHECK_JOB_LOCKED();
  if (urgency <= urgency_) return;
  if (urgency_.exchange(urgency) == Urgency::idle) job().looks.date_open_batch();
  job().wakeups.supervisor = true;
}

}  // namespace ahead::run
