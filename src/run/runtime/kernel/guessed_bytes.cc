#include "run/runtime/kernel/guessed_bytes.h"

#include <sys/mman.h>

#include "run/runtime/kernel/pointers.h"

namespace ahead::run {

namespace {

// A large buffer is usually new, and its copy then takes no memory.
void copy_all_but_zeros(std::span<const char> from, char* to) {
  for (size_t at = 0; at < from.size(); at += kPage) {
    const size_t size = std::min<size_t>(kPage, from.size() - at);
    if (memcmp(&from[at], to + at, size) != 0) memcpy(to + at, &from[at], size);
  }
}

}  // namespace

void GuessedBytes::keep(std::span<char> bytes) {
  if (bytes.data() != buffer_.data()) return;
  const size_t good = readable_bytes(bytes.data(), bytes.size());
  if (good <= overwritten_) return;
  overwritten_ = good;
  const long room =
      sys(SYS_mmap, 0, overwritten_, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (room < 0) return;
  auto* const copy = reinterpret_cast<char*>(room);
  const std::span<const char> more = bytes.first(overwritten_).subspan(kept_.size());
  copy_all_but_zeros(kept_, copy);
  try_using(more, [&] { copy_all_but_zeros(more, copy + kept_.size()); });
  if (!kept_.empty()) sys(SYS_munmap, kept_.data(), kept_.size());
  kept_ = {copy, overwritten_};
}

long GuessedBytes::put_back(long result, size_t header) {
  if (await_verdict() < 0) result = kRestart;
  const size_t returned = result < 0 ? 0 : header + result;
  if (result == kRestart && kept_.size() < overwritten_)
    die("no memory was left to take back a read; run the job with `ahead run --wait`");
  if (returned < kept_.size())
    give_bytes(&buffer_[returned], &kept_[returned], kept_.size() - returned);
  if (!kept_.empty()) sys(SYS_munmap, kept_.data(), kept_.size());
  return result;
}

}  // namespace ahead::run
