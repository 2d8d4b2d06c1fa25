// Freestanding.
#pragma once

#include <fcntl.h>
#include <linux/ioctl.h>

#include <cstdint>

namespace ahead::inline wire {

// On the mount, "<this>/<decimal inode number>" reaches that inode, removed or not, as far as its
// own mode allows or the user owns it. The name is in no listing. A job uses it for calls that it
// cannot run ahead of.
inline constexpr char kByInodeFolder[] = ".ahead-inodes";

// A job opens a file there for the length of one call, and its program must not lose its fcntl
// locks when that is closed. It says so with these flags, which mean nothing else for such a file.
inline constexpr int kKeepsLocks = O_ASYNC | O_NOFOLLOW;

// An ioctl by which locks of a job on that file become the mount's: see Mutation::kTakeOver. It
// succeeds if there are none, and gives EINVAL if the servers are too old.
struct JobsLocks {
  enum class Kind : uint64_t {
    flock,
    open_file,  // F_OFD_SETLK
    // These are taken over by the calling thread's next F_GETLK there, since only with a call
    // about locks does the kernel say who the process is to it.
    process
  };

  uint64_t stream = 0;
  uint64_t owner = 0;
  Kind kind{};
};
inline constexpr unsigned kTakeOverLocks = _IOW(0xAF, 0xE1, JobsLocks);

// Between these two ioctls, the calling thread's writes through that open file are saved before
// they are answered. O_DSYNC does the same, but only open can set it.
inline constexpr unsigned kSaveEachWrite = _IO(0xAF, 0xE3), kSaveInBackground = _IO(0xAF, 0xE4);

}  // namespace ahead::inline wire
