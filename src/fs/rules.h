// The rules of the namespace, written once. plan() decides whether a mutation is allowed and what
// it touches; edit() then changes each inode. Edits are relative, so a client can apply a plan
// again after an earlier mutation of the same inode has been undone.
#pragma once

#include "fs/guess.h"
#include "fs/mutation.h"

namespace ahead::inline fs {

// The namespace as its owner knows it. Both calls return 0 or an errno, which plan() passes on.
class View {
 public:
  // Only the aspect named decides anything, so that is all a guessing client must guess.
  // ESTALE if there is no such inode.
  virtual int get(Ino ino, Aspect relied_on, Inode& inode) = 0;
  // Sets `found` to Ino::none if the name is absent. Never asked for "." or "..".
  virtual int find(Ino folder, std::string_view name, Ino& found) = 0;
  // What ".." leads to.
  virtual int parent_of(Ino folder, Ino& parent) = 0;

 protected:
  ~View() = default;
};

// How one inode is touched.
struct Touch {
  enum class Role : uint8_t {
    created,  // `mode`, `uid` and `gid` hold its first values
    folder,   // gains or loses names
    named,    // is linked, unlinked or moved
    subject,  // the mutation's own `ino`, changed as the verb says
  };

  Ino ino{};
  Role role{};
  int8_t links = 0;             // added to its link count
  int8_t names = 0;             // added to a folder's size
  bool changes_access = false;  // counts towards its access_version
  ListModes inherited;          // by a new inode: its folder's, if it takes the default list
  Ino parent{};                 // a folder's new parent
  uint32_t mode = 0;            // for a subject, the bits that it loses
  uint32_t uid = 0;
  uint32_t gid = 0;
};

struct Plan {
  Touch touches[4];  // each of a different inode
  uint8_t touch_count = 0;
  uint16_t ancestors = 0;  // how many folders were walked through, to see that no cycle is made
  // What the mutation's names lead to afterwards. Ino::none removes a name.
  bool sets_name = false, sets_to_name = false;
  Ino name_leads_to{}, to_name_leads_to{};
};

// 0 if a folder may hold this name, and otherwise an errno.
int check_name(std::string_view name);

// Returns 0 or an errno, for any input however malformed. Whether a created inode's number is the
// client's to use, and whether a lock is free and extended attributes well formed, are for the
// caller to check.
int plan(View& view, const Identity& user, const Mutation& mutation, Plan& plan);

// Leaves `inode.content` and the access lists themselves to the caller. An append starts at the
// size before this call.
void edit(Inode& inode, const Touch& touch, const Mutation& mutation);
// Whether the inode's times lie so far ahead of the mutation's that a clock must have been set
// back. They then follow it, or an object would stay newer than every edit of its source.
bool rewinds_times(const Inode& inode, const Mutation& mutation);

}  // namespace ahead::inline fs
