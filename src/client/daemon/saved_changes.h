// What a colleague or a job has done, as a watcher would put it: see fuse/inotify/watchers.h. It is
// worked out from the change stream and from verdicts, and so is never a guess.
#pragma once

#include <optional>
#include <span>

#include "wire/protocol/messages.h"

namespace ahead::client {

class Index;

struct Versions {
  static Versions of(const Inode& inode) {
    return {inode.version, inode.content_version, inode.access_version};
  }
  // Whether it has had more changes than those of its bytes or names.
  bool has_new_attributes(const Versions& before) const {
    return all - content > before.all - before.content;
  }

  Version all = 0, content = 0, access = 0;
};

struct SavedChange {
  enum class Kind : uint8_t {
    name,
    content,
    attributes,
    close,  // by its writers
    gap,    // any number of changes may have gone untold
  };

  Kind kind{};
  Ino folder{};  // Ino::none if it is not known where the inode is
  Ino ino{};     // Ino::none if the name has gone
  bool is_folder = false;
  // Of the inode, afterwards. A new name has none if news of its file's content follows.
  std::optional<Versions> versions;
  bool is_by_mount = false;  // so the kernel has told its watchers already

  // For Kind::close.
  Time closed_at = 0;
  bool is_for_one_folder = false;  // of those that the file has a name in
  bool is_stored = false;          // it comes from the servers' store, and may be of any age

  // The rest is for Kind::name.
  std::string name;
  std::string former_name;    // if the inode has been renamed within the folder
  std::optional<Ino> before;  // what the name led to, if that is known
  bool was_folder = false;
  bool was_last_name = false;  // of `before`
  Version names_version = 0;   // of the folder, afterwards, or 0
};

// What Client::refresh has found.
struct Refreshed {
  std::vector<Ino> gone;  // or out of reach
  std::vector<SavedChange> closes;
};

// Makes one change of each two by which an inode has lost a name and got another in that folder.
void join_renames(std::vector<SavedChange>& changes);

// Before the index has taken these in. Names come first.
std::vector<SavedChange> saved_changes(const Index& index, const Facts& facts,
                                       std::span<const Inode> inodes, bool is_by_mount);
std::vector<SavedChange> saved_closes(const Index& index, std::span<const ClosedFile> files);

}  // namespace ahead::client
