#pragma once

#include <sys/types.h>

#include <cstdint>

namespace ahead::run {

// A folder or file of /proc that holds process ids, by the ids that the job knows. A descriptor
// keeps this, since the real process behind it may change. See vfs/proc_view.h.
struct ProcName {
  enum class Kind : uint8_t {
    none,
    root,     // /proc
    process,  // /proc/PID, or /proc/PID/task/TID
    threads,  // /proc/PID/task
    stat,
    status,
    children,
    limits,  // only of the process that opens it
    comm,    // these two only of a zombie
    cmdline,
  };

  bool operator==(const ProcName&) const = default;
  bool is_folder() const { return kind > Kind::none && kind < Kind::stat; }
  bool lists_ids() const { return kind == Kind::root || kind == Kind::threads; }
  bool is_text() const { return kind >= Kind::stat; }

  Kind kind{};
  bool is_generated = false;  // the real descriptor holds its text
  pid_t pid = 0;
  pid_t tid = 0;  // 0 unless it is below /proc/PID/task/TID
};

}  // namespace ahead::run
