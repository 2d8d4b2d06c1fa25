#include "run/state/pipe.h"

#include <fcntl.h>
#include <algorithm>
#include <bit>
#include <utility>

#include "run/state/job.h"

namespace ahead::run {

constexpr size_t kLargest = 32 * kKiB - sizeof(Piece);
constexpr Time kTimeToCheckpoint = 3 * kMillisecond, kTimeToTakeBack = 200 * kMicrosecond;
constexpr uint32_t kKeptInARow = 64;

namespace {

bool has(const Description* end, uint64_t bits) { return end && end->state.offset & bits; }

bool is_on_side(const Description& end, bool writes) {
  return end.pipe->terminal || (end.state.flags & O_ACCMODE) != (writes ? O_RDONLY : O_WRONLY);
}

// A program that has asked for small buffers may count on its writes blocking early.
uint64_t buffered_by(Socket& sender) {
  return static_cast<uint32_t>(*sender.find_option(SOL_SOCKET, SO_SNDBUF)) ?: kSocketPairBytes;
}

}  // namespace

void Pipe::touch_room(size_t bytes) {
  job().bulk.touch_next(sizeof(Piece) + std::min(bytes, kLargest));
}

Pipe& Pipe::make(Kind kind) {
  Pipe& pipe = job().heap.make<Pipe>();
  pipe.kind = kind;
  pipe.cursor_.piece = pipe.oldest_ = pipe.newest_ = &job().bulk.make<Piece>();
  return pipe;
}

Pipe& Pipe::between(Description& reader, Description& writer, Kind kind) {
  Pipe& pipe = make(kind);
  reader.pipe = writer.pipe = &pipe;
  pipe.reader_ = &reader;
  pipe.writer_ = &writer;
  return pipe;
}

void Pipe::join(Description& one, Description& other, const Socket& socket) {
  const Kind kind = socket.type == SOCK_STREAM ? Kind::stream : Kind::messages;
  Pipe &there = between(other, one, kind), &back = between(one, other, kind);
  there.partner = one.pipe = &back;
  back.partner = other.pipe = &there;
  back.socket = &(job().heap.make<Socket>() = socket);
  there.socket = &(job().heap.make<Socket>() = socket);
  there.capacity = back.capacity = kind == Kind::stream ? kSocketPairBytes : kPipeBytes;
}

void Pipe::leave_to_kernel() {
  if (nature == Nature::ours) begin_turning_real();
}

bool Pipe::has_sent_end() const { return !has_readers() || has(reader_, kShutWrite); }

// A rollback leaves this as it is, and the end that is then the next to go sets it afresh.
void Pipe::note_order_of_ends() {
  if (has(reader_, kShutWrite)) return;
  partner->socket->has_ended_first = partner->has_sent_end();
  socket->has_ended_first = !partner->has_sent_end();
}

bool Pipe::close_connection() {
  if (nature != Nature::ours) return false;
  note_order_of_ends();
  // Unread bytes make it a reset.
  if (unread_ > 0) return begin_turning_real(), false;
  return find_listener() != nullptr;
}

void Pipe::make_terminal(Description& master, const Terminal& terminal) {
  Pipe &input = make(Kind::terminal), &output = make(Kind::terminal);
  input.partner = master.pipe = &output;
  output.partner = &input;
  input.writer_ = output.reader_ = &master;
  input.terminal = output.terminal = &(job().heap.make<Terminal>() = terminal);
  input.terminal->input = &input;
  input.capacity = Terminal::kMostKeys * sizeof(Terminal::Keystroke);
  output.capacity = Terminal::kOutputBytes;
  input.publish();
}

void Pipe::add_end(Description& end) {
  Description** place = &more_ends_;
  while (*place) place = &(*place)->next_end;
  *place = &end;
}

void Pipe::remove_end(const Description& end) {
  Description** place = &more_ends_;
  while (*place != &end) place = &(*place)->next_end;
  *place = end.next_end;
}

void Pipe::publish() {
  if (!std::exchange(is_published, true)) job().channels.push(*this);
}

std::optional<Description*> Pipe::many_ends(bool writes) const {
  if (kind == Kind::fifo) return more_ends_;
  if (terminal && writes == (this != terminal->input)) return terminal->input->more_ends_;
  return std::nullopt;
}

// Of a FIFO's, the oldest, whose opening is the likeliest to have been confirmed.
Description* Pipe::open_end(bool writes) const {
  const std::optional<Description*> ends = many_ends(writes);
  if (!ends) {
    Description* end = writes ? writer_ : reader_;
    return end && end->is_open() ? end : nullptr;
  }
  Description* end = *ends;
  while (end && !(end->holders > 0 && is_on_side(*end, writes))) end = end->next_end;
  return end;
}

bool Pipe::has_ended() const {
  if (socket && socket->type == SOCK_DGRAM) return false;
  return !has_writers() || has(writer_, kShutWrite) || has(reader_, kShutRead);
}

bool Pipe::is_broken() const {
  return !has_readers() || has(writer_, kShutWrite) || has(reader_, kShutRead);
}

bool Pipe::is_reset() const {
  if (!socket || !partner || has_writers() || socket->type == SOCK_DGRAM) return false;
  return partner->unread() > 0;
}

uint64_t Pipe::room_with(uint64_t most) const {
  const uint64_t allowed =
      kind == Kind::stream ? std::min(most, buffered_by(*partner->socket)) : most;
  return allowed - std::min(allowed, unread_);
}

// Bytes that are confirmed and unread count towards no cap. So, as Linux does for a user who has
// very many, a job whose pipes have taken half of its memory gets small ones.
uint64_t Pipe::room() const {
  return room_with(job().bulk.is_half_full() ? kAtomicWrite : capacity);
}

bool Pipe::is_short_of_memory() const {
  return is_connection() || (kind == Kind::stream && room() < room_with(capacity));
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

// A write that is missing may just be late, but a read may have taken what it should not have.
bool Pipe::observe_emptiness(Process& observer) { return reads_.observe(observer); }

// Likewise a read that is missing may just be late.
bool Pipe::observe_fullness(Process& observer) {
  return unread_ == 0 || observe_writes(observer, unread_);
}

// A read that has been released tells nothing, unless its reader ought to be blocked behind a
// backlog. So a pipe that carries little, as make's job server, costs its writers nothing.
bool Pipe::knows_of_room(const Process& observer, uint64_t bytes) const {
  uint64_t known = job().streams.has_backlog() ? 0 : retired_;
  if (room_seen_.by == &observer &&
      room_seen_.at > std::max(observer.born_at, job().journal.last_rollback))
    known = std::max(known, room_seen_.taken);
  return bytes == 0 || known == bytes_taken() ||
         bytes_taken() - known + bytes <= room_with(capacity);
}

Process* Pipe::maker_of_room(const Process& observer, uint64_t bytes) const {
  return knows_of_room(observer, bytes) ? nullptr : reads_.maker();
}

bool Pipe::observe_room(Process& observer, uint64_t bytes) {
  if (kind == Kind::pipe && was_resized && !observe_capacity(observer)) return false;
  if (knows_of_room(observer, bytes)) return true;
  if (!reads_.observe(observer)) return false;
  room_seen_ = {&observer, job().journal.tick(), bytes_taken()};
  return true;
}

bool Pipe::observe_capacity(Process& observer) {
  return (!reader_ || reader_->moved.observe(observer)) &&
         (!writer_ || writer_->moved.observe(observer));
}

bool Pipe::observe_writes(Process& observer, uint64_t bytes) {
  if (unread_ == 0) return observe_writers(observer);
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

bool Pipe::observe_side(Process& observer, bool writes) {
  Description* open = open_end(writes);
  if (const std::optional<Description*> ends = many_ends(writes)) {
    if (open) return open->moved.observe(observer);  // which stands for its opening
    for (Description* end = *ends; end; end = end->next_end) {
      if (is_on_side(*end, writes) && !end->released.observe(observer)) return false;
    }
    return true;
  }
  if (has(reader_, kShutRead) && !reader_->moved.observe(observer)) return false;
  if (has(writer_, kShutWrite) && !writer_->moved.observe(observer)) return false;
  Description* end = writes ? writer_ : reader_;
  if (open || !end) return true;
  // Whether its close was a reset depends on what it had read.
  if (socket && partner && !(writes ? partner : this)->reads_.observe(observer)) return false;
  return end->released.observe(observer);
}

bool Pipe::observe_writers(Process& observer) { return observe_side(observer, true); }

bool Pipe::observe_readers(Process& observer) { return observe_side(observer, false); }

bool Pipe::may_add_to_newest(const Process& actor) const {
  return newest_->size > 0 && newest_->stamp.maker() == &actor &&
         newest_->stamp.at() > actor.merges_after();
}

void Pipe::add_piece(Process& actor, Description& through, size_t size) {
  Piece& piece = job().bulk.make<Piece>(size);
  piece.capacity = size;
  newest_ = newest_->next = &piece;
  PipeWrite& record = job().journal.append<PipeWrite>(&actor);
  record.pipe = this;
  record.piece = &piece;
  job().journal.charge(record, size);
  actor.note_effect(record);
  through.last_use = record.at;
  piece.stamp.affect(record);
}

void Pipe::await_room(uint64_t bytes) {
  // Linux would wake it for a free page.
  room_awaited_ = std::min({bytes, room_awaited_ ?: bytes, uint64_t{kAtomicWrite}});
}

void Pipe::write(Process& actor, Description& through, std::span<const char> bytes) {
  AHEAD_CHECK(nature == Nature::ours);
  AHEAD_CHECK(bytes.size() <= room_with(capacity) && knows_of_room(actor, bytes.size()));
  const bool was_empty = unread_ == 0;
  changes++;
  written_ += bytes.size();
  while (!bytes.empty()) {
    // For a writer that keeps ahead of its reader, each piece is twice as large as the last.
    const bool goes_on = unread_ > 0 && may_add_to_newest(actor);
    if (!goes_on || newest_->size == newest_->capacity) {
      const size_t wanted = std::max<size_t>(bytes.size(), goes_on ? 2 * newest_->capacity : 0);
      add_piece(actor, through,
                std::min(std::bit_ceil(sizeof(Piece) + wanted) - sizeof(Piece), kLargest));
    }
    const size_t size = std::min<size_t>(bytes.size(), newest_->capacity - newest_->size);
    memcpy(newest_->data() + newest_->size, bytes.data(), size);
    bytes = bytes.subspan(size);
    newest_->size += size;
    unread_ += size;
    newest_->stamp.renew();
  }
  if (was_empty && actor.last_pipe_read == this) keep_for(actor, kTimeToTakeBack);
  // Somebody may poll for an edge.
  if (was_empty || polled) wake_waiters();
}

void Pipe::peek(std::span<char> bytes, uint64_t skipped) const {
  AHEAD_CHECK(skipped + bytes.size() <= unread_);
  skipped += cursor_.offset;
  for (Piece* piece = cursor_.piece; !bytes.empty(); piece = piece->next) {
    const uint64_t start = std::min<uint64_t>(skipped, piece->size);
    const size_t size = std::min<size_t>(bytes.size(), piece->size - start);
    memcpy(bytes.data(), piece->data() + start, size);
    bytes = bytes.subspan(size);
    skipped -= start;
  }
}

void Pipe::advance(uint64_t bytes) {
  AHEAD_CHECK(bytes <= unread_);
  unread_ -= bytes;
  while (bytes > 0) {
    while (cursor_.offset == cursor_.piece->size) cursor_ = {cursor_.piece->next, 0};
    const uint64_t size = std::min<uint64_t>(bytes, cursor_.piece->size - cursor_.offset);
    cursor_.offset += size;
    bytes -= size;
  }
}

void Pipe::drain(std::span<char> bytes) {
  peek(bytes);
  advance(bytes.size());
}

// A shell's `read` takes one byte at a time. Reads can share a record if they are undone together,
// and if they take from one write: a rollback cancels records from the last to the first, and a
// write must be unread by its turn.
bool Pipe::may_add_to_last_read(const Process& actor, uint64_t bytes) const {
  return reads_.maker() == &actor &&
         reads_.at() > std::max(actor.merges_after(), job().journal.last_rollback) &&
         cursor_.offset > 0 && cursor_.offset + bytes <= cursor_.piece->size &&
         last_read_->bytes > 0 && last_read_->reached == cursor_.piece;
}

void Pipe::consume(Process& actor, Description& through, uint64_t bytes) {
  AHEAD_CHECK(nature == Nature::ours);
  const bool was_full = room() < kAtomicWrite;
  if (may_add_to_last_read(actor, bytes)) {
    actor.effects++;
    reads_.renew();
  } else {
    last_read_ = &job().journal.append<PipeRead>(&actor);
    last_read_->pipe = this;
    last_read_->from = cursor_;
    actor.note_effect(*last_read_);
    reads_.supersede(*last_read_);
  }
  advance(bytes);
  last_read_->bytes += bytes;
  last_read_->reached = cursor_.piece;
  through.last_use = std::max(through.last_use, last_read_->at);
  actor.last_pipe_read = this;
  const bool was_kept = std::exchange(first_in_line_, nullptr);
  // Linux tells the writers of a pipe only if it was full.
  changes_of_room += was_full || (kind != Kind::pipe && kind != Kind::fifo);
  const bool has_made_room = was_full && (polled || room() >= room_awaited_);
  if (has_made_room || (was_kept && unread_ > 0)) wake_waiters();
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

void Pipe::confirm_read(const Piece* reached) {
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
  AHEAD_CHECK(unread_ <= capacity);
}

void Pipe::announce() {
  changes++, changes_of_room++;
  wake_waiters();
}

void Pipe::wake_waiters() {
  room_awaited_ = 0;
  event_count.notify();
  if (std::exchange(polled, false)) wake_pollers(bit());
}

void wake_pollers(uint64_t bits) {
  for (Poller& poller : job().pollers) {
    if (!(poller.pipes & bits)) continue;
    job().wakeups.wake_thread(poller.thread);
    poller.pipes = 0;
  }
}

void Pipe::keep_for(const Process& reader, Time time) {
  // An open race now and then, or one that spins on a token would starve the rest.
  if (!has_policy(Policy::keep_place)) return;
  if (kept_from(reader) > 0 || ++times_kept_ % kKeptInARow == 0) return;
  first_in_line_ = &reader;
  kept_until_ = read_clock() + time;
}

Time Pipe::kept_from(const Process& reader) const {
  const bool is_kept = unread_ > 0 && first_in_line_ && first_in_line_ != &reader;
  return is_kept ? std::max<Time>(kept_until_ - read_clock(), 0) : 0;
}

void Pipe::begin_turning_real() {
  AHEAD_CHECK(nature == Nature::ours);
  for (Pipe* each : {this, &outgoing()}) {
    each->nature = Nature::turning_real;
    each->frozen_at_ = job().journal.tail();
  }
  if (!is_made_real_by_supervisor()) return;
  if (kind == Kind::fifo) job().fifos.has_been_real(fifo.id) = true;
  // The supervisor will have a copy of each end until it is closed.
  for (Description* end = (terminal ? terminal->input : this)->more_ends_; end; end = end->next_end)
    end->has_outside_peer = true;
  for (Description* end : {reader_, writer_}) {
    if (end) end->has_outside_peer = kind != Kind::process;
  }
  (terminal ? terminal->input : this)->publish();
  job().journal.ask_to_close_batch(Journal::Urgency::urgent);
}

void Pipe::finish_turning_real() {
  for (Pipe* each : {this, &outgoing()}) {
    each->nature = Nature::real;
    each->announce();
  }
  job().real_pipes++;
  job().journal.progress.notify();
}

bool Pipe::may_turn_real() const { return frozen_at_ <= job().journal.released; }

void Pipe::forget(const Description& end) {
  if (terminal) {
    Pipe &input = *terminal->input, &output = *input.partner;
    if (input.writer_ == &end) {
      input.writer_ = output.reader_ = nullptr;
    } else {
      input.remove_end(end);
    }
    if (input.writer_ || input.more_ends_) return;
    job().heap.destroy(*terminal);
    return input.discard(), output.discard();
  }
  if (partner && end.pipe == this) partner->forget(end);
  if (kind == Kind::fifo) remove_end(end);
  if (reader_ == &end) reader_ = nullptr;
  if (writer_ == &end) writer_ = nullptr;
  if (!reader_ && !writer_ && !(kind == Kind::fifo && more_ends_)) discard();
}

void Pipe::discard() {
  if (is_published) job().channels.remove(*this);
  if (path_fd >= 0) sys(SYS_close, path_fd);
  job().supervisor_files.remove(supervisor_files);
  if (socket) job().heap.destroy(*socket);
  confirm_read(nullptr);
  job().heap.destroy(*this);
}

// A number is used again only once the supervisor has closed its master.
Pipe* find_terminal(uint64_t device) {
  for (Pipe& pipe : job().channels) {
    if (pipe.terminal && pipe.terminal->device == device && pipe.writer()) return &pipe;
  }
  return nullptr;
}

Process* find_watched(const Pipe& pidfd) {
  Process* process = job().processes.find(pidfd.watched);
  return process && process->born_at == pidfd.watched_birth ? process : nullptr;
}

bool is_being_spliced(const Pipe& pipe) {
  return pipe.splicer.process && job().processes.find_real(pipe.splicer.process);
}

}  // namespace ahead::run
