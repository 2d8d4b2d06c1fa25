// Finds, in /proc, the processes of a shared host that hold something of the mount's which the
// kernel serves with no request to the daemon, and kills them: see revoked_users.h.
#pragma once

#include <sys/types.h>

#include <functional>
#include <map>
#include <set>
#include <string>

#include "fs/inode.h"

namespace ahead::client::mount {

// `thread` is a directory such as /proc/12/task/13, here and below.
using Holds = std::function<bool(const std::string& thread)>;

// Kills each process with that uid, real, effective or saved, that has a thread for which `holds`
// is true. `reason` ends the line in the log.
void kill_holders(uid_t uid, const Holds& holds, const std::string& reason);

// Whether it has the file mapped, or open for reading.
bool can_use_pages(const std::string& thread, dev_t device, Ino file);

// Finds what delivers other processes' doings: an inotify or fanotify watch on that device, a FIFO
// there, and a Unix socket that is bound or connected to a name there. A descriptor can also hide
// from /proc, in a socket's queue or in an io_uring, so with `may_hide`, whoever has one of those
// counts too.
class ListenerSearch {
 public:
  ListenerSearch(dev_t device, bool may_hide) : device_(device), may_hide_(may_hide) {}
  bool is_listener(const std::string& thread);

 private:
  bool is_socket_on_device(const std::string& thread, ino_t socket);

  const dev_t device_;
  const bool may_hide_;
  std::map<ino_t, std::set<ino_t>> by_network_namespace_;  // the sockets that count
};

}  // namespace ahead::client::mount
