// A process that keeps jobs, and the daemon itself, from ending while their changes may still reach
// the servers. It is this program, under another name.
//
// A batch that has been sent cannot be recalled. If its sender were seen to die at once, a script
// would start the work again, and the old batch could land on top of the new result. So every
// change expires, and nobody sees the end until it has.
//
// Even as it kills a process, the kernel waits for the answer to each close of a FUSE file. Only
// afterwards does it close the process's sockets and its /dev/fuse, and tell its parent. The keeper
// serves one such file, on a mount that is attached nowhere. So a killed daemon gives its mount's
// callers no error before their changes have expired.
//
// The daemon cannot do this itself: not for its own end, nor for a job's while it is stopped. The
// keeper reads the times from shared memory (client/daemon/exit_table.h), and waits for nothing.
#pragma once

#include "base/fd.h"

namespace ahead::client::mount {

inline constexpr char kExitKeeperName[] = "ahead-exits";

// The daemon's side. It must outlive every Client, and its end waits as the process's would.
class ExitKeeper {
 public:
  static Result<ExitKeeper> start(const std::string& clients_folder);

  // The daemon is then sent SIGTERM, since nothing holds up its jobs any more.
  bool has_died() const;

 private:
  Fd socket_;  // the keeper ends with it
  Fd hold_;
};

// Its standard input is the socket, and its standard output the ExitTable.
[[noreturn]] void run_exit_keeper(const char* mount_point);

}  // namespace ahead::client::mount
