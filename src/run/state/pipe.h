// A pipe between processes of the job. Its bytes stay here until their reading is confirmed, so
// that they can be read again. Every other channel is made of these: a FIFO is one with any number
// of ends, and a socket pair is two. What an end has beside bytes, such as being shut down, is
// in its Description's `state.offset`, and is undone as a file's offset is.
//
// If a program does something that needs the kernel, or an outsider reaches the channel, it turns
// real for good. It is frozen until all that was done to it has been released. Then:
//
//   in place   The descriptors of an eventfd have been the kernel's own all along. The process
//              moves what is unread into them. For a pseudo-terminal or a socket pair the
//              supervisor does that, through its copies of the ends.
//   replaced   Those of a pipe, a FIFO or a pidfd are placeholders. The supervisor has or makes the
//              real thing, and each holder fetches its end at its next call: see
//              supervisor/output/channels.h.
//
// A channel that has an address is the kernel's from the start, since its queue and its names could
// not be made again later. Only a FIFO in $TMPDIR is not, and a TCP listener with the connections
// that the job makes to it.
#pragma once

#include <span>

#include "run/state/description.h"
#include "run/state/local_disk.h"
#include "run/state/socket.h"
#include "run/state/terminal.h"

namespace ahead::run {

struct PipeRead;

// The bytes of one write follow it, or of several in a row.
struct Piece {
  Piece* next = nullptr;
  uint32_t capacity = 0;
  uint32_t size = 0;  // 0 once undone
  WriterStamp stamp;

  char* data() { return reinterpret_cast<char*>(this + 1); }
};

// A thread in poll or select.
struct Poller {
  Link<Poller> link;
  Process* process = nullptr;
  Wakeups::Thread thread{};
  uint64_t pipes = 0;  // their bits
};

class Pipe {
 public:
  enum class Kind : uint8_t {
    counter,  // an eventfd: each write is a number, and a read sums them
    // The supervisor turns these real.
    terminal,  // the input or the output of a pseudo-terminal
    stream,    // one direction of a socket pair
    messages,  // the same, with a MessageHeader before each write
    listener,  // of TCP. It has a queue of connections, and no bytes.
    // And these are replaced.
    pipe,
    fifo,
    process,  // a pidfd. Nothing is ever written to it.
  };
  enum class Nature : uint8_t { ours, turning_real, real };
  // In the `state.offset` of an end.
  static constexpr uint64_t kShutRead = 1, kShutWrite = 2;
  static constexpr uint64_t kAwaitsPartner = 4;  // nobody has opened the FIFO's other side yet
  // It is about as large as what the kernel spends on a message, so a pipeful fits in a socket.
  struct MessageHeader {
    uint64_t size;
    char unused[504];
  };
  // The bit() of every pidfd.
  static constexpr uint64_t kProcessBit = 1;

  struct Cursor {
    Piece* piece;
    uint32_t offset;
  };

  static Pipe& between(Description& reader, Description& writer,
                       Kind kind = Kind::pipe) REQUIRES_JOB_LOCK;
  static Pipe& make(Kind kind) REQUIRES_JOB_LOCK;
  // The two ends of a socket pair. Each end's `pipe` is the one that it reads.
  static void join(Description& one, Description& other, const Socket& socket) REQUIRES_JOB_LOCK;
  static void listen(Description& end, const Socket& socket) REQUIRES_JOB_LOCK;
  // These are for a listener. Each connection is known by the pipe that its connecting end reads,
  // and that pipe's writer is the far end.
  Pipe& add_connection(Process& actor, Description& near, Socket socket) REQUIRES_JOB_LOCK;
  bool is_in_queue(const Pipe& connection) const;
  Pipe* first_queued() const REQUIRES_JOB_LOCK;
  uint32_t count_queued() const REQUIRES_JOB_LOCK;
  // Which connection is the first, if any.
  [[nodiscard]] bool observe_queue(Process& observer) REQUIRES_JOB_LOCK;
  void accept(Process& actor, Process& holder, Description& far, int flags) REQUIRES_JOB_LOCK;
  // Those connections turn real, since the job may never accept them now.
  void give_up_queue() REQUIRES_JOB_LOCK;
  bool is_connection() const { return socket && socket->listener != 0; }
  // Null once that has been closed.
  Pipe* find_listener() const REQUIRES_JOB_LOCK;
  // It is so new in its queue that waiting for its accept beats turning its listener real.
  bool may_soon_be_accepted() const;
  // These are for either pipe of a connection.
  void leave_to_kernel() REQUIRES_JOB_LOCK;
  // The end that reads this one has been closed or shut down, so the kernel would have sent a FIN.
  bool has_sent_end() const;
  // That end is about to be shut down, or has just been closed.
  void note_order_of_ends();
  // Its last holder has closed it. False if outsiders could tell, which they cannot while its
  // listener keeps the port.
  bool close_connection() REQUIRES_JOB_LOCK;
  static void make_terminal(Description& master, const Terminal& terminal) REQUIRES_JOB_LOCK;
  // To a FIFO, or a terminal's input.
  void add_end(Description& end);
  // Puts it among Job::channels, for others to find and for the supervisor to look after.
  void publish() REQUIRES_JOB_LOCK;

