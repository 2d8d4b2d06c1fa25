// Which users of a shared host have the same inode in the kernel.
//
// Much passes through such an inode without a word to the daemon: cached pages, a FIFO's bytes,
// connections to a socket, and inotify's events. The kernel checks no mode for any of these, and
// cannot be asked to (`default_permissions`): it would go by the groups that a process logged in
// with, and not by the servers' directory. So the choice of node at a look-up is the only guard.
//
// - A regular file has a node for each user, as if they were on machines of their own.
// - The kernel has one entry for each name, and when that passes to another node, /proc/PID/exe
//   says "(deleted)". So a version of a file that is run has one node for all, which nobody can
//   write through. One that something is mounted on has one too: see covered_files.h.
// - A FIFO or a socket has one node for those who may use it in every way, and one for each of the
//   others.
// - A folder has one node, since getcwd fails in a folder whose entry has passed to another. Those
//   to whom it is closed are refused any call that could keep hold of it.
#pragma once

#include <map>
#include <mutex>

#include "client/fuse/nodes.h"

namespace ahead::client::mount {

// The files whose names lead to a program's node, for as long as the kernel remembers it.
class Programs {
 public:
  // Whether a look-up of the file is to give that node. It is from the first that `runs` it.
  bool look_up(const Inode& file, bool runs);
  void forget(const Node& node, uint64_t times);
  // Later look-ups give each user's own node. False if they did already.
  bool retire(const Node& node);

 private:
  struct Program {
    Version version = 0;
    uint64_t look_ups = 0;
  };

  std::mutex mutex_;
  std::map<Ino, Program> programs_;
};

// The node whose pages are this user's.
Node own_node(const MountState& mount, Ino file);

// For anything but a folder. `by_number`: it is being looked up in kByInodeFolder.
Node node_to_give(Request& request, const Inode& inode, bool by_number);

// EACCES if the caller's system call would use what a look-up has found, without asking, in a way
// that its mode forbids.
Status check_unasked_use(Request& request, const Inode& found);

// Whether a user other than that one has the node open, and may no longer read its file.
bool is_open_to_somebody_shut_out(MountState& mount, const Node& node);

// Reads into the pages of a program's node. ESTALE if the file has changed, and somebody who has
// the node open may not see that.
Result<size_t> read_program(MountState& mount, const Node& node, uint64_t offset,
                            std::span<char> buffer);

}  // namespace ahead::client::mount
