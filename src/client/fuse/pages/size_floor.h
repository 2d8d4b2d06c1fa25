// A size that the kernel's inode of an open file is sure to reach.
//
// The kernel turns an append into a write at its own idea of the file's size, and passes on no
// RWF_NOAPPEND. Where the caller cannot be inspected, only an offset below this floor gives that
// flag away. An ordinary `>>` must never seem to have it, so the floor rises only on proof:
//
// - The kernel ignores the size in a LOOKUP, a GETATTR or a short READ if the inode has changed
//   since it asked. So none of these outlasts a later write or look-up.
// - It takes that of a SETATTR whatever has happened, but under the lock that writes need. So that
//   can outlast a later look-up, and no later write.
// - It takes that of a CREATE whenever the opener wakes up.
#pragma once

#include <sys/types.h>

#include <map>

#include "base/mutex.h"
#include "fs/inode.h"

namespace ahead::client::mount {

enum class HandleId : uint64_t;

// For any thread.
class SizeFloor {
 public:
  // Before the kernel is given a size.
  void note_given(uint64_t size);
  void note_given_at_open(HandleId opened, uint64_t size);
  // The open that made this handle has returned.
  void note_awake(HandleId opened);
  // The kernel had this size after a look-up that began while this object existed.
  void note_seen(uint64_t size);
  // Before a write is answered that is sure to succeed, and whose caller holds the inode's lock.
  void note_write(HandleId through, uint64_t end);
  bool is_above(uint64_t offset);

  // An offset beyond every size that the kernel may have had gives the flag away too. The first is
  // for the sizes that it takes by itself, as from a write.
  void note_possible(uint64_t size);
  bool is_beyond_all(HandleId through, uint64_t offset);

 private:
  Mutex mutex_;
  bool is_known_ AHEAD_GUARDED_BY(mutex_) =
      false;  // nothing from before the file was opened can still lower it
  uint64_t least_ AHEAD_GUARDED_BY(mutex_) = UINT64_MAX, most_ AHEAD_GUARDED_BY(mutex_) = 0;
  std::map<HandleId, uint64_t> at_opens_ AHEAD_GUARDED_BY(mutex_);
};

// The sizes in replies to SETATTR whose callers may not have woken up yet. Their files need not be
// open. For any thread.
class PendingSizes {
 public:
  void note(pid_t thread, Ino file, uint64_t size);
  uint64_t least_of(Ino file);

 private:
  struct Reply {
    Ino file;
    uint64_t size;
  };

  Mutex mutex_;
  std::map<pid_t, Reply> latest_ AHEAD_GUARDED_BY(mutex_);
  size_t left_by_sweep_ AHEAD_GUARDED_BY(mutex_) = 0;
};

}  // namespace ahead::client::mount
