// Which jobs of an earlier daemon are still running, and have yet to rejoin this one. They may be
// suspended for hours. A daemon that stops must leave its dead mount for them as for its own jobs,
// or their plain programs would write to the bare folder.
#pragma once

#include <sys/types.h>

#include <string>

#include "wire/protocol/batch.h"

namespace ahead::client {

// For one thread. A note need not be synced, since no process outlasts the machine.
class JobNotes {
 public:
  explicit JobNotes(const std::string& client_folder) : folder_(client_folder + "/jobs") {}

  // A job rejoins from another process than it began with, so its `former` stream finds its note.
  void add(pid_t supervisor, StreamId stream, std::optional<StreamId> former);
  bool awaits_any() const;

 private:
  std::string folder_;
  size_t adds_until_sweep_ = 0;
};

}  // namespace ahead::client
