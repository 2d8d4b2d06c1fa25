// What we can tell of this machine's NFS server.
#pragma once

#include <sys/types.h>

#include <map>
#include <string>

#include "fs/inode.h"

namespace ahead::client::mount {

// NFS 4 clients by name, each with the id that it keeps until it or the server forgets its state.
using Machines = std::map<std::string, std::string>;

// All, or those that have this file open.
Machines known_machines(Ino opened = Ino::none);
// Those whose leases have run out, or else whichever have been silent for longest.
Machines silent_machines();

// As lines of /proc/fs/nfsd/clients/N/info.
std::string format_machines(const Machines& machines);
Machines parse_machines(const std::string& text);

// Whether it is one of those that serve NFS requests. In a container those have the number 0.
bool is_nfs_thread(pid_t thread);
// Whether packaging/ahead-gateway is stopping it. At its end it lets go of all its clients' locks
// and files, which those clients still count on.
bool is_nfs_server_stopping();

}  // namespace ahead::client::mount
