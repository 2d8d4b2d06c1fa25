#pragma once

#include <sys/stat.h>
#include <string_view>

#include "fs/access_list.h"

namespace ahead::inline fs {

enum class Verb : uint8_t {
  create,  // ino, folder, name, mode, umasked; data is a symlink's target; no name: O_TMPFILE
  link,    // ino, folder, name
  remove,  // folder, name; kFolder for rmdir
  rename,  // folder, name, to_folder, to_name; kNoReplace or kExchange
  set_attributes,  // ino; mode, uid, gid, atime and mtime as the kSet flags say
  resize,          // ino; offset is the new size
  write,           // ino, data; offset or kAppend
  zero,            // ino, offset, length: punches a hole, and keeps the size
  set_xattrs,      // ino; data replaces them all: see wire/protocol/xattrs.h
  lock,            // ino, owner, offset, length (0: to the end); mode is F_RDLCK, F_WRLCK, F_UNLCK
};

// One change to the share. It borrows its strings.
struct Mutation {
  enum Flag : uint32_t {
    kFolder = 1 << 0,
    kNoReplace = 1 << 1,
    kExchange = 1 << 2,
    kAppend = 1 << 3,
    kSetMode = 1 << 4,
    kSetUid = 1 << 5,
    kSetGid = 1 << 6,
    kSetAtime = 1 << 7,
    kSetMtime = 1 << 8,
    kSetAll = kSetMode | kSetUid | kSetGid | kSetAtime | kSetMtime,
    kTimesAreNow = 1 << 9,  // a touch, which needs only the right to write
    kFlock = 1 << 10,       // flock locks and fcntl locks do not conflict with each other
    kMapped = 1 << 11,      // a lock on part of a file that its owner has mapped for writing
    kOnlyTests =
        1 << 12,  // a lock that is refused as any other, but not taken; also see WallChange
    kMtimeIsNow = 1 << 13,  // as in `touch -m`, which only the owner may do
    kHasAuthor = 1 << 14,  // without it, a mutation follows from all that came before in its stream
    kUndated = 1 << 15,    // it need not be taken to have happened at its batch's date
    // A set_xattrs whose data is that access list, and which leaves the other attributes alone.
    // Before version 9 it is refused with EINVAL, since no list is a valid set of attributes.
    kAccessList = 1 << 16,
    kDefaultList = 1 << 17,
    kInheritsNoList = 1 << 18,  // a create that ignores its folder's default list, as a copy must
    // One write() in several parts: see server/sequencer/long_writes.h.
    kUnfinished = 1 << 20,  // another part follows
    kContinues = 1 << 21,   // it is refused if somebody else has come after the part before it
    // A create, from version 7 on, that takes its bytes, times, lists and extended attributes from
    // the inode `to_folder`, as that is when the batch is applied. No content is sent or stored.
    kCopies = 1 << 22,
    // Hints, which an older server ignores: see server/sequencer/lock_turns.h.
    kWaits = 1 << 26,    // a lock that is asked for again until it is had
    kClosing = 1 << 27,  // with kOnlyTests: the stream's locks may end within `length` nanoseconds
    // A write that fails with EEXIST if the file goes on past its offset. An older server ignores
    // it.
    kAtEnd = 1 << 28,
    // A remove, or a rename within one folder, of the name of a volume's root. It is only for
    // servers' credentials, from version 10 on.
    kOfVolume = 1 << 29,
    // A set_attributes that gives its file a new time of modification only if the rename, link or
    // symlink before it is late. On a rename or link it keeps a server of version 12 from touching
    // the file by itself.
    kCarriesTime = 1 << 30,
  };

  // A mode for Verb::lock, from version 9 on: the locks of the owner `length` in the same client's
  // stream `offset` become this owner's, and are never free in between. ENOENT if there are none.
  // An older server gives EINVAL.
  static constexpr uint32_t kTakeOver = 3;

