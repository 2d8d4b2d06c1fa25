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
};

// The patches that lie over a file's saved bytes, oldest first. Undoing one is removing it.
class Body : public List<Patch> {
 public:
  // How many bytes from `offset` on must come from the saved file, at most `length`.
  uint64_t showing_through(uint64_t offset, uint64_t length, uint64_t saved_size) const;
  // `bytes` holds the saved file's from `offset` on, and zeros beyond those.
  void lay_over(std::span<char> bytes, uint64_t offset) const;
};

}  // namespace ahead
