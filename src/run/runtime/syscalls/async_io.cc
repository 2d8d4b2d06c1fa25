#include "run/runtime/syscalls/async_io.h"

#include <linux/aio_abi.h>

#include "run/runtime/kernel/pointers.h"
#include "run/runtime/syscalls/hand_over.h"
#include "run/runtime/vfs/copied_output.h"
#include "run/runtime/vfs/inherited.h"

namespace ahead::run {
namespace {

constexpr char kReason[] = "asynchronous I/O";

long prepare(const iocb& request) {
  const int fd = static_cast<int>(request.aio_fildes);
  if (is_hidden(fd)) return -EBADF;
  AHEAD_PASS(hand_over_descriptor(fd, Recipient::plain_program));
  if (request.aio_flags & IOCB_FLAG_RESFD) {
    const int counter = static_cast<int>(request.aio_resfd);
    if (is_hidden(counter)) return -EBADF;
    AHEAD_PASS(hand_over_descriptor(counter, Recipient::plain_program));
  }
  const bool writes =
      request.aio_lio_opcode == IOCB_CMD_PWRITE || request.aio_lio_opcode == IOCB_CMD_PWRITEV;
  if (writes) AHEAD_PASS(stop_relaying_before_unseen_writes(fd));
  return writes && is_inherited_from_share(descriptor(fd));
}

}  // namespace

long sys_io_setup(const SyscallArgs& call) {
  AHEAD_PASS(wait_until_committed(kReason));
  program().unclonable = CloneObstacle::asynchronous_io;
  program().touches_outside = true;
  return call_outside(call);
}

long sys_io_submit(const SyscallArgs& call) {
  const long count = call.arguments[1];
  iocb* const* const requests = reinterpret_cast<iocb**>(call.arguments[2]);
  if (count <= 0) return sys(SYS_io_submit, call.arguments[0], count, requests);
  for (long done = 0; done < count; done++) {
    const auto submit = [&]() -> long {
      if (!readable(&requests[done]) || !writable(requests[done])) return -EFAULT;
      iocb& request = *requests[done];
      const long writes_share = prepare(request);
      AHEAD_PASS(writes_share);
      AHEAD_PASS(wait_until_files_committed(kReason));
      // Once it has completed it must be saved, since the job may then show what follows from it.
      const auto flags = request.aio_rw_flags;
      if (writes_share) request.aio_rw_flags |= RWF_DSYNC;
      const MayWaitOnMount waiting;
      const long result = sys(SYS_io_submit, call.arguments[0], 1, &requests[done]);
      request.aio_rw_flags = flags;
      job().unseen_writes++;
      return result;
    };
    const long result = done == 0 ? submit() : retry_on_restart(submit);
    if (result < 0) return done ?: result;
  }
  return count;
}

}  // namespace ahead::run
