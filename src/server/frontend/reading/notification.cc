#include "server/frontend/reading/notification.h"

#include <unistd.h>

#include <algorithm>

#include "server/store/access.h"

namespace ahead::server {

Notification::Notification(const State& state, Ino folder, Names names,
                           const absl::btree_map<Ino, bool>& inodes, uint64_t content_budget)
    : state_(state), names_(std::move(names)) {
  for (auto row = state.get(inode_key(folder)); row;
       row = state.get(inode_key(row->inode.parent))) {
    path_.push_back(row->inode);
    if (row->inode.ino == Ino::root) break;
  }

  std::ranges::reverse(names_.names);
  std::ranges::stable_sort(names_.names, {}, &Name::name);
  names_.names.erase(std::ranges::unique(names_.names, {}, &Name::name).begin(),
                     names_.names.end());

  for (const auto& [ino, content_changed] : inodes) {
    const auto row = state.get(inode_key(ino));
    // It may since have moved to where this folder's watchers cannot look.
    if (!row || (ino != folder && !row->lives_in(folder))) continue;
    Item& item = items_.emplace_back(Item{row->inode});
    const Inode& inode = item.inode;
    if (!content_changed || inode.links == 0 || inode.content.empty()) continue;
    if (inode.size > std::min(kSmallContentBytes, content_budget)) continue;
    content_budget -= inode.size;
    if (auto bytes = state.chunk(inode.content)) item.content = std::move(*bytes);
  }
}

const Message* Notification::for_user(const Identity& user) {
  if (path_.empty() || !user.may(R_OK, path_[0]) || !state_.sound()) return nullptr;
  for (const Inode& above : path_) {
    if (!user.may(X_OK, above)) return nullptr;
    if (user.owns(above)) break;
  }
  std::vector<bool> readable;
  for (const Item& item : items_) readable.push_back(may_read_content(user, item.inode));
  if (const auto made = editions_.find(readable); made != editions_.end()) return &made->second;

  Changes changes;
  if (!names_.names.empty()) changes.facts.names = {names_};
  for (const Item& item : items_) {
    changes.facts.inodes.push_back(shown_to(user, item.inode));
    if (item.content.empty() || !may_read_content(user, item.inode)) continue;
    changes.facts.chunks.push_back({ChunkKind::whole, item.content});
  }
  return &editions_.emplace(readable, encode(ToClient{std::move(changes)})).first->second;
}

}  // namespace ahead::server
