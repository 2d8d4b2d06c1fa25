#include <algorithm>

#include "fs/holes.h"
#include "fs/rules.h"

namespace ahead::inline fs {
namespace {

Inode created(const Touch& touch, const Mutation& mutation) {
  return {.ino = touch.ino,
          .parent = touch.parent,
          .mode = touch.mode,
          .uid = touch.uid,
          .gid = touch.gid,
          .links = static_cast<uint32_t>(touch.links),
          .size = mutation.data.size(),
          .atime = mutation.time,
          .mtime = mutation.time,
          .ctime = mutation.time,
          // Only the servers know whether the default list says more than its mode.
          .granted = touch.inherited.has_defaults ? Inode::kUnjudged : uint8_t{0},
          .lists = S_ISDIR(touch.mode) ? touch.inherited : ListModes{}};
}

void set_attributes(Inode& inode, const Mutation& mutation) {
  const bool now = mutation.has(Mutation::kTimesAreNow);
  if (mutation.has(Mutation::kSetMode))
    inode.mode = (inode.mode & S_IFMT) | (mutation.mode & 07777);
  if (mutation.has(Mutation::kSetUid)) inode.uid = mutation.uid;
  if (mutation.has(Mutation::kSetGid)) inode.gid = mutation.gid;
  if (mutation.has(Mutation::kSetAtime)) inode.atime = now ? inode.ctime : mutation.atime;
  if (mutation.has(Mutation::kSetMtime))
    inode.mtime = now || mutation.has(Mutation::kMtimeIsNow) ? inode.ctime : mutation.mtime;
}

void set_list(Inode& inode, ListKind kind, std::string_view list) {
  // When a list is removed, its mask stays as the group's rights.
  if (kind == ListKind::access && count_entries(list) > 0)
    inode.mode = (inode.mode & ~0777U) | mode_of_list(list);
  summarise(inode, kind, list);
}

void resize_for(Inode& inode, const Mutation& mutation) {
  if (mutation.changes_bytes()) inode.hole_blocks = least_holes_after(mutation, inode);
  if (mutation.verb == Verb::resize) inode.size = mutation.offset;
  if (mutation.verb != Verb::write) return;
  const uint64_t start = mutation.has(Mutation::kAppend) ? inode.size : mutation.offset;
  inode.size = std::max(inode.size, start + mutation.data.size());
}

}  // namespace

bool rewinds_times(const Inode& inode, const Mutation& mutation) {
  constexpr Time kTolerance = 200 * kMillisecond;
  return inode.ctime > kTolerance && mutation.time < inode.ctime - kTolerance;
}

void edit(Inode& inode, const Touch& touch, const Mutation& mutation) {
  if (touch.role == Touch::Role::created) {
    inode = created(touch, mutation);
    return;
  }
  inode.version++;
  inode.access_version += touch.changes_access;
  // Two clients' changes may be saved in another order than that of their times. A file's times
  // still only rise, or `make` and backup programs would miss the second change.
  inode.ctime = rewinds_times(inode, mutation)
                    ? mutation.time
                    : std::max(mutation.time, inode.ctime + (inode.ctime < INT64_MAX));
  inode.links += touch.links;
  inode.size += touch.names;
  if (touch.parent != Ino::none) inode.parent = touch.parent;
  if (touch.role == Touch::Role::folder || mutation.changes_bytes()) {
    inode.content_version++;
    inode.mtime = inode.ctime;
  }
  if (touch.role != Touch::Role::subject) return;
  resize_for(inode, mutation);
  if (mutation.verb == Verb::set_attributes) set_attributes(inode, mutation);
  if (const auto kind = mutation.list_kind()) set_list(inode, *kind, mutation.data);
  if (mutation.sets_user_xattrs()) inode.has_xattrs = !mutation.data.empty();
  inode.mode &= ~touch.mode;
}

}  // namespace ahead::inline fs
