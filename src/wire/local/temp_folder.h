// Where a job's $TMPDIR lies while it is guarded, and how it stops being so.
//
//   /tmp/ahead-XXXXXX/     The *place*. It can be searched but not listed.
//     hidden/tmp/          The files. The job's runtime goes here by itself.
//     job -> GATE/NAME     $TMPDIR is job/tmp, so everybody else comes this way.
//     door                 A FIFO, through which the daemon tells the supervisor that somebody has.
//     redo                 See redo_log.h. The supervisor has it locked for as long as it lives.
//
// GATE is a small mount of the daemon's that holds only symbolic links (fuse/program/gate.h).
// Reading one waits until all that the job has done so far is made or undone, and the folder has
// been *opened*: `hidden` takes the name `job`, for good. From then on it is a local folder like
// any other, which needs neither the job nor the daemon. So locks, FIFOs, mappings and watches
// there are always the kernel's own. journal/guarded-tmpdir.md says what else was considered.
//
// FUSE keeps root out of a user's mount, so a program with privileges gets EACCES at the gate
// unless the daemon is root's. The job opens the folder first if it gives such a program the path.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/result.h"

namespace ahead::inline wire {

// In the client's folder.
inline constexpr char kGateName[] = "gate";
// The gate's folder of links. While no daemon runs it is a link to itself, and so gives ELOOP where
// a bare mount point would tell an outsider that the files do not exist.
inline constexpr char kGateLinks[] = "links";

// The gate knows a job's own processes from its plain programs by this descriptor.
inline constexpr int kJobMemoryFd = 1014;
inline constexpr char kJobMemoryName[] = "ahead-job";

struct TempPlace {
  // Empty unless it is the gate_name() of an absolute path.
  static std::optional<TempPlace> from_gate_name(std::string_view name);
  std::string gate_name() const;

  std::string hidden() const { return path + "/hidden"; }
  std::string shown() const { return path + "/job"; }
  std::string door() const { return path + "/door"; }
  std::string redo() const { return path + "/redo"; }
  static constexpr char kFolder[] = "/tmp";  // below either of the first two

  bool is_guarded() const;
  // Lets everybody in. Whoever has found the hidden path a moment earlier still gets there.
  Status open() const;
  // Once it is open and the job has ended. Whatever the job has left in its folder stays.
  void clean_up(bool keeps_folder = false) const;
  // From now on the folder stays even if it is empty, whoever cleans up. The mark is the sticky
  // bit of the folder above it.
  void keep() const;

  std::string path;
};

}  // namespace ahead::inline wire
