#include "client/fuse/pages/lookers.h"

#include <fuse_lowlevel.h>

#include <thread>

#include "base/durable.h"
#include "base/log.h"
#include "base/proc.h"
#include "client/fuse/caller/system_call.h"
#include "client/fuse/kernel/self_access.h"

namespace ahead::client::mount {
namespace {

bool has(std::string_view text, std::string_view part) { return text.find(part) != text.npos; }

bool is_running(pid_t thread) {
  const auto status = ProcStatus::read(thread);
  return status && status->state() == 'R';
}

// Returns false at once if the thread has ended, or is asleep for anything but a page. While none
// of this file's is busy, it soon gives up: the page may be another file system's, which hangs.
bool await_its_page(pid_t thread, const std::atomic<int>& busy_pages, fuse_session* session) {
  constexpr int kMostBlindLooks = 200;
  std::optional<std::pair<uint64_t, uint64_t>> first_count;
  for (int blind_looks = 0; blind_looks < kMostBlindLooks && !fuse_session_exited(session);
       std::this_thread::sleep_for(std::chrono::milliseconds(1))) {
    const Result<std::string> place = read_file(concat("/proc/", thread, "/wchan"));
    const auto status = ProcStatus::read(thread);
    if (!place || !status) return false;
    if (status->state() == 'R') return true;
    if (status->state() != 'D') return false;
    const std::pair count(status->number("voluntary_ctxt_switches"),
                          status->number("nonvoluntary_ctxt_switches"));
    if (!first_count) first_count = count;
    if (count != *first_count) return true;
    // The place is "0" until the scheduler has taken a sleeper off its queue.
    if (*place != "0" && !has(*place, "folio") && !has(*place, "_page")) return false;
    if (*place == "0" || busy_pages == 0) blind_looks++;
  }
  return false;
}

}  // namespace

void Lookers::await(const SelfAccess& own, fuse_session* session) {
  const auto gives_up = [session] { return fuse_session_exited(session); };
  threads_.forget_if([&](pid_t thread) {
    // The ticks of its many siblings make a thread of ours seem to be back in its program.
    while (await_turn_of(thread, gives_up) && own.is(thread) && is_running(thread)) continue;
    return true;
  });
}

void Lookers::note_size_given(uint64_t size) {
  const MutexLock lock(mutex_);
  if (size < largest_) cut_to_ = std::min(cut_to_, size);
  largest_ = std::max(largest_, size);
}

void Lookers::note_resize(uint64_t size) {
  const MutexLock lock(mutex_);
  largest_ = size;
}

bool Lookers::note_growth(uint64_t end) {
  const MutexLock lock(mutex_);
  largest_ = std::max(largest_, end);
  if (end <= cut_to_) return false;
  cut_to_ = UINT64_MAX;
  return true;
}

std::shared_ptr<void> Lookers::note_busy_page() {
  busy_pages_++;
  return {this, [](Lookers* self) { self->busy_pages_--; }};
}

void Lookers::await_even_asleep(fuse_session* session) {
  // One that has gone on to read a long file waits for page after page.
  constexpr int kMostSleeps = 8;
  const auto gives_up = [session] { return fuse_session_exited(session); };
  threads_.forget_if([&](pid_t thread) {
    bool is_back = false;
    for (int sleeps = 0; sleeps < kMostSleeps; sleeps++) {
      if (!await_turn_of(thread, gives_up, &is_back) || is_back ||
          !await_its_page(thread, busy_pages_, session))
        break;
    }
    return true;
  });
}

}  // namespace ahead::client::mount
