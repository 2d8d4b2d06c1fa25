// A real process's mappings, as the kernel lists them in /proc/PID/maps.
#pragma once

#include "run/runtime/kernel/program.h"

namespace ahead::run {

struct KernelMapping {
  bool is_of_memory_file() const { return path.starts_with("/memfd:"); }

  uint64_t start, end;
  int protection;
  bool is_private;
  uint64_t offset, inode;
  std::string_view path;
};

// It lies in the thread's scratch room.
class KernelMaps {
 public:
  explicit KernelMaps(pid_t real_pid);

  void for_each(auto visit) const {
    for (std::string_view rest = text_; rest.find('\n') != rest.npos;) visit(take_line(rest));
  }
  // Of a file that is mapped privately. Empty if there is none.
  std::string_view path_of(FileId id) const;

 private:
  static KernelMapping take_line(std::string_view& text);

  std::string_view text_;
};

}  // namespace ahead::run