  // For the end that reads this one: the pipe that it writes.
  Pipe& outgoing() { return partner ? *partner : *this; }
  bool is_replaced() const { return kind >= Kind::pipe; }
  bool is_pipe_or_fifo() const { return kind == Kind::pipe || kind == Kind::fifo; }
  bool is_made_real_by_supervisor() const { return kind >= Kind::terminal; }
  // Null once it has been forgotten. A FIFO has more_ends() instead.
  Description* reader() const { return reader_; }
  Description* writer() const { return writer_; }
  Description* more_ends() const { return more_ends_; }

  bool has_readers() const { return open_end(false) != nullptr; }
  bool has_writers() const { return open_end(true) != nullptr; }
  // A reader that finds it empty is at its end.
  bool has_ended() const;
  // A writer gets EPIPE, or whatever the kernel has for that.
  bool is_broken() const;
  // The other end of a socket has closed with bytes unread.
  bool is_reset() const;
  uint64_t unread() const { return unread_; }
  uint64_t bytes_taken() const { return written_ - unread_; }
  // Unlike `changes`, it changes only with news for a reader, and a rollback sets it back.
  uint64_t arrivals() const {
    return 1 + written_ + (has_ended() ? (1 + writers_opened) << 48 : 0);
  }
  uint64_t room() const;
  // A socket has less room than Linux would give it, so a writer who needs more goes to the kernel.
  bool is_short_of_memory() const;
  // Who wrote the next unread byte, if that is not confirmed yet.
  const WriterStamp* next_write() const;
  // The reader whom observe_room() would hear from, if its read is not confirmed yet.
  Process* maker_of_room(const Process& observer, uint64_t bytes) const;

  // Each is false if `observer` must first take a checkpoint.
  [[nodiscard]] bool observe_contents(Process& observer, uint64_t bytes) REQUIRES_JOB_LOCK;
  // What an answer of "empty" rests on, and one of "full".
  [[nodiscard]] bool observe_emptiness(Process& observer) REQUIRES_JOB_LOCK;
  [[nodiscard]] bool observe_fullness(Process& observer) REQUIRES_JOB_LOCK;
  // That there is room for so many bytes rests on the reads that have made it, for their writer
  // would be blocked without those: `tar --remove-files` goes only as far as its reader lets it.
  [[nodiscard]] bool observe_room(Process& observer, uint64_t bytes) REQUIRES_JOB_LOCK;
  [[nodiscard]] bool observe_capacity(Process& observer) REQUIRES_JOB_LOCK;
  // What has_ended() rests on, and what is_broken() does.
  [[nodiscard]] bool observe_writers(Process& observer) REQUIRES_JOB_LOCK;
  [[nodiscard]] bool observe_readers(Process& observer) REQUIRES_JOB_LOCK;

  // For a writer that is about to sleep on `event_count`: reads that leave less room need not wake
  // it. A shell's `read` takes one byte at a time.
  void await_room(uint64_t bytes) REQUIRES_JOB_LOCK;
  // Needs observe_room() for as many bytes.
  void write(Process& actor, Description& through, std::span<const char> bytes) REQUIRES_JOB_LOCK;
  // Copies unread bytes, from `skipped` on. There must be that many.
  void peek(std::span<char> bytes, uint64_t skipped = 0) const;
  // Needs observe_contents() for as many bytes, and that many unread.
  void consume(Process& actor, Description& through, uint64_t bytes) REQUIRES_JOB_LOCK;

  // These need no lock.
  void touch_unread() const { touch(__atomic_load_n(&newest_, __ATOMIC_RELAXED)); }
  static void touch_room(size_t bytes);

  // How much longer those who would sleep anyway should leave what is unread to the first in line.
  // That is a reader which is taking a checkpoint in order to read, or which has just written and
  // may take that back. Either would have won the race on a kernel's pipe.
  Time kept_from(const Process& reader) const;

  // Nobody reads or writes from the first until drain(), which needs the second to be true. The
  // first and the last see to the partner too.
  void begin_turning_real() REQUIRES_JOB_LOCK;
  bool may_turn_real() const;
  void drain(std::span<char> bytes);
  void finish_turning_real() REQUIRES_JOB_LOCK;

  void undo_write(Piece& piece) REQUIRES_JOB_LOCK;
  void undo_read(Cursor from, uint32_t bytes) REQUIRES_JOB_LOCK;
  void confirm_read(const Piece* reached) REQUIRES_JOB_LOCK;
  void retire_read(uint32_t bytes) REQUIRES_JOB_LOCK { retired_ += bytes; }

