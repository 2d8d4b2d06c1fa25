#include "run/state/unanswered_write.h"

#include <fcntl.h>

#include <algorithm>

#include "run/state/mount_errors.h"

namespace ahead::run {
namespace {

// A sharer whose place lies before ours may have yet to fill it.
long size_once_reached(long file, uint64_t offset, int most_pauses) {
  constexpr timespec kPause = to_span(100 * kMillisecond);
  for (int pauses = 0;; pauses++, sys(SYS_nanosleep, &kPause, 0)) {
    struct statx now {};
    const long looked =
        sys(SYS_statx, file, "", AT_EMPTY_PATH | AT_STATX_FORCE_SYNC, STATX_SIZE, &now);
    if (looked < 0) return looked;
    if (now.stx_size >= offset || pauses == most_pauses) return static_cast<long>(now.stx_size);
  }
}

}  // namespace

long count_same(long file, uint64_t offset, const char* bytes, size_t length) {
  char found[kPage];
  for (size_t same = 0;;) {
    const long got =
        sys(SYS_pread64, file, found, std::min(sizeof found, length - same), offset + same);
    if (got < 0 && got != -EBADF) return got;
    if (got <= 0) return static_cast<long>(same);
    for (const char byte : std::span(found, got)) {
      if (byte != (bytes ? bytes[same] : 0)) return static_cast<long>(same);
      same++;
    }
  }
}

long UnansweredWrite::look_in(long file) const {
  constexpr int kMostPauses = 100;
  const long found_size = size_once_reached(file, offset, is_claimed ? kMostPauses : 0);
  if (found_size < 0) return found_size;
  const auto size = static_cast<uint64_t>(found_size);

  uint64_t length = 0, saved = answered;
  for (const iovec& part : parts) {
    const uint64_t start = std::exchange(length, length + part.iov_len);
    if (saved < start || saved >= length) continue;
    const char* const rest = static_cast<const char*>(part.iov_base) + (saved - start);
    const long same = count_same(file, offset + saved, rest, length - saved);
    if (same < 0) return same;
    saved += same;
  }
  if (length > 0 && saved == length) return kSaved;
  if (length <= kPage) saved = answered;  // the mount saves a short write whole, or not at all
  // An empty file proves nothing, as to empty it is a usual answer.
  if (size == offset + saved && size > 0) return kMayBeRepeated;
  if (!is_claimed || length == 0 || size <= offset + length) return kUnknown;
  const long zeros = count_same(file, offset + saved, nullptr, length - saved);
  if (zeros < 0) return zeros;
  return saved + zeros == length ? kMayBeRepeated : kUnknown;
}

}  // namespace ahead::run
