#include "job/body.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace ahead {
namespace {

constexpr uint32_t kRunLength = 32;
constexpr uint64_t kPage = PageIndex::kPage;
constexpr uint64_t kMostIndexedPerPatch = 128 * kPage;

uint64_t pages_of(uint64_t start, uint64_t end) {
  const uint64_t count = end / kPage - start / kPage + 1;
  return count >= 64 ? ~uint64_t{0}
                     : std::rotl((uint64_t{1} << count) - 1, static_cast<int>(start / kPage % 64));
}

void copy_out(const Patch& patch, std::span<char> bytes, uint64_t offset) {
  const uint64_t from = std::max(offset, patch.offset),
                 to = std::min(offset + bytes.size(), patch.end());
  if (from >= to) return;
  if (patch.verb == Verb::write) {
    memcpy(&bytes[from - offset], patch.data + (from - patch.offset), to - from);
  } else {
    memset(&bytes[from - offset], 0, to - from);
  }
}

}  // namespace

void Body::push(Patch& patch) {
  patch.run = {};
  patch.ends_run = false;
  patches_.push(patch);
  count_++;
  index_.add_newest(patch);
  if (patch.verb == Verb::write) written_end_ = std::max(written_end_, patch.end());
  if (++pushed_ % kRunLength != 0) return;
  Patch::Run run{.last = &patch, .start = UINT64_MAX};
  Patch* head = &patch;
  for (uint32_t length = 1;; length++, head = head->link.previous) {
    run.start = std::min(run.start, head->offset);
    run.end = std::max(run.end, head->end());
    run.pages |= pages_of(head->offset, head->end());
    if (length == kRunLength || !head->link.previous) break;
  }
  head->run = run;
  patch.ends_run = true;
}

void Body::forget_run_ending_at(Patch& patch) {
  if (!std::exchange(patch.ends_run, false)) return;
  if (patch.run.last == &patch) patch.run = {};
  Patch* head = patch.link.previous;
  for (uint32_t back = 1; head && back < kRunLength; back++, head = head->link.previous) {
    if (head->run.last == &patch) head->run = {};
  }
}

void Body::remove(Patch& patch) {
  forget_run_ending_at(patch);
  &patch == newest() ? index_.reset(0) : index_.remove_oldest(patch);
  patches_.remove(patch);
  count_--;
}

void Body::clear() {
  index_.reset(0);
  *this = {};
}

void Body::extend_newest(uint64_t bytes) {
  Patch& patch = *newest();
  forget_run_ending_at(patch);
  patch.length += bytes;
  index_.add_newest(patch);
  written_end_ = std::max(written_end_, patch.end());
}

bool Body::index_up_to(uint64_t end) {
  if (end <= index_.reach()) return true;
  if (count_ < kRunLength || end > count_ * kMostIndexedPerPatch) return false;
  index_.reset(end);
  for (Patch& patch : patches_) index_.add_newest(patch);
  return true;
}

bool Body::for_each_page(uint64_t start, uint64_t end, auto visit) {
  if (!index_up_to(end)) return false;
  for (uint64_t to; start < end; start = to) {
    to = std::min(end, start - start % kPage + kPage);
    Patch* patch = index_.at(start);
    if (patch && (patch->offset > start || patch->end() < to)) return false;
    visit(start, to, patch);
  }
  return true;
}

Patch* Body::holder_of(uint64_t offset, uint64_t length) {
  const uint64_t end = offset + length;
  if (end > written_end_) return nullptr;
  Patch* found = newest();
  if (index_up_to(end)) {
    found = index_.at(offset);
    for (uint64_t at = offset - offset % kPage; at < end; at += kPage) {
      if (index_.at(at) != found) return nullptr;
    }
  } else {
    for (uint32_t back = 0; found && (found->offset >= end || found->end() <= offset); back++)
      found = back < kRunLength ? found->link.previous : nullptr;
  }
  const bool holds =
      found && found->verb == Verb::write && found->offset <= offset && found->end() >= end;
  return holds ? found : nullptr;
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

uint64_t Body::showing_through(uint64_t offset, uint64_t length, uint64_t saved_size) {
  uint64_t end = std::min(offset + length, saved_size);
  if (end <= offset) return 0;
  uint64_t shown = offset;
  if (for_each_page(offset, end,
                    [&](uint64_t, uint64_t to, const Patch* patch) { shown = patch ? shown : to; }))
    return shown - offset;
  for_each_near(offset, end, [&](const Patch& patch) {
    if (patch.end() >= end) end = std::min(end, patch.offset);
  });
  return end > offset ? end - offset : 0;
}

void Body::lay_over(std::span<char> bytes, uint64_t offset) {
  const uint64_t end = offset + bytes.size();
  const bool done = for_each_page(offset, end, [&](uint64_t from, uint64_t to, const Patch* patch) {
    if (patch) copy_out(*patch, bytes.subspan(from - offset, to - from), from);
  });
  if (!done)
    for_each_near(offset, end, [&](const Patch& patch) { copy_out(patch, bytes, offset); });
}

}  // namespace ahead
