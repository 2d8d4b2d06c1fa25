// A program's call that waits for the mount, as far as an open file has to know it.
#pragma once

#include "client/fuse/share/share.h"

namespace ahead::client::mount {

enum class HandleId : uint64_t;

// What may end a request before its handler is done. A call that has failed must have no later
// effect, so a handler narrows this before it does anything that cannot be taken back.
enum class Interruptible : uint8_t {
  yes,           // if its thread is being killed, or has been told to stop and has waited a while
  if_killed,     // so that no caller is left to be misled
  when_cut_off,  // as `yes`, but only while the servers do not answer, and it gives EIO
  no,
  too_late,  // it has been answered
};

class PendingCall {
 public:
  // EINTR if the call has been answered already. Its handler must then have no more effects.
  virtual Status set_interruptible(Interruptible interruptible) = 0;
  // A change cannot be recalled, so it expires after some seconds, and is then sent again. Its
  // caller can be let go only while the latest has expired, and gets EIO: it may have been made.
  virtual Result<Verdict> deliver(Ino ino, const SendChange& send) = 0;
  // If the caller is let go before the next call of this, it leaves that handle's writes behind.
  // They must land on top of nobody's: see WritebackQueue::abandon. Jobs here wait for them
  // instead.
  virtual void note_unsaved(std::optional<HandleId> handle) = 0;
  virtual bool has_mount_ended() const = 0;

 protected:
  ~PendingCall() = default;
};

}  // namespace ahead::client::mount
