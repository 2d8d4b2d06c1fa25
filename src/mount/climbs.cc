#include "mount/climbs.h"

#include <fcntl.h>

#include "base/log.h"
#include "mount/foresight.h"

namespace ahead::mount {
namespace {

// From the kernel's climb to its next request: microseconds, unless the caller is descheduled.
constexpr std::chrono::seconds kLongestWalk{5};

}  // namespace

std::vector<Guess> Climbs::guess(const SystemCall& call, std::span<const CallPath> paths) {
  guesses_.clear();
  for (const CallPath& path : call.paths) {
    const size_t climbs = climbs_out(path.text, paths.subspan(call.paths.size()));
    if (climbs == 0) continue;
    guess_from(path.start == AT_FDCWD ? concat("/proc/", thread_, "/cwd")
                                      : concat("/proc/", thread_, "/fd/", path.start),
               climbs);
  }
  return guesses_;
}

void Climbs::guess_from(std::string path, size_t climbs) {
  std::optional<KernelInode> at = kernel_inode(path);
  for (; climbs > 0 && at && at->device == device_ && !at->is_mount_root; climbs--) {
    const Ino ino = at->ino;
    at = kernel_inode(path += "/..");
    // The server confirms no name in a folder that is closed or gone.
    const Result<Inode> folder = share_.inode(ino);
    if (!at || at->ino == kByInodeIno || !folder || !share_.user().may(X_OK, *folder)) return;
    guesses_.push_back({Aspect::name, ino, "..", static_cast<uint64_t>(at->ino)});
    const Places::Clock::time_point moved = places_.moved_at(ino);
    doubtful_ |= moved > std::max(corrected_at_, Places::Clock::now() - kLongestWalk);
  }
}

void Climbs::correct() {
  for (const Guess& guess : std::exchange(guesses_, {})) {
    const Result<Inode> folder = share_.inode(guess.ino);
    if (folder && folder->parent != Ino{guess.value}) places_.correct_now(guess.ino);
  }
  // The next walk begins after whatever has moved by now.
  corrected_at_ = Places::Clock::now();
  doubtful_ = false;
}

}  // namespace ahead::mount
