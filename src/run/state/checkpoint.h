// A place in the journal that a process can be sent back to.
#pragma once

#include <sys/resource.h>

#include <optional>

#include "run/state/effects.h"
#include "run/state/looks.h"
#include "run/state/share_mounts.h"
#include "run/state/unlisted_names.h"
#include "run/state/zygote.h"

namespace ahead::run {

struct Handoff;
struct Output;

// The file that a process runs: see runtime/vfs/running_programs.h.
struct RunningProgram {
  FileId id;
  // Set if the process may have only a copy of the file, whose number a new one can then take.
  std::optional<Time> born;
  // For other processes' looks at /proc/PID/exe. A file of the share has these four.
  Ino ino{}, folder{};
  ShareMount::Id mount{};
  UsedName name;
  bool is_inherited = false;  // from its parent: it has not called execve
};

// The limits that a program has set, where the kernel has others that the runtime needs: see
// runtime/kernel/kept_limits.h.
struct KeptLimits {
  rlimit core{};
  std::optional<rlim_t> hard_files;
};

// For /proc to show. The kernel has the runtime's handlers, also for what a guess ignores.
struct Dispositions {
  uint64_t ignored = 0, caught = 0;
};

// What a process keeps in the job's memory without a record in the journal. Its clone does not
// inherit that, so a checkpoint has a copy: see Process::save() and Process::go_back_to().
struct SavedState {
  Anchor anchor;
  Streamed streamed;
  RunningProgram runs;
  KeptLimits limits;
  Dispositions dispositions;
  uint32_t sent_child_signals = 0;
  bool adopts_orphans = false;
};

struct Checkpoint {
  enum class Form : uint8_t {
    // A parked clone takes the process's place.
    clone,           // the process has forked it
    made_by_parent,  // its parent has, just after the process itself
    of_zygote,       // `zygote` forks it once it is `wanted`, and it starts its program again
    // The process cannot be cloned. It waits at the end of its system call for the verdict, and
    // goes
    // back by making that call again.
    call,
  };
  static constexpr pid_t kDied = -1;

  bool has_clone() const { return form != Form::call; }
  bool is_being_made() const;
  bool awaits_fork() const { return has_clone() && form != Form::of_zygote && pid == 0; }
  void leave_zygote() REQUIRES_JOB_LOCK;
  void set_cost(uint64_t bytes);
  // Charges it for what its process has copied or freed, going by what that has now.
  void meter(uint64_t faults_now, uint64_t bytes_now);

  Link<Checkpoint> link;  // in the job
  Checkpoint* earlier = nullptr;
  Process* process = nullptr;
  Form form{};
  pid_t pid = 0;  // of the clone; the kernel writes it
  Position at = 0;
  SavedState saved;
  bool follows_guesses = false;  // its process was speculative when it was taken
  bool holds_outside = false;    // others can tell when its descriptors close

  Position last_dependency = 0;  // the last that could send the process back here
  Time noticed = 0;              // by the supervisor
  uint64_t signals_due = 0;      // from outside: they ended the process, or came after it had ended

  // For Process::may_hear_from(). The first is the place of the checkpoint that another process had
  // when it first saw an effect made since this one. The second is when this process last heard
  // from anybody on a checkpoint whose effects had been seen.
  Position seers_checkpoint = 0;
  Position heard_though_seen = 0;
  Output* group = nullptr;  // the first of the outside effects that would go back to it

  // For Form::of_zygote.
  Zygote* zygote = nullptr;
  Handoff* start = nullptr;
  bool wanted = false;

  // What it counts for towards the cap.
  uint64_t cost = 0;
  uint64_t faults = 0;         // that its process had taken
  uint64_t metered_bytes = 0;  // that its process had, if it is metered: state/large_checkpoints.h
  uint64_t real_faults = 0;    // as the kernel counts them for the present real process
  bool of_threads = false;     // each page that is copied for it then interrupts them all
};

}  // namespace ahead::run
