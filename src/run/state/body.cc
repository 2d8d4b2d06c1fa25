#include "run/state/body.h"

#include <algorithm>

namespace ahead::run {
namespace {

constexpr uint32_t kFewPatches = 32;
constexpr uint64_t kMostIndexedPerPatch = 128 * kPage;

void for_each_page(uint64_t start, uint64_t end, auto visit) {
  for (uint64_t to; start < end; start = to) {
    to = std::min(end, start - start % kPage + kPage);
    visit(start, to);
  }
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
  patch.serial = ++pushed_;
  patches_.push(patch);
  count_++;
  index_.add_newest(patch);
  if (patch.verb == Verb::write) written_end_ = std::max(written_end_, patch.end());
}

void Body::remove(Patch& patch) {
  AHEAD_CHECK(&patch == patches_.first() || &patch == newest());
  &patch == newest() ? index_.reset(0) : index_.remove_oldest(patch);
  patches_.remove(patch);
  count_--;
}

void Body::clear() {
  index_.reset(0);
  *this = {};
}

void Body::extend_newest(uint64_t bytes) {
  AHEAD_CHECK(newest() && newest()->verb == Verb::write);
  Patch& patch = *newest();
  patch.length += bytes;
  index_.add_newest(patch);
  written_end_ = std::max(written_end_, patch.end());
}

bool Body::index_up_to(uint64_t end) {
  if (end <= index_.reach()) return true;
  if (count_ < kFewPatches || end > count_ * kMostIndexedPerPatch) return false;
  index_.reset(end);
  for (Patch& patch : patches_) index_.add_newest(patch);
  return true;
}

Patch* Body::stack_on(uint64_t from, uint64_t to) {
  Patch* lowest = nullptr;
  for (Patch* patch = index_.at(from); patch;) {
    patch->above = lowest;
    lowest = patch;
    const Patch::Below& next = patch->below[patch->offset / kPage != from / kPage];
    patch =
        patch->covers(from, to) || next.serial < patches_.first()->serial ? nullptr : next.patch;
  }
  return lowest;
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
      found = back < kFewPatches ? found->link.previous : nullptr;
  }
  return found && found->verb == Verb::write && found->covers(offset, end) ? found : nullptr;
}

uint64_t Body::showing_through(uint64_t offset, uint64_t length, uint64_t saved_size) {
  uint64_t end = std::min(offset + length, saved_size);
  if (end <= offset) return 0;
  if (!index_up_to(end)) {
    for (const Patch& patch : patches_) {
      if (patch.end() >= end) end = std::min(end, patch.offset);
    }
    return end > offset ? end - offset : 0;
  }
  uint64_t shown = offset;
  for_each_page(offset, end, [&](uint64_t from, uint64_t to) {
    const Patch* lowest = stack_on(from, to);
    if (!lowest || !lowest->covers(from, to)) shown = to;
  });
  return shown - offset;
}

void Body::lay_over(std::span<char> bytes, uint64_t offset) {
  if (!index_up_to(offset + bytes.size())) {
    for (const Patch& patch : patches_) copy_out(patch, bytes, offset);
    return;
  }
  for_each_page(offset, offset + bytes.size(), [&](uint64_t from, uint64_t to) {
    for (const Patch* patch = stack_on(from, to); patch; patch = patch->above)
      copy_out(*patch, bytes.subspan(from - offset, to - from), from);
  });
}

}  // namespace ahead::run
