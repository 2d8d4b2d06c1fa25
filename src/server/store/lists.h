// Access lists in rows: see fs/access_list.h.
//
// A stored Inode with a list grants nothing to anybody but its owner and root. So whatever decides
// about a user takes the row, or the Inode that judged_for() makes of it.
#pragma once

#include <unistd.h>

#include "fs/rules.h"
#include "server/store/schema.h"

namespace ahead::server {

// The row's inode, with what its list grants to this user.
Inode judged_for(const Identity& user, const InodeRow& row);

inline bool may(const Identity& user, int wanted, const InodeRow& row) {
  return row.lists ? user.may(wanted, judged_for(user, row)) : user.may(wanted, row.inode);
}

// Whether the user may both list and search the folder, which two entries of a list may allow.
inline bool may_browse(const Identity& user, const InodeRow& folder) {
  return may(user, R_OK, folder) && may(user, X_OK, folder);
}

// For a guess about any aspect but a name.
bool is_right(const Guess& guess, const Identity& user, const InodeRow& row);

AccessLists lists_of(const InodeRow& row);
// Adds them, if it has any.
void tell_lists(const InodeRow& row, std::vector<ListsOf>& told);
// The same, for a message that cannot be split, and so leaves out those that would make it too
// long.
inline void offer_lists(const InodeRow& row, std::vector<ListsOf>& told) {
  if (told.size() < kMaxListsOffered) tell_lists(row, told);
}

// Gives the row these lists. The access list takes on the row's mode.
void give_lists(InodeRow& row, AccessLists lists);
// What a file that is made in `folder` starts with.
AccessLists inherited_by(const Inode& created, const InodeRow& folder);
// Follows edit() of a mutation's subject.
void edit_lists(InodeRow& row, const Mutation& mutation);

Ancestor ancestor_of(const InodeRow& folder);
// Gives the ghost of a folder its inode and lists.
void copy_to_ghost(const Ancestor& folder, InodeRow& ghost);
Wall wall_of(const InodeRow& folder);
// A row that lets pass those whom the wall does.
InodeRow row_of(const Wall& wall);

}  // namespace ahead::server
