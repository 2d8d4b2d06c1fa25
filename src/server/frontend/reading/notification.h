#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/node_hash_map.h>

#include <map>

#include "server/store/handles.h"
#include "wire/net/message.h"

namespace ahead::server {

// One folder's changes, as the Changes message that each user may see. Users who are shown the same
// share one message.
class Notification {
 public:
  // `state` shows nothing later than `point`.
  Notification(const State& state, Ino folder, LogPoint point = {})
      : state_(state), folder_(folder), point_(point) {}

  // Whether the user could list the folder, and look at what is in it.
  bool may_hear(const Identity& user, const Handles& handles);

  // `inodes` says whether the content of each changed. Sends at most `content_budget` of those.
  void fill(Names names, const absl::btree_map<Ino, bool>& inodes, uint64_t content_budget);
  void add_closes(const absl::btree_map<Ino, ClosedFile>& closed);
  // For a user who may_hear() it. Null if the store is damaged.
  const Message* for_user(const Identity& user, Handles& handles);

 private:
  struct Item {
    InodeRow row;
    std::string content;
  };
  enum class Shown : uint8_t { as_gone, attributes, content };
  // How each item is shown, and what each access list among them grants.
  using Edition = std::pair<std::vector<Shown>, std::vector<uint8_t>>;

  const InodeRow* folder_row(Ino ino);

  const State& state_;
  const Ino folder_;
  const LogPoint point_;
  absl::node_hash_map<Ino, std::optional<InodeRow>> folders_;  // it, and those above it
  Names names_;
  std::vector<ClosedFile> closed_;
  std::vector<Item> items_;
  std::map<Edition, Message> editions_;
};

}  // namespace ahead::server
