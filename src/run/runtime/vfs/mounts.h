// The share's mounts, as they are now. A job's paths do not pass through the kernel, so it must
// notice by itself when a mount is made read-only, or something is mounted inside the share.
//
// The kernel tells of a change to its table of mounts by a poll of /proc/self/mountinfo, but only
// the first who asks. So all the job's processes ask one epoll set, and have the kernel put its
// answer in the job's memory: whoever is told nothing then finds there what another was told.
#pragma once

#include "run/runtime/kernel/program.h"

namespace ahead::run {

// Whether the table may have changed since the job last read it. Takes no lock.
bool have_mounts_changed();
// Reads it again if so. It comes before each use of a path.
void notice_mounts();

std::string_view point_of(ShareMount::Id mount);
Ino root_of(ShareMount::Id mount);
bool has_option(ShareMount::Id mount, ShareMount::Option option);
inline bool is_read_only(ShareMount::Id mount) { return has_option(mount, ShareMount::kReadOnly); }
// A descriptor that is open for writing stays writable, as on Linux, though a new daemon's mount
// may be read-only. This is for the error of opening such a file again, which only the new mount
// can do. It is then as dead as a plain program's.
long as_of_former_mount(long result);
// The mount with this id, or else the newest that holds an absolute path without links or dots.
ShareMount::Id mount_holding(std::string_view path, uint64_t kernel_id);
// The mount at such a path, whose top is `root`. It may have been made after the job started.
long find_mount_at(const Path& point, Ino root, uint64_t kernel_id, ShareMount::Id& mount);
// True, and shortens it, if an absolute path starts at the mount.
bool strip_mount(std::string_view& path, ShareMount::Id mount);
// The same for mount 0, unless another covers it.
bool enter_share(std::string_view& path);
// Before a file of the share is reached through mount 0. Ends the job if that would lead elsewhere.
void require_uncovered_share();

bool has_inner_mounts();
// Each gives the point of a mount inside the share, or nothing: the one that an absolute path
// starts at, and the one that covers this name.
std::string_view inner_mount_holding(std::string_view path);
std::string_view inner_mount_on(ShareMount::Id mount, Ino folder, std::string_view name);

}  // namespace ahead::run
