#include "run/state/pipe.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "run/state/job.h"

namespace ahead::run {

constexpr size_t kLargest = 32 * kKiB - sizeof(Piece);
constexpr Time kTimeToCheckpoint = 3 * kMillisecond, kTimeToTakeBack = 200 * kMicrosecond;
constexpr uint32_t kKeptInARow = 64;

void Pipe::touch_room(size_t bytes) {
  job().bulk.touch_next(sizeof(Piece) + std::min(bytes, kLargest));
}

Pipe& Pipe::between(Description& reader, Description& writer) {
  Pipe& pipe = job().heap.make<Pipe>();
  reader.pipe = writer.pipe = &pipe;
  pipe.reader_ = &reader;
  pipe.writer_ = &writer;
  pipe.cursor_.piece = pipe.oldest_ = pipe.newest_ = &job().bulk.make<Piece>();
  return pipe;
}

void Pipe::join(Description& one, Description& other) {
  Pipe &there = between(other, one), &back = between(one, other);
  there.partner = one.pipe = &back;
  back.partner = other.pipe = &there;
}

void Pipe::close_feed() {
  if (feed) std::exchange(feed, nullptr)->last_use = job().journal.tail();
}

uint64_t Pipe::room() const {
  // Bytes that are confirmed and unread count towards no cap. So, as Linux does for a user who has
  // very many, a job whose pipes have taken half of its memory gets small ones.
  const uint64_t capacity = job().bulk.is_half_full() ? kAtomicWrite
                            : partner                 ? kSocketPairBytes
                            : stretched_              ? kStretchedPipeBytes
                                                      : kPipeBytes;
  return capacity - std::min(capacity, unread_);
}

const WriterStamp* Pipe::next_write() const {
  if (unread_ == 0) return nullptr;
  const Piece* piece = cursor_.offset < cursor_.piece->size ? cursor_.piece : cursor_.piece->next;
  while (piece->size == 0) piece = piece->next;
  return piece->stamp.maker() ? &piece->stamp : nullptr;
}

bool Pipe::observe_contents(Process& observer, uint64_t bytes) {
  if (reads_.observe(observer) && observe_writes(observer, bytes)) return true;
  if (unread_ > 0) keep_for(observer, kTimeToCheckpoint);
  return false;
}

bool Pipe::observe_writes(Process& observer, uint64_t bytes) {
  if (unread_ == 0) return has_writers() || observe_writers_gone(observer);
  // Of a run of writes by one process, the last stands for all.
  Piece* pending = nullptr;
  uint32_t skipped = cursor_.offset;
  for (Piece* piece = cursor_.piece; piece && bytes > 0; piece = piece->next, skipped = 0) {
    if (piece->size == skipped) continue;
    bytes -= std::min<uint64_t>(bytes, piece->size - skipped);
    const bool run_ends = pending && pending->stamp.maker() != piece->stamp.maker();
    if (run_ends && !pending->stamp.observe(observer)) return false;
    pending = piece;
  }
  return !pending || pending->stamp.observe(observer);
}

bool Pipe::observe_writers_gone(Process& observer) {
  return !writer_ || writer_->released.observe(observer);
}

bool Pipe::observe_readers_gone(Process& observer) {
  return !reader_ || reader_->released.observe(observer);
}

bool Pipe::may_add_to_newest(const Process& actor) const {
  return newest_->size > 0 && newest_->stamp.maker() == &actor &&
         newest_->stamp.at() > actor.merges_after();
}

void Pipe::add_piece(Process& actor, size_t capacity) {
  Piece& piece = job().bulk.make<Piece>(capacity);
  piece.capacity = capacity;
  newest_ = newest_->next = &piece;
  PipeWrite& record = job().journal.append<PipeWrite>(&actor);
  record.pipe = this;
  record.piece = &piece;
  job().journal.charge(record, capacity);
  actor.note_effect(record);
  writer_->last_use = record.at;
  piece.stamp.affect(record);
}

void Pipe::write(Process& actor, std::span<const char> bytes) {
  AHEAD_CHECK(nature == Nature::ours && writer_);
  const bool was_empty = unread_ == 0;
  changes++;
  written_ += bytes.size();
  while (!bytes.empty()) {
    // For a writer that keeps ahead of its reader, each piece is twice as large as the last.
    const bool goes_on = unread_ > 0 && may_add_to_newest(actor);
    if (!goes_on || newest_->size == newest_->capacity) {
      const size_t wanted = std::max<size_t>(bytes.size(), goes_on ? 2 * newest_->capacity : 0);
      add_piece(actor, std::min(std::bit_ceil(sizeof(Piece) + wanted) - sizeof(Piece), kLargest));
    }
    const size_t size = std::min<size_t>(bytes.size(), newest_->capacity - newest_->size);
    memcpy(newest_->data() + newest_->size, bytes.data(), size);
    bytes = bytes.subspan(size);
    newest_->size += size;
    unread_ += size;
  }
  if (was_empty && actor.last_pipe_read == this) keep_for(actor, kTimeToTakeBack);
  // Somebody may poll for an edge.
  if (was_empty || polled) announce();
}

void Pipe::drain(std::span<char> bytes) {
  AHEAD_CHECK(bytes.size() <= unread_);
  unread_ -= bytes.size();
  while (!bytes.empty()) {
    while (cursor_.offset == cursor_.piece->size) cursor_ = {cursor_.piece->next, 0};
    const size_t size = std::min<size_t>(bytes.size(), cursor_.piece->size - cursor_.offset);
    memcpy(bytes.data(), cursor_.piece->data() + cursor_.offset, size);
    cursor_.offset += size;
    bytes = bytes.subspan(size);
  }
}

void Pipe::read(Process& actor, std::span<char> bytes) {
  AHEAD_CHECK(nature == Nature::ours && reader_);
  const bool was_full = room() < kAtomicWrite;
  PipeRead& record = job().journal.append<PipeRead>(&actor);
  record.pipe = this;
  record.from = cursor_;
  record.bytes = bytes.size();
  changes++;
  drain(bytes);
  record.reached = cursor_.piece;
  actor.note_effect(record);
  reader_->last_use = record.at;
  reads_.supersede(record);
  actor.last_pipe_read = this;
  const bool was_kept = std::exchange(first_in_line_, nullptr);
  if (was_full || (was_kept && unread_ > 0)) announce();
}

void Pipe::undo_write(Piece& piece) {
  // Whoever read these bytes depends on them, and has been undone first.
  AHEAD_CHECK(piece.size <= unread_);
  unread_ -= piece.size;
  written_ -= piece.size;
  piece.size = 0;
  announce();
}

void Pipe::undo_read(Cursor from, uint32_t bytes) {
  cursor_ = from;
  unread_ += bytes;
  announce();
}

void Pipe::retire_read(const Piece* reached) {
  while (oldest_ != reached) {
    Piece& spent = *oldest_;
    oldest_ = spent.next;
    job().bulk.destroy(spent, spent.capacity);
  }
}

void Pipe::check_invariants() const {
  uint64_t after_cursor = 0;
  bool has_met_cursor = false;
  for (const Piece* piece = oldest_; piece; piece = piece->next) {
    AHEAD_CHECK(piece->size <= piece->capacity && (piece->next || piece == newest_));
    has_met_cursor |= piece == cursor_.piece;
    if (has_met_cursor) after_cursor += piece->size;
  }
  AHEAD_CHECK(has_met_cursor && cursor_.offset <= cursor_.piece->size);
  AHEAD_CHECK(after_cursor - cursor_.offset == unread_ && unread_ <= written_);
}

void Pipe::announce() {
  changes++;
  event_count.notify();
  if (!polled) return;
  polled = false;
  for (Poller& poller : job().pollers) {
    if (!(poller.pipes & bit())) continue;
    job().wakeups.wake_thread(poller.thread);
    poller.pipes = 0;
  }
}

void Pipe::keep_for(const Process& reader, Time time) {
  // An open race now and then, or one that spins on a token would starve the rest.
  if (kept_from(reader) > 0 || ++times_kept_ % kKeptInARow == 0) return;
  first_in_line_ = &reader;
  kept_until_ = read_clock() + time;
}

Time Pipe::kept_from(const Process& reader) const {
  const bool is_kept = unread_ > 0 && first_in_line_ && first_in_line_ != &reader;
  return is_kept ? std::max<Time>(kept_until_ - read_clock(), 0) : 0;
}

void Pipe::stretch() {
  if (!std::exchange(stretched_, true)) announce();
}

void Pipe::begin_turning_real() {
  nature = Nature::turning_real;
  frozen_at_ = job().journal.tail();
}

bool Pipe::may_turn_real() const { return frozen_at_ <= job().journal.released; }

void Pipe::forget(const Description& end) {
  if (reader_ == &end) reader_ = nullptr;
  if (writer_ == &end) writer_ = nullptr;
  if (reader_ || writer_) return;
  close_feed();
  retire_read(nullptr);
  job().heap.destroy(*this);
}

}  // namespace ahead::run