  Verb verb{};
  uint32_t flags = 0;
  Time time = 0;  // the client's guess: see server/sequencer/timestamps.h
  Ino ino{};
  Ino folder{};
  std::string_view name;
  Ino to_folder{};
  std::string_view to_name;
  uint32_t mode = 0;
  uint32_t uid = 0;
  uint32_t gid = 0;
  uint32_t umasked = 0;  // the bits that the umask took from `mode`, which a default list overrules
  Time atime = 0;
  Time mtime = 0;
  uint64_t offset = 0;
  uint64_t length = 0;
  uint64_t owner = 0;  // of a lock, within the batch's stream
  std::string_view data;
  // The process that made it, and the time of the last mutation of its stream's other processes
  // that it could have heard of. These say whose times must stay in order with its own.
  uint32_t author = 0;
  Time heard = 0;

  bool has(Flag flag) const { return flags & flag; }
  bool is_append() const { return verb == Verb::write && has(kAppend); }
  std::optional<ListKind> list_kind() const {
    if (verb != Verb::set_xattrs || !(has(kAccessList) || has(kDefaultList))) return std::nullopt;
    return has(kAccessList) ? ListKind::access : ListKind::defaults;
  }
  bool only_carries_time() const { return verb == Verb::set_attributes && has(kCarriesTime); }
  bool sets_mtime_to_now() const {
    return changes_bytes() || (verb == Verb::create && S_ISREG(mode) && !has(kCopies)) ||
           (verb == Verb::set_attributes && has(kSetMtime) &&
            (has(kTimesAreNow) || has(kMtimeIsNow)));
  }
  bool sets_user_xattrs() const { return verb == Verb::set_xattrs && !list_kind(); }
  bool changes_bytes() const {
    return verb == Verb::write || verb == Verb::resize || verb == Verb::zero;
  }
};

// An empty `list` removes it.
inline Mutation setting_of_list(Ino ino, ListKind kind, std::string_view list) {
  return {.verb = Verb::set_xattrs,
          .flags = kind == ListKind::access ? Mutation::kAccessList : Mutation::kDefaultList,
          .ino = ino,
          .data = list.empty() ? kListHeader : list};
}

// The same, for a caller that guesses the inode's access. `cp -p` and `sed -i` set every mode by a
// list that names nobody, which is then made a chmod, so that servers of any version take it.
inline Mutation change_of_list(const Inode& inode, ListKind kind, std::string_view list) {
  const bool removes = count_entries(list) == 0;
  if (inode.has_list(kind) || (!removes && (kind == ListKind::defaults || is_extended(list))))
    return setting_of_list(inode.ino, kind, list);
  return {.verb = Verb::set_attributes,
          .flags = removes ? 0U : Mutation::kSetMode,
          .ino = inode.ino,
          .mode = removes ? 0 : (inode.mode & 07000) | mode_of_list(list)};
}

inline Mutation under_umask(Mutation creation, uint32_t umask) {
  creation.umasked = creation.mode & umask & 0777;
  creation.mode &= ~creation.umasked;
  return creation;
}

inline bool inherits_lists(const Mutation& creation, const Inode& folder) {
  return folder.lists.has_defaults && !S_ISLNK(creation.mode) && !creation.has(Mutation::kCopies) &&
         !creation.has(Mutation::kInheritsNoList);
}

inline uint32_t mode_given_by(const Mutation& creation, const Inode& folder) {
  if (!inherits_lists(creation, folder)) return creation.mode;
  return (creation.mode | (creation.umasked & 0777)) & (~0777U | folder.lists.default_mode);
}

// A creation gives its file the user's primary group. This follows it if the process has another.
inline Mutation regrouping_of(const Mutation& creation, const Inode& folder, uint32_t group) {
  // A change of group would otherwise drop these bits.
  const bool is_privileged = S_ISREG(creation.mode) && creation.mode & (S_ISUID | S_ISGID);
  return {.verb = Verb::set_attributes,
          .flags = Mutation::kSetGid | (is_privileged ? Mutation::kSetMode : 0u),
          .time = creation.time,
          .ino = creation.ino,
          .mode = mode_given_by(creation, folder) & 07777,
          .gid = group};
}

}  // namespace ahead::inline fs
