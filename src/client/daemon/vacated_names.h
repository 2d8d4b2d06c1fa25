// The names that a job's batch takes from files and directories, by a rename or a removal.
//
// Such a change goes round the kernel, which goes on showing the old name in /proc/PID/fd, though
// it may be another file's by then. So the mount has the kernel look those names up again, and the
// job hears its verdict only afterwards: see fuse/inode/open_names.h.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "wire/local/cache_view.h"
#include "wire/protocol/messages.h"

namespace ahead::client {

struct VacatedName {
  Ino folder{};
  std::string name;
  Ino ino{};  // what it led to before the batch
};

// Before the batch is sent. It leaves out the names that the job itself has yet to save, of which
// the kernel cannot know.
std::vector<VacatedName> vacated_names(const Batch& batch, const CacheView& cache);

// Is told of them once the batch has passed, on the client's own thread, and must not wait. Returns
// false if the kernel can show none of them. Otherwise it calls `done` later, on any thread.
using CorrectNames = std::function<bool(pid_t supervisor, const std::vector<VacatedName>& names,
                                        std::function<void()> done)>;

}  // namespace ahead::client
