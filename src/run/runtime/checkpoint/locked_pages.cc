#include "run/runtime/checkpoint/locked_pages.h"

#include <sys/mman.h>

namespace ahead::run {
namespace {

// A forked child has a copy, and finds them all unlocked.
uintptr_t pages[kMiB / kPage];
size_t page_count;

bool is_unlocked(uintptr_t page) {
  return sys(SYS_msync, page, kPage, MS_ASYNC | MS_INVALIDATE) != -EBUSY;
}

bool remember(uintptr_t start, size_t length) {
  if (length > std::size(pages) * kPage) return false;
  for (uintptr_t page = start & ~(kPage - 1); page < start + length; page += kPage) {
    if (std::ranges::count(std::span(pages, page_count), page) > 0) continue;
    if (page_count == std::size(pages)) return false;
    pages[page_count++] = page;
  }
  return true;
}

}  // namespace

long sys_mlock(const SyscallArgs& call) {
  AHEAD_PASS(wait_until_committed("mlock"));
  forget_unlocked_pages();
  const long result = call_outside(call);
  // One that fails may have locked a part.
  if (!remember(call.arguments[0], call.arguments[1]) && result >= 0)
    program().needs_real_process = CloneObstacle::locked_memory;
  return result;
}

void note_remapped(uintptr_t start, size_t length) {
  if (page_count == 0 || is_unlocked(start)) return;
  forget_unlocked_pages();
  if (!remember(start, length)) program().needs_real_process = CloneObstacle::locked_memory;
}

void forget_unlocked_pages() {
  page_count = std::remove_if(pages, pages + page_count, is_unlocked) - pages;
}

void lock_pages_again() {
  for (const uintptr_t page : std::span(pages, page_count)) sys(SYS_mlock, page, kPage);
}

}  // namespace ahead::run
