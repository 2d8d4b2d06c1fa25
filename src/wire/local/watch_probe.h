// How a job learns whether a watch on the mount would hear of its changes, and what to watch if
// not.
#pragma once

namespace ahead::inline wire {

// A name in kByInodeFolder. Its look-up gives EOPNOTSUPP if the mount tells watchers nothing.
inline constexpr char kWatchProbe[] = "watchers";
// There, this begins a name for what can be watched in place of an inode: see
// fuse/inotify/mirrors.h. The user's uid on the share, a dash and the inode's number follow. It
// gives EOPNOTSUPP too if the mount is read-only. The uid only keeps users from dropping each
// other's entries in the kernel.
inline constexpr char kMirrorPrefix[] = "mirror-";

}  // namespace ahead::inline wire
