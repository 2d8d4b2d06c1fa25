#include "job/body.h"

#include <algorithm>

namespace ahead {

uint64_t Body::showing_through(uint64_t offset, uint64_t length, uint64_t saved_size) const {
  uint64_t end = std::min(offset + length, saved_size);
  for (const Patch* patch = last(); patch && end > offset; patch = patch->link.previous) {
    const bool hides_the_end = patch->verb == Verb::resize || patch->offset + patch->length >= end;
    if (hides_the_end) end = std::min(end, patch->offset);
  }
  return end > offset ? end - offset : 0;
}

void Body::lay_over(std::span<char> bytes, uint64_t offset) const {
  const uint64_t end = offset + bytes.size();
  for (const Patch& patch : *this) {
    const uint64_t from = std::max(offset, patch.offset);
    const uint64_t to =
        patch.verb == Verb::resize ? end : std::min(end, patch.offset + patch.length);
    if (from >= to) continue;
    if (patch.verb == Verb::write) {
      memcpy(&bytes[from - offset], patch.data + (from - patch.offset), to - from);
    } else {
      memset(&bytes[from - offset], 0, to - from);
    }
  }
}

}  // namespace ahead
