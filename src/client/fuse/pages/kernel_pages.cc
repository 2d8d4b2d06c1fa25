#include "client/fuse/pages/kernel_pages.h"

namespace ahead::client::mount {

void KernelPages::note_open(const Inode& file) {
  lookers_.note_size_given(file.size);
  seen_pages.begin(file.content_version);
}

void KernelPages::begin_reading(uint64_t size, Version content) {
  size_.begin_reading(size);
  followers_.note_padding(size);  // of a page that the kernel has kept from an earlier open
  const MutexLock lock(mutex_);
  if (!paged_version_) paged_version_ = content;
}

void KernelPages::note_size_given(uint64_t size, uint64_t present) {
  floor_.note_given(size);
  possible_.note_given(size, present);
}

void KernelPages::grow_to(uint64_t size, fuse_session* session,
                          const std::function<Result<bool>()>& tell) {
  constexpr int kTries = 20;
  const auto turn = size_.turn_to_grow();
  followers_.await(size, session);
  size_.allow(size);
  // Each write that ends meanwhile makes the kernel ignore the reply, so that must come quickly.
  for (int tries = 0; tries < kTries; tries++) {
    const Result<bool> is_taken = tell();
    if (is_taken && *is_taken) size_.note_known(size);
    if (!is_taken || *is_taken) break;
  }
  followers_.note_padding(size);  // the kernel has zeroed any later bytes that a page had
}

void KernelPages::note_fill(pid_t thread, std::optional<uint64_t> end, bool is_own_node) {
  if (end) floor_.note_given(*end);
  if (!is_own_node) return;
  followers_.note_reader(thread);
  if (end) followers_.note_padding(*end);
}

void KernelPages::note_write(uint64_t end, bool is_paged) {
  // The kernel takes that size by itself, and sees to the pages that the write goes through.
  if (is_paged) size_.note_known(end);
  possible_.note_write(end);
  floor_.note_possible(end);
}

void KernelPages::await_turn_to_answer(uint64_t end, bool is_direct,
                                       const std::function<bool()>& may_have_stores,
                                       fuse_session* session) {
  if (lookers_.note_growth(end) && is_direct && may_have_stores())
    lookers_.await_even_asleep(session);
  std::unique_lock<std::mutex> turn;
  if (is_direct && end > size_.allowed()) turn = size_.turn_to_grow();
  followers_.await(end, session);
  if (is_direct) size_.allow(end);
}

void KernelPages::note_reshaped(const Mutation& first, const Mutation& last, const SelfAccess& own,
                                fuse_session* session) {
  const bool resizes = last.verb == Verb::resize;
  const uint64_t least_size = last.verb == Verb::write ? last.offset : 0;
  if (resizes) lookers_.note_resize(last.offset);
  if (lookers_.note_growth(least_size)) lookers_.await_even_asleep(session);
  lookers_.await(own, session);
  if (first.verb == Verb::zero) seen_pages.forget_bytes(first.offset, first.offset + first.length);
  if (resizes) {
    seen_pages.forget_bytes(last.offset, UINT64_MAX);
    possible_.note_taken(last.offset, last.offset);
  }
  note_write(least_size, false);
}

void KernelPages::note_pages_show(Version content) {
  const MutexLock lock(mutex_);
  paged_version_ = std::max(paged_version_.value_or(0), content);
}

// Each change raises the version by one, so a gap is somebody else's.
void KernelPages::note_own_changes(size_t count, Version content) {
  seen_pages.note_own_changes(count, content);
  const MutexLock lock(mutex_);
  if (paged_version_ == content - count) paged_version_ = content;
}

void KernelPages::note_pages_refused() {
  const MutexLock lock(mutex_);
  paged_version_ = 0;
}

bool KernelPages::may_pages_lack(Version content) {
  const MutexLock lock(mutex_);
  return paged_version_ && content > *paged_version_;
}

}  // namespace ahead::client::mount
