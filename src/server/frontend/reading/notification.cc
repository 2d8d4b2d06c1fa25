#include "server/frontend/reading/notification.h"

#include <unistd.h>

#include <algorithm>

#include "server/store/access.h"

namespace ahead::server {

const InodeRow* Notification::folder_row(Ino ino) {
  const auto [at, added] = folders_.try_emplace(ino);
  if (added) at->second = state_.get(inode_key(ino));
  return at->second ? &*at->second : nullptr;
}

bool Notification::may_hear(const Identity& user, const Handles& handles) {
  const InodeRow* const row = folder_row(folder_);
  return row && may(user, R_OK, *row) &&
         Reach(user, handles, [this](Ino ino) { return folder_row(ino); }).searches(*row);
}

void Notification::fill(Names names, const absl::btree_map<Ino, bool>& inodes,
                        uint64_t content_budget) {
  names_ = std::move(names);
  std::ranges::reverse(names_.names);
  std::ranges::stable_sort(names_.names, {}, &Name::name);
  names_.names.erase(std::ranges::unique(names_.names, {}, &Name::name).begin(),
                     names_.names.end());

  for (const auto& [ino, content_changed] : inodes) {
    const auto row = state_.get(inode_key(ino));
    // It may since have moved to where this folder's watchers cannot look.
    if (!row || (ino != folder_ && !row->lives_in(folder_))) continue;
    Item& item = items_.emplace_back(Item{{.inode = row->inode, .lists = row->lists}});
    const Inode& inode = row->inode;
    if (!content_changed || inode.links == 0 || inode.content.empty()) continue;
    if (inode.size > std::min(kSmallContentBytes, content_budget)) continue;
    content_budget -= inode.size;
    if (auto bytes = state_.chunk(inode.content)) item.content = std::move(*bytes);
  }
}

void Notification::add_closes(const absl::btree_map<Ino, ClosedFile>& closed) {
  for (const auto& [ino, file] : closed) {
    const auto row = state_.get(inode_key(ino));
    if (row && row->inode.links > 0 && row->lives_in(folder_) &&
        row->inode.content_version == file.content)
      closed_.push_back(file);
  }
}

const Message* Notification::for_user(const Identity& user, Handles& handles) {
  if (!state_.sound()) return nullptr;
  std::vector<Shown> shown;
  for (const auto& [row, content] : items_) {
    const Inode& inode = row.inode;
    // Telling of a removed file would hand out a handle for it, even for an O_TMPFILE.
    if (inode.links == 0 && !user.owns(inode) && !handles.holds(inode.ino, 0)) {
      shown.push_back(Shown::as_gone);
    } else {
      shown.push_back(may_read_content(user, row) ? Shown::content : Shown::attributes);
    }
  }
  Edition edition{shown, {}};
  for (const Item& item : items_) {
    if (item.row.lists) edition.second.push_back(judged_for(user, item.row).granted);
  }
  if (const auto made = editions_.find(edition); made != editions_.end()) return &made->second;

  Changes changes{.point = point_, .closed = closed_};
  if (!names_.names.empty()) changes.facts.names = {names_};
  for (size_t i = 0; i < items_.size(); i++) {
    const auto& [row, content] = items_[i];
    if (shown[i] == Shown::as_gone) {
      changes.facts.gone.push_back(row.inode.ino);
      continue;
    }
    changes.facts.inodes.push_back(shown_to(user, row));
    offer_lists(row, changes.facts.lists);
    if (shown[i] == Shown::content && !content.empty()) {
      changes.facts.chunks.push_back({ChunkKind::whole, content});
    }
  }
  handles.load_secret(state_);
  handles.sign(changes.facts.inodes);
  return &editions_.emplace(std::move(edition), encode(ToClient{std::move(changes)})).first->second;
}

}  // namespace ahead::server
