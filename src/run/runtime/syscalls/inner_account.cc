#include "run/runtime/syscalls/inner_account.h"

#include <sys/socket.h>

#include "run/runtime/kernel/waiting.h"

namespace ahead::run {

long sys_inner_account(long wanted) {
  if (wanted < 0 || wanted > static_cast<long>(InnerAccount::trace)) return -EINVAL;
  AHEAD_PASS(wait_until_committed(kFinalWait));
  int ends[2];
  AHEAD_PASS(sys(SYS_socketpair, AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends));
  const OwnedFd ours(ends[0]);
  OwnedFd theirs(ends[1]);
  AHEAD_PASS(send_note_with({.kind = Note::Kind::account,
                             .asker = process().pid,
                             .question = static_cast<uint64_t>(wanted)},
                            ends[1]));
  theirs.reset(-1);
  char byte;
  return receive_descriptor(ends[0], &byte, sizeof byte);
}

}  // namespace ahead::run
