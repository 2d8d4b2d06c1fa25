// What the job knows of outside streams that have not taken their output as they should.
#pragma once

#include "run/state/effects.h"
#include "run/state/sinks.h"

namespace ahead::run {

struct TroubledStream {
  FileId id;
  // Confirmed output that found the stream full, and that a thread of the supervisor is writing.
  uint64_t backlog = 0;
  Position backlog_from = 0;  // the first output that may be in it
  uint64_t bit = 0;           // while there is one
  // Its reader has kept a guessed write waiting, so until then no write goes beyond its room.
  Time slow_until = 0;
  bool is_broken = false;  // its reader has gone, which a writer must find out for itself
};

class TroubledStreams {
 public:
  // Needs no lock.
  bool has_backlog() const { return backlog_ > 0; }
  TroubledStream* find(FileId id) REQUIRES_JOB_LOCK;
  // Forgets an old one if need be. Null if every one has a backlog.
  TroubledStream* find_or_add(FileId id) REQUIRES_JOB_LOCK;
  // `bytes` is negative for what has left.
  void add_backlog(TroubledStream& stream, int64_t bytes) REQUIRES_JOB_LOCK;
  // Whether some of this output is still in a backlog. In a run that waited its writer would be
  // blocked, so whatever follows from it must change no file yet.
  bool holds_up(const Streamed& streamed) const REQUIRES_JOB_LOCK;
  // What stands for a stream in Streamed::bits. All but the job's first streams share the last bit.
  uint64_t bit_of(FileId id) REQUIRES_JOB_LOCK;

  EventCount drained;
  uint64_t sure_bits;  // of the streams that have had output which took no checkpoint

 private:
  TroubledStream all_[kMaxTroubledStreams];
  size_t added_;  // ever; the slots are used in turn
  std::atomic<uint64_t> backlog_;
  FileId with_own_bit_[63];
};

// How much a pipe or a stream socket is sure to take before its writer blocks, and how much is in
// it.
struct StreamBuffer {
  // Writes no longer than this fill a pipe's pages to three quarters, and not just to half.
  static constexpr uint64_t kShortWrite = kPage / 4;

  static StreamBuffer of(int fd, mode_t type);
  uint64_t room() const { return capacity - std::min(capacity, unread); }

  uint64_t capacity = 0;
  uint64_t unread = 0;
};

// Of SOL_SOCKET. 0 if there is none.
int socket_option(int fd, int name);
// Whether it is a socket that keeps the boundaries of its writes.
bool takes_messages(int fd, mode_t type);

}  // namespace ahead::run
