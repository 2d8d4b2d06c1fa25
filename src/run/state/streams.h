// What the job knows of outside streams that have not taken their output as they should.
#pragma once

#include "run/state/sinks.h"

namespace ahead::run {

struct TroubledStream {
  Link<TroubledStream> link;
  FileId id;
  // Confirmed output that found the stream full, and that a thread of the supervisor is writing.
  uint64_t backlog = 0;
  // Its reader has kept a guessed write waiting, so until then no write goes beyond its room.
  Time slow_until = 0;
  bool is_broken = false;  // its reader has gone, which a writer must find out for itself
};

class TroubledStreams {
 public:
  // Needs no lock.
  bool has_backlog() const { return backlog_ > 0; }
  size_t count() const { return count_; }
  TroubledStream* find(FileId id) const REQUIRES_JOB_LOCK;
  TroubledStream& find_or_add(FileId id) REQUIRES_JOB_LOCK;
  // `bytes` is negative for what has left.
  void add_backlog(FileId id, int64_t bytes) REQUIRES_JOB_LOCK;

  EventCount drained;

 private:
  List<TroubledStream> all_;
  size_t count_;
  std::atomic<uint64_t> backlog_;
};

// How much a pipe or a stream socket can take before its writer blocks, and how much is in it.
struct StreamBuffer {
  static StreamBuffer of(int fd, mode_t type);
  uint64_t room() const { return capacity - std::min(capacity, unread); }

  uint64_t capacity = 0;
  uint64_t unread = 0;
};

// Whether it is a socket that keeps the boundaries of its writes.
bool takes_messages(int fd, mode_t type);

}  // namespace ahead::run
