#include "client/fuse/dot_dot.h"

#include <algorithm>

#include "base/log.h"
#include "client/fuse/lookup_prediction.h"

namespace ahead::client::mount {

std::vector<Ino> DotDotGuesses::lineage(const CallPath& path, size_t climbs) const {
  if (path.text.starts_with('/')) return {};
  std::string link = path.start == AT_FDCWD ? concat("/proc/", thread_, "/cwd")
                                            : concat("/proc/", thread_, "/fd/", path.start);
  std::vector<Ino> folders;
  for (; folders.size() <= climbs; link += "/..") {
    const std::optional<KernelInode> at = kernel_inode(link);
    if (!at || at->device != device_ || at->ino == kByInodeIno) break;
    folders.push_back(at->ino);
    if (at->is_mount_root) break;
  }
  return folders;
}

std::vector<Guess> DotDotGuesses::guess(const SystemCall& call, std::span<const CallPath> paths) {
  guesses_.clear();
  for (const CallPath& path : call.paths) {
    const size_t climbs = heights_of(path.text, paths.subspan(call.paths.size())).back();
    if (climbs == 0) continue;
    const std::vector<Ino> folders = lineage(path, climbs);
    for (size_t i = 1; i < folders.size(); i++) {
      // The server confirms no name in a folder that is closed or gone.
      const Result<Inode> folder = share_.inode(folders[i - 1]);
      if (!folder && folder.error().code == ESTALE) {
        // This guess fails, as it should: the kernel cannot be shown the true parent.
        if (has_left(folders[i - 1], folders[i]))
          guesses_.push_back({Aspect::name, folders[i - 1], "..", uint64_t(folders[i])});
        continue;
      }
      if (!folder || !share_.user().may(X_OK, *folder)) break;
      guesses_.push_back({Aspect::name, folder->ino, "..", static_cast<uint64_t>(folders[i])});
    }
  }
  return guesses_;
}

bool DotDotGuesses::has_left(Ino folder, Ino parent) const {
  const std::optional<std::string> name = dentries_.last_name_of(folder);
  if (!name || name->empty()) return false;
  const Result<Inode> there = share_.fresh_name(parent, *name);
  return there && there->ino != folder;
}

bool DotDotGuesses::led_astray(Ino folder, const SystemCall& call,
                               std::span<const CallPath> paths) const {
  const auto moved = [this](const Guess& climb) { return dentries_.has_just_moved(climb.ino); };
  if (std::ranges::none_of(guesses_, moved)) return false;
  const std::span symlinks = paths.subspan(call.paths.size());
  return std::ranges::none_of(call.paths, [&](const CallPath& path) {
    const std::vector<size_t> heights = heights_of(path.text, symlinks);
    const std::vector<Ino> folders = lineage(path, heights.back());
    if (folder == Ino::root && !symlinks.empty()) return true;
    return std::ranges::any_of(heights, [&](size_t height) {
      return folder == (height < folders.size() ? folders[height] : Ino::root);
    });
  });
}

void DotDotGuesses::correct() {
  for (const Guess& guess : guesses_) {
    const Result<Inode> folder = share_.inode(guess.ino);
    if (folder && folder->parent != Ino{guess.value}) dentries_.correct_now(guess.ino);
  }
}

}  // namespace ahead::client::mount
