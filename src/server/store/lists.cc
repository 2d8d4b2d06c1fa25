#include "server/store/lists.h"

namespace ahead::server {
namespace {

// Linux ignores the ids of entries that name nobody, and shows them all alike.
std::string tidied(std::string_view given) {
  std::string list(count_entries(given) > 0 ? given : "");
  for (size_t i = 0; i < count_entries(list); i++) {
    const ListEntry entry = entry_at(list, i);
    if (!entry.is_named()) set_entry_at(list, i, {.tag = entry.tag, .rights = entry.rights});
  }
  return list;
}

}  // namespace

Inode judged_for(const Identity& user, const InodeRow& row) {
  Inode inode = row.inode;
  if (row.lists && !row.lists->access.empty() && !user.owns(inode))
    inode.granted = granted_by(row.lists->access, inode.gid, user);
  return inode;
}

// A client before version 9 is shown a mode that is safe for anybody, and guesses a bare version.
bool is_right(const Guess& guess, const Identity& user, const InodeRow& row) {
  return guess.value == version_of(row.inode, guess.aspect) ||
         (row.lists && guess.value == version_of(judged_for(user, row), guess.aspect));
}

AccessLists lists_of(const InodeRow& row) { return row.lists ? *row.lists : AccessLists{}; }

void tell_lists(const InodeRow& row, std::vector<ListsOf>& told) {
  if (row.lists) told.push_back({row.inode.ino, row.inode.access_version, *row.lists});
}

void give_lists(InodeRow& row, AccessLists lists) {
  if (is_extended(lists.access)) {
    give_mode(lists.access, row.inode.mode);
  } else {
    lists.access.clear();
  }
  for (const ListKind kind : kListKinds) summarise(row.inode, kind, lists[kind]);
  row.lists = lists.empty() ? std::nullopt : std::optional(std::move(lists));
}

AccessLists inherited_by(const Inode& created, const InodeRow& folder) {
  const std::string& defaults = folder.lists->defaults;
  return {.access = defaults, .defaults = created.is_folder() ? defaults : ""};
}

void edit_lists(InodeRow& row, const Mutation& mutation) {
  const std::optional<ListKind> kind = mutation.list_kind();
  if (!kind && !(row.lists && mutation.verb == Verb::set_attributes)) return;
  AccessLists lists = lists_of(row);
  if (kind) lists[*kind] = tidied(mutation.data);
  give_lists(row, std::move(lists));
}

Ancestor ancestor_of(const InodeRow& folder) {
  return {.inode = folder.inode, .named_at = folder.named_at, .lists = lists_of(folder)};
}

void copy_to_ghost(const Ancestor& folder, InodeRow& ghost) {
  ghost.inode = folder.inode;
  ghost.named_at = folder.named_at;
  give_lists(ghost, folder.lists);
}

Wall wall_of(const InodeRow& folder) {
  return {.mode = folder.inode.mode_without_list(),
          .uid = folder.inode.uid,
          .gid = folder.inode.gid,
          .list = lists_of(folder).access};
}

InodeRow row_of(const Wall& wall) {
  InodeRow row{.inode = {.mode = wall.mode, .uid = wall.uid, .gid = wall.gid}};
  if (wall.list.empty()) return row;
  row.inode.mode |= mode_of_list(wall.list);
  give_lists(row, {.access = wall.list});
  return row;
}

}  // namespace ahead::server
