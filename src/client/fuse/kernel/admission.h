// Whom the kernel lets into a mount.
//
// Without the option allow_other, it wants a caller's group to be the mounter's, as well as their
// uid, so `newgrp` shuts the user out. With it, the daemon must refuse other users itself, and is
// not asked about an inotify watch on the mount's root.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace ahead::client::mount {

enum class Admission : uint8_t {
  own_group,   // the daemon's uid, with its group
  own_user,    // the daemon's uid, with any group
  every_user,  // on a shared host
};

// It takes root, or a line in /etc/fuse.conf.
bool may_allow_other();

// The widest that tells other users nothing: a folder above the mount point must keep them away.
Admission admission_of_own_mount(const std::string& point);

// As both libfuse and fsconfig name them.
std::vector<const char*> mount_flags(Admission admission, bool is_read_only);

}  // namespace ahead::client::mount
