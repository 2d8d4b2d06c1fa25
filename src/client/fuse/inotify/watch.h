// What the watchers of one file or folder have been told, and how the cache differs from that.
#pragma once

#include <set>

#include "client/fuse/lookup/dentry_tracker.h"

namespace ahead::client::mount {

struct Watch {
  struct Entry {
    Ino ino{};
    bool is_folder = false;
    std::optional<Versions> versions;
    bool was_written = false;       // since the watch was set
    std::optional<Version> closed;  // the content of the last close that has been dealt with
  };

  // By the cache, which first gets the folder's names if it lacks them.
  static Result<Watch> on(Share& share, const Inode& inode);

  // What must have happened, to lead to `now`.
  std::vector<SavedChange> changes_until(const Watch& now) const;

  Entry own;
  std::map<std::string, Entry> entries;
  Version names_compared = 0;  // the folder's, when its names were last found to be as told
  // The names that differed at the last check. The empty one stands for its own inode.
  std::set<std::string> doubted;

  Place place;             // by which it was reached, if that is known
  std::vector<Ino> above;  // the folders over it in its volume, nearest first
  std::optional<std::string> path;

  Time set_at = 0;  // by Client::now()
  Clock::time_point since;
};

}  // namespace ahead::client::mount
