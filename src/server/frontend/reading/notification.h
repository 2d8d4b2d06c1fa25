#pragma once

#include <absl/container/btree_map.h>

#include <map>

#include "server/store/state.h"
#include "wire/net/message.h"

namespace ahead::server {

// One folder's changes, as the Changes message that each user may see.
class Notification {
 public:
  // `inodes` says whether the content of each changed. Sends at most `content_budget` of those.
  Notification(const State& state, Ino folder, Names names,
               const absl::btree_map<Ino, bool>& inodes, uint64_t content_budget);

  // Null if the user could not list the folder.
  const Message* for_user(const Identity& user);

 private:
  struct Item {
    Inode inode;
    std::string content;
  };

  const State& state_;
  std::vector<Inode> path_;  // the folder, then those above it
  Names names_;
  std::vector<Item> items_;
  std::map<std::vector<bool>, Message> editions_;  // by which items' contents may be read
};

}  // namespace ahead::server
