#include "job/body.h"

#include <algorithm>
#include <bit>

namespace ahead {
namespace {

constexpr uint32_t kRunLength = 32;
constexpr uint64_t kPage = 4096;

uint64_t end_of(const Patch& patch) {
  return patch.verb == Verb::resize ? UINT64_MAX : patch.offset + patch.length;
}

uint64_t pages_of(uint64_t start, uint64_t end) {
  const uint64_t count = end / kPage - start / kPage + 1;
  return count >= 64 ? ~uint64_t{0}
                     : std::rotl((uint64_t{1} << count) - 1, static_cast<int>(start / kPage % 64));
}

}  // namespace

void Body::push(Patch& patch) {
  patch.run = {};
  patches_.push(patch);
  if (++pushed_ % kRunLength != 0) return;
  Patch::Run run{.last = &patch, .start = UINT64_MAX};
  Patch* head = &patch;
  for (uint32_t length = 1;; length++, head = head->link.previous) {
    run.start = std::min(run.start, head->offset);
    run.end = std::max(run.end, end_of(*head));
    run.pages |= pages_of(head->offset, end_of(*head));
    if (length == kRunLength || !head->link.previous) break;
  }
  head->run = run;
}

void Body::remove(Patch& patch) {
  Patch* head = patch.link.previous;
  for (uint32_t back = 1; head && back < kRunLength; back++, head = head->link.previous) {
    if (head->run.last == &patch) head->run = {};
  }
  patches_.remove(patch);
}

void Body::for_each_near(uint64_t start, uint64_t end, auto visit) const {
  const uint64_t pages = pages_of(start, end);
  for (const Patch* patch = patches_.first(); patch; patch = patch->link.next) {
    const Patch::Run& run = patch->run;
    if (run.last && (run.end <= start || run.start >= end || !(run.pages & pages))) {
      patch = run.last;
    } else {
      visit(*patch);
    }
  }
}

uint64_t Body::showing_through(uint64_t offset, uint64_t length, uint64_t saved_size) const {
  uint64_t end = std::min(offset + length, saved_size);
  if (end <= offset) return 0;
  for_each_near(offset, end, [&](const Patch& patch) {
    if (end_of(patch) >= end) end = std::min(end, patch.offset);
  });
  return end > offset ? end - offset : 0;
}

void Body::lay_over(std::span<char> bytes, uint64_t offset) const {
  const uint64_t end = offset + bytes.size();
  for_each_near(offset, end, [&](const Patch& patch) {
    const uint64_t from = std::max(offset, patch.offset), to = std::min(end, end_of(patch));
    if (from >= to) return;
    if (patch.verb == Verb::write) {
      memcpy(&bytes[from - offset], patch.data + (from - patch.offset), to - from);
    } else {
      memset(&bytes[from - offset], 0, to - from);
    }
  });
}

}  // namespace ahead
