// System calls with pointers into claimed mappings. The kernel could not fault their pages in, and
// they may be closed while a call waits. So buffers and paths are copied, and for any other pointer
// the file moves to the mount.
#pragma once

#include <sys/socket.h>
#include <sys/uio.h>

#include <optional>

#include "run/runtime/kernel/private_buffer.h"
#include "run/runtime/mm/claimed_mappings.h"

namespace ahead::run {

class ClaimedArguments {
 public:
  // Only the first `count` arguments can be pointers.
  ClaimedArguments(const SyscallArgs& call, size_t count) : call_(call), count_(count) {}

  long prepare();
  const SyscallArgs& call() const { return call_; }
  // Takes the call's result, and returns the program's.
  long finish(long result);

 private:
  long stage_buffer(bool is_filled_by_call);
  long stage_parts();
  long stage_path(long& argument);
  void move_what_is_left();

  SyscallArgs call_;
  const size_t count_;
  std::optional<PrivateBuffer> copy_;
  char* destination_ = nullptr;  // of the bytes that the call puts in `copy_`
  iovec whole_{};
};

}  // namespace ahead::run