  void check_invariants() const REQUIRES_JOB_LOCK;

  // Wakes all who wait for it.
  void announce() REQUIRES_JOB_LOCK;
  uint64_t bit() const {
    return kind == Kind::process ? kProcessBit
                                 : uint64_t{1} << mix(reinterpret_cast<uint64_t>(this), 0) % 64;
  }

  // Frees the pipe with its last end.
  void forget(const Description& end) REQUIRES_JOB_LOCK;
  // Frees one that has no ends.
  void discard() REQUIRES_JOB_LOCK;

  Link<Pipe> link;  // in Job::channels
  // Of the real pipe as it was made: see runtime/vfs/pipe_placeholders.h.
  struct stat status {};
  bool was_borrowed = false;
  Kind kind{};
  Nature nature{};
  bool polled = false;
  bool is_published = false;
  bool was_resized = false;
  bool may_have_moved = false;  // its unread bytes, into the kernel
  // Count what would wake a reader, and a writer, that waits for an edge.
  uint64_t changes = 1, changes_of_room = 1;
  uint64_t capacity = kPipeBytes;  // changed by Description::edit()
  uint64_t writers_opened = 0;     // of a FIFO, which may end once for each; likewise
  Pipe* partner = nullptr;         // the other direction of a socket pair or a terminal
  Socket* socket = nullptr;        // of the end that reads this one
  Terminal* terminal = nullptr;
  // The supervisor's O_PATH descriptor for a FIFO, or its copy of the socket that reads this one.
  int path_fd = -1;
  uint32_t supervisor_files = 0;  // that one, and those with which a FIFO is watched
  pid_t watched = 0;              // by a pidfd
  Position watched_birth = 0;     // which tells that process from a later one with its pid
  // The real thread that has peeked at bytes for splice, and will consume them once it has written
  // them. Other readers wait meanwhile, as they would for the kernel's lock on the pipe.
  Wakeups::Thread splicer{};
  struct {
    FileId id;
    bool has_outside_partner = false;  // for the ends that were waiting for one as it turned real
  } fifo;
  EventCount event_count;

 private:
  uint64_t room_with(uint64_t most) const;
  bool knows_of_room(const Process& observer, uint64_t bytes) const;
  bool may_add_to_newest(const Process& actor) const;
  bool may_add_to_last_read(const Process& actor, uint64_t bytes) const;
  Description* open_end(bool writes) const;
  // The list of the ends on that side, if there can be several.
  std::optional<Description*> many_ends(bool writes) const;
  bool observe_side(Process& observer, bool writes) REQUIRES_JOB_LOCK;
  void remove_end(const Description& end);
  void advance(uint64_t bytes);
  void wake_waiters() REQUIRES_JOB_LOCK;
  void add_piece(Process& actor, Description& through, size_t size) REQUIRES_JOB_LOCK;
  bool observe_writes(Process& observer, uint64_t bytes) REQUIRES_JOB_LOCK;
  void keep_for(const Process& reader, Time time);

  Description* reader_ = nullptr;
  Description* writer_ = nullptr;
  Description* more_ends_ = nullptr;  // linked by Description::next_end, oldest first
  Piece* oldest_ = nullptr;
  Piece* newest_ = nullptr;
  Cursor cursor_{};
  uint64_t unread_ = 0;
  uint64_t written_ = 0;
  uint64_t room_awaited_ = 0;  // the least that any sleeping writer has asked for
  Position frozen_at_ = 0;
  uint64_t retired_ = 0;  // of the bytes_taken(), those whose reads have been released
  WriterStamp reads_;
  PipeRead* last_read_ = nullptr;  // gone once `reads_` has no maker
  // The last observe_room() that had to look at `reads_`.
  struct {
    const Process* by = nullptr;  // only compared
    Position at = 0;
    uint64_t taken = 0;
  } room_seen_;
  const Process* first_in_line_ = nullptr;  // only compared
  Time kept_until_ = 0;
  uint32_t times_kept_ = 0;
};

// Wakes the threads that poll any of the pipes with these bits.
void wake_pollers(uint64_t bits) REQUIRES_JOB_LOCK;
// The input of the terminal whose slave has this device number, or null.
Pipe* find_terminal(uint64_t device) REQUIRES_JOB_LOCK;
// The process that a pidfd names, or null if it has been forgotten.
Process* find_watched(const Pipe& pidfd) REQUIRES_JOB_LOCK;
// Whether some thread that is still alive is the pipe's `splicer`.
bool is_being_spliced(const Pipe& pipe) REQUIRES_JOB_LOCK;

// Which FIFOs in the job's own folders an outsider may have open.
class FifoHistory {
 public:
  // FIFOs share slots, so this may be true without cause.
  bool& has_been_real(FileId id) { return real_[id.key() % std::size(real_)]; }

 private:
  bool real_[509];
};

}  // namespace ahead::run
