#pragma once

#include <sys/types.h>

#include <cstddef>
#include <cstdint>
#include <span>

namespace ahead::run {

// A folder or file of /proc that concerns the job, by the ids that the job knows. A descriptor
// keeps this, since the real process behind it may change. See vfs/proc_view.h.
struct ProcName {
  enum class Kind : uint8_t {
    none,
    root,         // /proc
    process,      // /proc/PID, or /proc/PID/task/TID
    threads,      // /proc/PID/task
    descriptors,  // /proc/PID/fd
    offsets,      // /proc/PID/fdinfo
    withheld,     // it exists, and cannot be opened
    kernels,      // the kernel's text is right
    stat,
    status,
    children,
    limits,
    comm,
    io,
    open_file,  // /proc/PID/fdinfo/N
    statm,      // the kernel's, except for a zombie
    maps,       // see vfs/proc_maps.h
    smaps,
  };

  bool operator==(const ProcName&) const = default;
  bool is_folder() const { return kind > Kind::none && kind < Kind::withheld; }
  bool lists_ids() const { return is_folder() && kind != Kind::process; }
  bool is_text() const { return kind >= Kind::kernels; }

  Kind kind{};
  uint16_t fd = 0;  // of an open_file
  pid_t pid = 0;
  pid_t tid = 0;       // 0 unless it is below /proc/PID/task/TID
  pid_t real_pid = 0;  // whose file the kernel has opened; 0 for a zombie
  uint32_t text = 0;   // the serial of the ProcText that it is being read from
};

// A reader who takes a text in small parts must get the parts of one text.
struct ProcText {
  // A status file is about 1.5 KiB, but grows with the user's groups and the machine's processors.
  static constexpr size_t kLongest = 16 * 1024;

  uint32_t serial;
  size_t size;
  std::span<char> mapped;  // holds it in place of `bytes`, unless it is empty
  char bytes[kLongest];
};

}  // namespace ahead::run
