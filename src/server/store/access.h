// What a user may reach by inode number. Every fetch, guess, mutation, lock, lease and notification
// names inodes by number, and numbers are easy to guess, so each of them asks Reach first.
//
// A number is good for exactly what a path would be good for now:
//
//  1. Every folder above one of the inode's names, up to the root, lets the user search it. Owning
//     a folder counts as having every right to it, since its owner could chmod it. Owning something
//     further down counts for nothing: an engineer who has left a project still owns files in it.
//  2. The user could have found each name on the way. Where a folder can be searched but not listed
//     (mode 0711), the name is the secret. The connection must then have looked that name up, or
//     hold a handle for the inode that is no older than the name (see handles.h).
//  3. A removed inode has no name. It is kept for those who have it open, so it needs a handle or
//     ownership, and its last folder must still pass the first two rules. A name that is removed
//     while the inode has others leads to it in the same way, and for as long.
//
// The folders above a volume's root belong to other volumes. It keeps copies of their rows, called
// ghosts, so the same rules hold across the boundary without a question to another server.
//  4. An inode in a snapshot must pass those rules as things stood then, and today's walls too. The
//     user must still have the rights to read and search it that they had then, and be able to get
//     to where it is now. For one that has been removed, its last mode and place count.
//
// Whatever is out of reach is answered exactly as if it did not exist.
//
// No decision outlasts the request or batch for which it was made, and a handle grants no right.
// So a chmod, a setfacl, a move, or a change in the user's groups takes effect with the next
// message.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <functional>

#include "server/store/handles.h"
#include "server/store/lists.h"

namespace ahead::server {

// What a user can do with a folder that they have reached.
enum class Passage : uint8_t { closed, search_only, listable };
Passage passage_through(const Identity& user, const InodeRow& folder);

// Remembers what it has found out about folders, so it must not outlive one request or batch. The
// batch's own mutations cannot close a folder to its user, so what it found open stays open.
class Reach {
 public:
  // Null if there is no such inode. A row need last only until the next call.
  using Rows = std::function<const InodeRow*(Ino)>;

  Reach(const Identity& user, const Handles& handles, Rows rows)
      : user_(user), handles_(handles), rows_(std::move(rows)) {}

  bool reaches(const InodeRow& row);
  // The fourth rule alone. A caller that has looked the inode up in a folder needs only this.
  bool is_walled_off(const InodeRow& row) {
    return is_frozen(row.inode.ino) && fails_today(judged_for(user_, row));
  }
  // Whether the user may look up names in it.
  bool searches(const InodeRow& folder);
  // The first folder with a name of the inode through which the user reaches it, or Ino::none.
  Ino way_to(const InodeRow& row);

  // Leaves only the rule about folders' modes. It is for a question about a user who is not asking,
  // and so has had no occasion to present handles.
  void assume_all_names_known() { knows_all_names_ = true; }

  // The user has given a name of the inode, and so needs no handle for it.
  void note_named(Ino ino);
  // The same, for a name that was found in `folder`. It does nothing if that can be listed.
  void note_named_in(const InodeRow& folder, Ino ino) {
    if (passage_through(user_, folder) == Passage::search_only) note_named(ino);
  }
  // The caller gives the connection handles for these, once their rows are no longer tentative.
  const absl::flat_hash_set<Ino>& named() const { return named_; }

  // Calls `visit` with each folder on which a positive answer has depended.
  void for_each_open_folder(const auto& visit) const {
    for (const auto& [folder, passage] : open_) visit(folder);
  }

 private:
  Passage passage_to_children_of(Ino folder);
  bool knows_name(Ino ino, Version named_at) const;
  bool fails_today(Inode then);
  const InodeRow* latest_row(Ino live);
  bool is_open_today(SnapshotSlot slot, Ino folder, Ino child, Version named_at);

  const Identity& user_;
  const Handles& handles_;
  Rows rows_;
  absl::flat_hash_map<Ino, Passage> open_;  // folders that the user reaches, and may search
  absl::flat_hash_set<Ino> closed_;         // so that a deep tree behind a wall is climbed once
  absl::flat_hash_set<Ino> named_;
  absl::flat_hash_map<Ino, bool> placed_openly_;  // today; by a folder's number in a snapshot
  bool knows_all_names_ = false;
};

// As in NFS, an owner may always read, and so may one who may run it.
bool may_read_content(const Identity& user, const InodeRow& row);

// As judged_for(), and without its content's hash, if that would give something away.
Inode shown_to(const Identity& user, const InodeRow& row);

}  // namespace ahead::server
