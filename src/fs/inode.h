// What a file is. Everything in this folder is freestanding: the server, the mount and the runtime
// inside each process share it.
#pragma once

#include <sys/stat.h>

#include <array>
#include <cstdint>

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

struct Inode {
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
  Version access_version = 0;   // counts changes of mode, owner and xattrs, and removal
  Version content_version = 0;  // counts changes of the bytes, or of a folder's names
  Hash content;                 // root of the tree in fs/blocks.h; a symlink's is its target
  bool has_xattrs = false;
  // The server's signature of `ino` and `version`, or 0. It is sent to clients and never stored:
  // see server/store/handles.h.
  uint32_t signature = 0;

  bool is_folder() const { return S_ISDIR(mode); }
  bool is_file() const { return S_ISREG(mode); }
  bool is_symlink() const { return S_ISLNK(mode); }
  bool operator==(const Inode&) const = default;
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
