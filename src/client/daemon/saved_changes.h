// What a colleague or a job has done, as a watcher would put it: see client/fuse/watchers.h. It is
// worked out from the change stream and from verdicts, and so is never a guess.
#pragma once

#include <optional>
#include <span>

#include "wire/protocol/messages.h"

namespace ahead::client {

class Index;

struct SavedChange {
  enum class Kind : uint8_t {
    name,
    content,
    attributes,
    close,  // by its writers; `version` is then that of the content
    gap,    // any number of changes may have gone untold
  };

  Kind kind{};
  Ino folder{};  // Ino::none if it is not known where the inode is
  Ino ino{};     // Ino::none if the name has gone
  bool is_folder = false;
  Version version = 0;       // of the inode, afterwards
  bool is_by_mount = false;  // so the kernel has told its watchers already

  // The rest is for Kind::name.
  std::string name;
  std::string former_name;    // if the inode has been renamed within the folder
  std::optional<Ino> before;  // what the name led to, if that is known
  bool was_folder = false;
  bool was_last_name = false;  // of `before`
};

// Before the index has taken these in. Names come first.
std::vector<SavedChange> saved_changes(const Index& index, const Facts& facts,
                                       std::span<const Inode> inodes, bool is_by_mount);
std::vector<SavedChange> saved_closes(const Index& index, std::span<const ClosedFile> files);

}  // namespace ahead::client
