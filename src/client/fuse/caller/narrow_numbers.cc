#include "client/fuse/caller/narrow_numbers.h"

#include <fcntl.h>
#include <xxhash.h>

#include "base/fd.h"
#include "base/log.h"

namespace ahead::client::mount {

uint64_t NarrowNumbers::of(Ino ino) {
  constexpr uint64_t kFirst = uint64_t{1} << 31, kRunLength = 256, kRuns = kFirst / kRunLength;
  const auto number = static_cast<uint64_t>(ino);
  if (number < kFirst) return number;
  const uint64_t run = number / kRunLength;
  const MutexLock lock(mutex_);
  for (uint64_t place = XXH3_64bits(&run, sizeof run) % kRuns;; place = (place + 1) % kRuns) {
    if (runs_.size() == kRuns / 2 && !runs_.contains(place)) return number;
    if (runs_.try_emplace(place, run).first->second == run)
      return kFirst + place * kRunLength + number % kRunLength;
  }
}

void fit_to_32_bits(struct statvfs& space) {
  for (; space.f_blocks > UINT32_MAX; space.f_bsize = space.f_frsize *= 2) {
    for (auto* count :
         {&space.f_blocks, &space.f_bfree, &space.f_bavail, &space.f_files, &space.f_ffree})
      *count /= 2;
  }
}

// Unlike its system call, this can be read under Yama. The list begins with a small type and a
// value that is not 0, which in a 32-bit program share the first eight bytes.
bool is_32_bit_program(pid_t thread) {
  const Fd list(open(concat("/proc/", thread, "/auxv").c_str(), O_RDONLY | O_CLOEXEC));
  uint64_t first = 0;
  return read(list.get(), &first, sizeof first) == sizeof first && first > UINT32_MAX;
}

}  // namespace ahead::client::mount
