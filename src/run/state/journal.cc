#include "run/state/journal.h"

#include <utility>

#include "run/state/job.h"

namespace ahead::run {

struct Journal::Segment {
  Segment* next;
  size_t used;
  char bytes[256 * kKiB - 16];

  bool holds(const void* record) const { return record >= bytes && record < bytes + used; }
};

void* Journal::reserve(size_t bytes) {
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
  is_awaited |= record.kind == Record::Kind::output || record.kind == Record::Kind::remark;
  if (record.process) record.process->last_record = record.at;
  if (record.kind != Record::Kind::boundary) ask_to_close_batch(Urgency::due);
}

bool Journal::extend(Record& record, const char* end, size_t bytes) {
  if (&record != newest_) return false;
  const size_t used = (end - last_segment_->bytes + bytes + 7) & ~size_t{7};
  if (used > sizeof last_segment_->bytes) return false;
  last_segment_->used = used;
  charge(record, bytes);
  open_bytes_ += bytes;
  return true;
}

// A batch of nothing but guesses is closed sooner. That costs no checkpoints, and lets the server
// check one part while the next is made. So is one of plain writes, unless they queue anyway. One
// that is being rewritten stays open to take in more, but never more steps than a server allows.
bool Journal::batch_is_full() const {
  if (open_guess_bytes_ == open_bytes_) return open_bytes_ >= kMaxOpenGuessBytes;
  if (batch_is_being_rewritten())
    return open_bytes_ >= kMaxOpenRewrittenBytes || open_guess_bytes_ >= kMaxOpenBytes;
  const bool streams =
      job().open_checkpoint_bytes == 0 && bytes_ < kMaxJournalBytes / 4 && !batch_may_linger();
  return open_bytes_ >= (streams ? kBatchTargetBytes : kMaxOpenBytes);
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
  record.gates = std::exchange(open_gates_, {});
  if (record.gates.last()) gates_[gate_count_++ % kMaxGates] = record.gates.last();
  last_boundary_ = record.at;
  open_bytes_ = open_guess_bytes_ = rewritten_bytes_ = 0;
  scratch_file = Ino::none;
  is_awaited = false;
  urgency_ = Urgency::idle;
  job().open_checkpoint_bytes = 0;
  job().processes.boundary_waits = false;
  job().processes.batch_closed.notify();
  return record;
}

void Journal::release_through(Record& boundary) {
  job().note_undo_peak();
  for (; oldest_ != &boundary; oldest_ = oldest_->next) bytes_ -= oldest_->cost;
  while (!first_segment_->holds(&boundary)) {
    Segment& spent = *first_segment_;
    first_segment_ = spent.next;
    job().bulk.destroy(spent);
  }
  if (last_awaited_ > released) job().wakeups.supervisor = true;
  released = boundary.at;
  progress.notify();
}

void Journal::raise_gate(Gate gate, bool is_firm) {
  (is_firm ? open_gates_.firm : open_gates_.unless_rewritten).raise(gate);
  last_awaited_ = std::max(last_awaited_, gate.released);
}

bool Journal::has_too_many_gates() const {
  return open_gates_.last() == 0 && gates_[gate_count_ % kMaxGates] > released;
}

void Journal::ask_to_close_batch(Urgency urgency) {
  AHEAD_CHECK_JOB_LOCKED();
  if (urgency <= urgency_) return;
  urgency_ = urgency;
  job().wakeups.supervisor = true;
}

}  // namespace ahead::run
