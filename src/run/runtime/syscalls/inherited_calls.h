// Calls that the kernel makes on an inherited file of the share (inherited.h), and that must
// outlast the daemon's end.
//
// A description on a dead mount can reach its file no more. But the kernel still keeps its offset
// and flags, for all who share it: in `xargs -P 8 ahead run ... >log` those are other jobs too. So
// it stays, and each call goes through a stand-in that is opened on the new mount. A call first
// claims its bytes, by moving the shared offset past them in one step, so none overwrites another.
#pragma once

#include "run/runtime/kernel/waiting.h"

namespace ahead::run {

// Whether the call writes bytes to the descriptor in that argument.
bool writes_to_argument(const SyscallArgs& call, size_t which);

// One descriptor of a MountCall, through all its tries. It does nothing unless that is such a file.
class InheritedFile {
 public:
  void examine(const SyscallArgs& call, size_t which);
  Ino file() const { return file_; }

  // Before each try. It may put a stand-in into the call.
  long open(SyscallArgs& call);
  // After it. A count hides the error of the part that has failed, which this gives.
  long close(long result);
  // After the last.
  void settle() const;

  bool has_claim() const { return claim_start_ >= 0; }
  // A write that was interrupted would leave a hole where it has claimed.
  bool must_finish() const { return writes_ && claimed_ > 0; }
  bool was_synchronous() const { return was_synchronous_; }

 private:
  int fd() const;
  long claim();

  Ino file_{};
  int number_ = -1;
  size_t which_ = 0;
  bool writes_ = false, was_synchronous_ = false;
  uint64_t bytes_ = 0;  // at most
  bool is_at_offset_ = false;
  long used_ = -1;  // by this try
  OwnedFd stand_in_{-1};
  // The part of a dead description's file that is this call's to read or write.
  long claim_start_ = -1, claimed_ = 0;
  long reached_ = 0;
};

// Opens a stand-in, which the caller must close.
long open_again(int fd, int extra_flags);

// Before a program that knows nothing of this gets the descriptor. One in append mode needs no
// offset, and so is replaced by one on the new mount.
long revive_inherited_log(int fd);

}  // namespace ahead::run
