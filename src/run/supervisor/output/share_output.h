// Writes held output to an inherited file of the share, and outlasts the daemon's end.
//
// The mount saves in the background, so what it has taken is kept here, with its place, until it is
// saved. If the mount dies first, each is looked for. What is missing is written through a stand-in
// (run/runtime/syscalls/inherited_calls.h), if that replaces nothing. Each call ends the job if it
// cannot do its work.
#pragma once

#include <optional>
#include <string>
#include <vector>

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
  // It lies within these offsets. They are further apart than its size if somebody else has used
  // the description at the same moment, and both 0 for an append.
  struct Written {
    long from, to;
    std::string bytes;
    std::optional<Time> earlier_change_time;  // the file's, at some moment before the write
  };

  // These give 0 or a negative errno. The first two take from `rest` what needs no second try.
  long write_itself(std::string_view& rest);
  long write_to_stand_in(std::string_view& rest);
  // Takes all of `rest`, and moves the offset past it.
  long claim(std::string_view& rest);
  long open_stand_in();
  long restore(const Written& written, const Fd& file, Time change_time);
  long restore_all();

  void recover(long failure);

  const Fd& description_;
  Fd stand_in_;  // if there is one, it has taken all that is unsaved
  Ino file_;
  std::optional<Time> earlier_change_time_;  // before the write in hand
  std::vector<Written> unsaved_;
  bool was_cut_short_ = false;  // the last write, which hides the error of its next part
  MountRetries retries_{false};
};

}  // namespace ahead::run
