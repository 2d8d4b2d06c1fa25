#pragma once

#include <span>

#include "job/containers.h"

namespace ahead {

// One change to a file's bytes that has not reached the file yet.
struct Patch {
  Link<Patch> link;
  Verb verb{};          // write, resize or zero
  uint64_t offset = 0;  // for resize, the new size
  uint64_t length = 0;
  const char* data = nullptr;

  // Some patches head a run, which a read of other bytes skips whole. A linker has thousands
  // pending.
  struct Run {
    const Patch* last = nullptr;
    uint64_t start = 0, end = 0;
    uint64_t pages = 0;  // a bit for each, modulo 64
  } run;
};

// The patches that lie over a file's saved bytes, oldest first. Undoing one is removing it.
class Body {
 public:
  void push(Patch& patch);
  // The oldest or the newest.
  void remove(Patch& patch);

  // How many bytes from `offset` on must come from the saved file, at most `length`.
  uint64_t showing_through(uint64_t offset, uint64_t length, uint64_t saved_size) const;
  // `bytes` holds the saved file's from `offset` on, and zeros beyond those.
  void lay_over(std::span<char> bytes, uint64_t offset) const;

 private:
  // Calls `visit` with each patch that may touch these bytes, oldest first.
  void for_each_near(uint64_t start, uint64_t end, auto visit) const;

  List<Patch> patches_;
  uint32_t pushed_ = 0;
};

}  // namespace ahead
