#pragma once

#include <span>

#include "run/state/containers.h"
#include "run/state/page_index.h"

namespace ahead::run {

struct Record;

// One change to a file's bytes that has not reached the file yet.
struct Patch {
  uint64_t end() const { return verb == Verb::resize ? UINT64_MAX : offset + length; }

  bool covers(uint64_t from, uint64_t to) const { return offset <= from && end() >= to; }

  Link<Patch> link;
  Verb verb{};          // write, resize or zero
  uint64_t offset = 0;  // for resize, the new size
  uint64_t length = 0;
  const char* data = nullptr;
  Record* record = nullptr;  // of a change to the share

  // While there is an index: the patch before it to touch its first page, and its last. That may
  // have been removed since, which its serial tells.
  struct Below {
    Patch* patch = nullptr;
    uint64_t serial = 0;
  } below[2];
  uint64_t serial = 0;
  Patch* above = nullptr;  // see Body::stack_on
};

// The patches that lie over a file's saved bytes, oldest first. Undoing one is removing it.
class Body {
 public:
  void push(Patch& patch);
  // The oldest or the newest.
  void remove(Patch& patch) REQUIRES_JOB_LOCK;
  void clear() REQUIRES_JOB_LOCK;
  Patch* newest() const { return patches_.last(); }
  void extend_newest(uint64_t bytes);
  // The write that all of these bytes come from, if that is easy to tell.
  Patch* holder_of(uint64_t offset, uint64_t length) REQUIRES_JOB_LOCK;

  // How many bytes from `offset` on must come from the saved file, at most `length`.
  uint64_t showing_through(uint64_t offset, uint64_t length, uint64_t saved_size) REQUIRES_JOB_LOCK;
  // `bytes` holds the saved file's from `offset` on, and zeros beyond those.
  void lay_over(std::span<char> bytes, uint64_t offset) REQUIRES_JOB_LOCK;

 private:
  // False if an index that far is not worth its memory.
  bool index_up_to(uint64_t end) REQUIRES_JOB_LOCK;
  // Links the patches that decide these bytes of one page by `above`, and returns the lowest.
  Patch* stack_on(uint64_t from, uint64_t to);

  List<Patch> patches_;
  PageIndex index_;
  uint64_t written_end_ = 0;
  uint64_t pushed_ = 0;
  uint32_t count_ = 0;
};

}  // namespace ahead::run
