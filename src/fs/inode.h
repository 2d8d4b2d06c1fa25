// What a file is. Everything in this folder is freestanding: the server, the mount and the runtime
// inside each process share it.
#pragma once

#include <sys/stat.h>

#include <array>
#include <cstdint>

#include "base/fields.h"
#include "base/limits.h"

namespace ahead::inline fs {

// An inode number. Clients take them from leased ranges, and none is ever used twice.
// Its high bits name its volume: see fs/volume.h.
enum class Ino : uint64_t { none = 0, root = 1 };

// Nanoseconds since 1970.
using Time = int64_t;

// The SHA-256 of a chunk. All zeros names the empty chunk, and so a hole.
struct Hash {
  std::array<uint8_t, 32> bytes{};

  bool operator==(const Hash&) const = default;
  bool empty() const { return *this == Hash{}; }
};

// A version counts the mutations applied so far. A client can therefore predict the version that
// its own mutations lead to, and anybody else's mutation makes that prediction wrong.
using Version = uint64_t;

// An inode's access lists: see fs/access_list.h.
enum class ListKind : uint8_t {
  access,    // says who may use the file. Its mask is the group's bits of the mode.
  defaults,  // of a folder: is handed on to what is made in it, in place of the umask
};
inline constexpr ListKind kListKinds[] = {ListKind::access, ListKind::defaults};

// What they mean for modes.
struct ListModes {
  explicit operator bool() const { return *this != ListModes{}; }
  bool operator==(const ListModes&) const = default;

  uint16_t overstated : 6 = 0;  // bits of its mode that the list gives to only some of their class
  uint16_t has_defaults : 1 = 0;
  uint16_t default_mode : 9 = 0;  // no file that is made in the folder gets other rights
};

struct Inode {
  // For `granted`: it has a list, by which the user has not been judged. An owner never is.
  static constexpr uint8_t kUnjudged = 0x80;

  Ino ino{};
  Ino parent{};  // of a folder; the root is its own
  uint32_t mode = 0;
  uint32_t uid = 0;
  uint32_t gid = 0;
  uint32_t links = 0;  // 0: removed, but kept a while for those who have it open
  uint64_t size = 0;   // of a folder: how many names it holds
  Time atime = 0;      // reading does not change it
  Time mtime = 0;
  Time ctime = 0;
  Version version = 0;          // counts every change
  Version access_version = 0;   // counts changes of mode, owner, lists and xattrs, and removal
  Version content_version = 0;  // counts changes of the bytes, or of a folder's names
  Hash content;                 // root of the tree in fs/blocks.h; a symlink's is its target
  // How many of its blocks take no room, or 0 if they have not been counted: see fs/holes.h.
  uint64_t hole_blocks = 0;
  bool has_xattrs = false;
  // 0 without an access list. Otherwise the server's answer for the user who was told of the inode:
  // bit N is set if the list grants the rights N together. So bit 0 is set in every answer.
  uint8_t granted = 0;
  ListModes lists;
  // The server's signature of `ino` and `version`, or 0. It is sent to clients and never stored:
  // see server/store/handles.h.
  uint32_t signature = 0;

  bool is_folder() const { return S_ISDIR(mode); }
  bool is_file() const { return S_ISREG(mode); }
  bool is_symlink() const { return S_ISLNK(mode); }
  bool has_list() const { return granted != 0; }
  bool has_list(ListKind kind) const {
    return kind == ListKind::access ? has_list() : lists.has_defaults != 0;
  }
  bool is_judged() const { return granted & 1; }
  // For whatever cannot keep or read its access list. It lets nobody do more than that does.
  uint32_t mode_without_list() const { return mode & ~uint32_t{lists.overstated}; }
  bool operator==(const Inode&) const = default;

  AHEAD_ADDED_FIELDS(granted, lists, hole_blocks)
};

// A user, as the server authenticated them.
struct Identity {
  static constexpr size_t kOldMaxGroups = 32;  // that a client of version 6 can be told of

  uint32_t uid = 0;
  uint32_t gid = 0;
  uint32_t group_count = 0;
  std::array<uint32_t, kMaxGroups> groups{};

  bool operator==(const Identity&) const = default;
  bool is_root() const { return uid == 0; }
  bool owns(const Inode& inode) const { return is_root() || uid == inode.uid; }
  // Whether new files may be given this group, and would not get it anyway.
  bool may_choose_group(uint32_t group) const {
    return group != gid && (is_root() || in_group(group));
  }
  bool in_group(uint32_t group) const;
  // `wanted` combines R_OK, W_OK and X_OK.
  bool may(int wanted, const Inode& inode) const;
  // Takes on the groups of `now`, the same user. Others may be reading this meanwhile, without a
  // lock, and never miss a group that the user is in both before and after.
  void regroup(const Identity& now);
};

// Sixty-four of these make a set of groups that may err only towards having too many.
constexpr uint64_t bit_of_group(uint32_t group) { return uint64_t{1} << group % 64; }

struct stat to_stat(const Inode& inode, dev_t device);

}  // namespace ahead::inline fs
