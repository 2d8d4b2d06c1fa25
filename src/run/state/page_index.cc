#include "run/state/page_index.h"

#include <bit>

#include "run/state/job.h"

namespace ahead::run {
namespace {

std::span<Patch*> under(const Patch& patch, std::span<Patch*> pages) {
  const uint64_t end = std::min(patch.end(), pages.size() * kPage);
  if (patch.offset >= end) return {};
  return pages.first((end + kPage - 1) / kPage).subspan(patch.offset / kPage);
}

}  // namespace

void PageIndex::reset(uint64_t reach) {
  if (pages_) job().heap.free(newest_, pages_ * sizeof(Patch*));
  pages_ = reach ? std::bit_ceil(reach / kPage + 1) : 0;
  newest_ = pages_ ? static_cast<Patch**>(job().heap.allocate(pages_ * sizeof(Patch*))) : nullptr;
  std::fill_n(newest_, pages_, nullptr);
}

void PageIndex::add_newest(Patch& patch) {
  const std::span<Patch*> pages = under(patch, {newest_, pages_});
  if (pages.empty()) return;
  Patch* const before[] = {pages.front(), pages.back()};
  for (const int end : {0, 1}) {
    // It is there already if it has been extended.
    if (before[end] != &patch)
      patch.below[end] = {before[end], before[end] ? before[end]->serial : 0};
  }
  std::ranges::fill(pages, &patch);
}

void PageIndex::remove_oldest(const Patch& patch) {
  std::ranges::replace(under(patch, {newest_, pages_}), &patch, nullptr);
}

}  // namespace ahead::run
