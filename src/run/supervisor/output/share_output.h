// Writes held output to an inherited file of the share, and outlasts the daemon's end.
//
// The mount saves in the background. If its daemon stops in good order, all that it has taken is
// saved, and the rest is written through a stand-in (run/runtime/syscalls/inherited_calls.h). If it
// dies or gives up with some unsaved, nobody can tell which (run/state/mount_errors.h). Each call
// ends the job if it cannot do its work.
#pragma once

#include <optional>
#include <string_view>

#include "base/fd.h"
#include "run/state/mount_errors.h"

namespace ahead::run {

class ShareOutput {
 public:
  ShareOutput(const Fd& description, Ino file) : description_(description), file_(file) {}

  void write(std::string_view bytes);
  // Waits until the servers have it all.
  void save();

 private:
  // Both give a count or a negative errno.
  long write_some(std::string_view bytes);
  long write_to_stand_in(std::string_view bytes);
  // Returns only if the failed request had no effect, and all before it is saved.
  void recover(long error);

  const Fd& description_;
  Ino file_;
  Fd stand_in_;                // if there is one, it has taken all that is unsaved
  std::optional<long> place_;  // for the rest of a write that has moved the dead offset past it
  uint32_t mount_ = 0;         // that has taken what is unsaved, or else has been tried last
  bool has_unsaved_ = false;
  bool was_made_ = false;  // the last try has got as far as its write
  MountRetries retries_;
};

}  // namespace ahead::run
