#include "client/fuse/lookup/dot_dot.h"

#include <algorithm>

#include "base/log.h"
#include "client/fuse/lookup/lookup_prediction.h"
#include "fs/snapshot.h"

namespace ahead::client::mount {

std::vector<Ino> DotDotGuesses::lineage(const CallPath& path, size_t climbs) const {
  if (path.text.starts_with('/')) return {};
  std::string link = link_to_start(thread_, path.start);
  std::vector<Ino> folders;
  for (; folders.size() <= climbs; link += "/..") {
    const std::optional<KernelInode> at = kernel_inode(link);
    if (!at || at->device != device_ || at->ino == kByInodeIno) break;
    folders.push_back(at->ino);
    if (at->is_mount_root) break;
  }
  return folders;
}

bool DotDotGuesses::stays_on_mount(const CallPath& path, std::span<const CallPath> symlinks) const {
  const size_t climbs = heights_of(path.text, symlinks).back();
  return lineage(path, climbs).size() > climbs;
}

Result<Inode> DotDotGuesses::searched(Ino ino, bool fresh) const {
  Result<Inode> folder = share_.inode(ino, fresh);
  if (!folder || share_.user().may(X_OK, *folder)) return folder;
  return fresh ? Error{EACCES} : searched(ino, true);
}

Result<std::vector<Guess>> DotDotGuesses::guess(const SystemCall& call,
                                                std::span<const CallPath> paths, bool fresh) {
  guesses_.clear();
  std::vector<Guess> open;
  for (const CallPath& path : call.paths) {
    const size_t climbs = heights_of(path.text, paths.subspan(call.paths.size())).back();
    if (climbs == 0 && !stays_in_place(path.text)) continue;
    const std::vector<Ino> folders = lineage(path, climbs);
    if (folders.size() == 1 && starts_with_dots(path.text)) {
      const Result<Inode> only = searched(folders[0], fresh);
      if (!only && only.error().code != ESTALE) return only.error();
      if (only && !fresh) open.push_back(guess_about(*only, Aspect::access));
    }
    for (size_t i = 1; i < folders.size(); i++) {
      const Result<Inode> folder = searched(folders[i - 1], fresh);
      const int error = folder ? 0 : folder.error().code;
      if (error == ESTALE && dentries_.removed_from(folders[i - 1]) == folders[i]) continue;
      // The climb may never get to that folder, if one below it has been moved.
      if ((error == ESTALE || error == EACCES) && !fresh && i > 1) return guess(call, paths, true);
      if (error == ESTALE && !in_snapshot(folders[i - 1])) return Error{EACCES};
      AHEAD_TRY(folder);
      guesses_.push_back({Aspect::name, folder->ino, "..", static_cast<uint64_t>(folders[i])});
      const bool is_wrong = folder->parent != folders[i];
      if (!fresh || is_wrong) open.push_back(guesses_.back());
      if (fresh && is_wrong) break;
    }
  }
  return open;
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
