// The files of a shared host's mount that have something mounted on them, as a sandbox does to hide
// one.
//
// The kernel has one entry for a name, and unmounts whatever is on it when a look-up gives another
// node. So while a file is covered, its name leads every user to one node. Nobody may store to that
// node's pages, since all of them read those.
#pragma once

#include <map>
#include <mutex>

#include "client/fuse/nodes.h"

namespace ahead::client::mount {

// Safe on any thread.
class CoveredFiles {
 public:
  // Like a program's, but for every version.
  static Node node_of(Ino file) { return {.ino = file, .program = ~Version{0}}; }

  // Whether the request's look-up of the file is to give that node.
  bool look_up(Request& request, const Inode& file);
  void forget(Ino file, uint64_t times);

  // Before the request opens that node for `rights`, which include W_OK. ETXTBSY if the file runs,
  // or if the descriptor could store to the pages. ESTALE if it is to walk again, to its own node.
  Status admit_writer(Request& request, Ino file, int rights);

 private:
  struct Cover {
    uint64_t look_ups = 0;
    std::string name;
    std::set<MountState*> mounters;  // none once it is known to be uncovered
    uint64_t calls = 0;              // that have set out to mount on it
    // The latest of those, which no table shows until it has ended.
    pid_t thread = 0;
    std::string registers;
  };

  Cover cover_of(Ino file);
  bool stays_covered(Request& request, Ino file, const std::string& name);
  // Unless somebody has begun to mount on it since `seen`.
  void give_up(Ino file, const Cover& seen);

  std::mutex mutex_;
  std::map<Ino, Cover> covers_;
};

}  // namespace ahead::client::mount
