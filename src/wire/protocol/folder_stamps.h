// A stamp lets the sequencer pass all of a batch's guesses about one directory by looking at one or
// two rows. See journal/folder-stamps.md.
//
// A stamp is made of versions, so a client works it out from its cache and needs no news of it.
// `names` is the directory's content_version, which fixes its names. `files` is the sum of the
// versions of the files that those names lead to. Versions only rise, and a cache holds only saved
// state, so no cached version is above the true one. If the sums are equal, each version is too.
//
// The guesses stay in the batch. If a stamp has moved, the sequencer checks them one by one in the
// same round trip, so a batch gets the same verdict with its stamps as without.
#pragma once

#include <optional>
#include <vector>

#include "fs/inode.h"
#include "wire/protocol/version.h"

namespace ahead::inline wire {

inline constexpr FormatVersion kFolderStampsVersion = 13;
// The servers keep no sum for a directory with more names, or with a file that has more links.
inline constexpr size_t kMaxNamesInSummedFolder = 4096, kMaxLinksOfSummedFile = 8;
inline constexpr size_t kMaxStampsPerBatch = 4096;

struct FolderStamp {
  Ino folder{};
  Version names = 0;
  std::optional<Version> files;  // a file counts once for each name; a subdirectory does not

  AHEAD_FIELDS(folder, names, files)
};

struct FolderStamps {
  // Null if no stamp stands for that step.
  const FolderStamp* of_step(size_t step) const {
    const size_t number = step < numbers.size() ? numbers[step] : 0;
    return number == 0 || number > folders.size() ? nullptr : &folders[number - 1];
  }

  std::vector<FolderStamp> folders;
  // For each step, 0 or one more than the index of the stamp. The client vouches that the step is a
  // guess about a name or a file there, and is right in the state that the stamp describes.
  std::vector<uint16_t> numbers;

  AHEAD_FIELDS(folders, numbers)
};

}  // namespace ahead::inline wire
