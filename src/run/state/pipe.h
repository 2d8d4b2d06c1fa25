// A pipe between processes of the job. Its bytes stay here until their reading is confirmed, so
// that they can be read again. The descriptors are the ends of a real pipe, which stays empty
// unless a program does something that needs the kernel; the pipe then turns real for good.
#pragma once

#include <span>

#include "run/state/description.h"

namespace ahead::run {

// The bytes of one write follow it, or of several in a row.
struct Piece {
  Piece* next = nullptr;
  uint32_t capacity = 0;
  uint32_t size = 0;  // 0 once undone
  WriterStamp stamp;

  char* data() { return reinterpret_cast<char*>(this + 1); }
};

struct Sink;

// A thread in poll or select.
struct Poller {
  Link<Poller> link;
  Process* process = nullptr;
  Wakeups::Thread thread{};
  uint64_t pipes = 0;  // their bits
};

class Pipe {
 public:
  enum class Nature : uint8_t { ours, turning_real, real };
  struct Cursor {
    Piece* piece;
    uint32_t offset;
  };

  static Pipe& between(Description& reader, Description& writer) REQUIRES_JOB_LOCK;

  // The two ends of a socket pair. Each end's `pipe` is the one that it reads.
  static void join(Description& one, Description& other) REQUIRES_JOB_LOCK;
  // For the end that reads this one: the pipe that it writes.
  Pipe& outgoing() { return partner ? *partner : *this; }

  bool has_readers() const { return reader_ && reader_->holders > 0; }
  bool has_writers() const { return writer_ && writer_->holders > 0; }
  uint64_t unread() const { return unread_; }
  // Unlike `changes`, it rises only with news for a reader, and a rollback sets it back.
  uint64_t arrivals() const { return 1 + written_ + !has_writers(); }
  uint64_t room() const;
  // Who wrote the next unread byte, if that is not confirmed yet.
  const WriterStamp* next_write() const;

  // Each is false if `observer` must first take a checkpoint.
  [[nodiscard]] bool observe_contents(Process& observer, uint64_t bytes) REQUIRES_JOB_LOCK;
  [[nodiscard]] bool observe_writers_gone(Process& observer) REQUIRES_JOB_LOCK;
  [[nodiscard]] bool observe_readers_gone(Process& observer) REQUIRES_JOB_LOCK;

  void write(Process& actor, std::span<const char> bytes) REQUIRES_JOB_LOCK;
  // Needs observe_contents() for as many bytes, and that many unread.
  void read(Process& actor, std::span<char> bytes) REQUIRES_JOB_LOCK;

  // These need no lock.
  void touch_unread() const { touch(__atomic_load_n(&newest_, __ATOMIC_RELAXED)); }
  static void touch_room(size_t bytes);

  // How much longer those who would sleep anyway should leave what is unread to the first in line.
  // That is a reader which is taking a checkpoint in order to read, or which has just written and
  // may take that back. Either would have won the race on a kernel's pipe.
  Time kept_from(const Process& reader) const;

  // Its reader hangs back, so let the writer get further ahead.
  void stretch() REQUIRES_JOB_LOCK;

  // Nobody reads or writes from the first until drain(), which needs the second to be true.
  void begin_turning_real();
  bool may_turn_real() const;
  void drain(std::span<char> bytes);

  void undo_write(Piece& piece) REQUIRES_JOB_LOCK;
  void undo_read(Cursor from, uint32_t bytes) REQUIRES_JOB_LOCK;
  void retire_read(const Piece* reached) REQUIRES_JOB_LOCK;

  void check_invariants() const REQUIRES_JOB_LOCK;

  // Wakes all who wait for it.
  void announce() REQUIRES_JOB_LOCK;
  uint64_t bit() const { return uint64_t{1} << mix(reinterpret_cast<uint64_t>(this), 0) % 64; }
  void close_feed();
  // Frees the pipe with its second end.
  void forget(const Description& end) REQUIRES_JOB_LOCK;

  uint64_t inode = 0;  // of the real pipe
  Nature nature{};
  bool polled = false;
  bool counts = false;  // it stands for an eventfd: each write is a number, and a read sums them
  uint64_t changes = 1;
  Pipe* partner = nullptr;  // the other direction of a socket pair
  // The supervisor's copy of the socket that writes here, through which the kernel gets what is
  // unread if the pair turns real.
  Sink* feed = nullptr;
  EventCount event_count;

 private:
  bool may_add_to_newest(const Process& actor) const;
  void add_piece(Process& actor, size_t capacity) REQUIRES_JOB_LOCK;
  bool observe_writes(Process& observer, uint64_t bytes) REQUIRES_JOB_LOCK;
  void keep_for(const Process& reader, Time time);

  Description* reader_ = nullptr;
  Description* writer_ = nullptr;
  Piece* oldest_ = nullptr;
  Piece* newest_ = nullptr;
  Cursor cursor_{};
  uint64_t unread_ = 0;
  uint64_t written_ = 0;
  Position frozen_at_ = 0;
  bool stretched_ = false;
  WriterStamp reads_;
  const Process* first_in_line_ = nullptr;  // only compared
  Time kept_until_ = 0;
  uint32_t times_kept_ = 0;
};

}  // namespace ahead::run
