// The runtime's private state in one process. A checkpoint keeps it, as it keeps all memory.
#pragma once

#include "run/policy/quiet_spawns.h"
#include "run/runtime/kernel/descriptor.h"
#include "run/runtime/kernel/followed_cache.h"
#include "run/runtime/kernel/thread.h"
#include "run/state/large_checkpoints.h"

namespace ahead::run {

class MappingTable;

// As rt_sigaction takes it.
struct SignalAction {
  void* handler;
  unsigned long flags;
  void* restorer;
  uint64_t mask;
};

// A file of the share, and a folder in which to look for its name.
struct SharedFile {
  // Of a Descriptor or a RunningProgram.
  static SharedFile of(const auto& one) { return {one.ino, one.folder, one.mount, one.name}; }

  Ino ino{};
  Ino folder{};
  ShareMount::Id mount{};
  UsedName name;
};

// From timer_create.
struct Timer {
  clockid_t clock;
  int signal;
  sigval value;
  pid_t thread;  // that it signals; 0 for the process
  bool deleted;
};

// See late_timers.h.
struct LateTimer {
  static constexpr int kAlarm = -1;

  Position after;  // 0 once it has started
  pid_t owner;
  int id;
  itimerspec setting;
};

// One of the job's pipes in an epoll set. See syscalls/epoll.h.
struct Interest {
  uint32_t set;
  int fd;
  uint32_t events;
  uint64_t data;
  uint64_t reported;  // Pipe::changes, at the last edge
};

// What lasts through execve.
struct ExecPersistentState {
  // What fork does not pass on.
  void start_afresh();
  // After a call that may have changed something that the kernel keeps for the process, and that
  // checkpoint/kernel_state.h does not ask for.
  void note_untracked_state();
  CloneObstacle kept_by_kernel() const {
    return undoes_semaphores ? CloneObstacle::semaphore_to_undo : needs_real_process;
  }

  Ino cwd{};  // none while it is on local disk, where the kernel keeps it
  ProcName cwd_in_proc;
  ShareMount::Id cwd_mount{};
  uint32_t cwd_snapshot_id = 0;  // see vfs/snapshots.h
  mode_t umask = 0;
  bool took_local_locks = false;
  bool has_interval_timers = false;
  bool leads_session = false;
  // The kernel keeps something for it that no clone would have.
  CloneObstacle needs_real_process{};
  bool undoes_semaphores = false;            // see syscalls/semaphores.h
  std::optional<int> owned_terminal;         // see checkpoint/terminal_owner.h
  bool shows_cwd = false;                    // see vfs/cwd.h
  bool stops_itself = false;                 // see kernel/job_control.h
  bool asked_for_no_new_privileges = false;  // the kernel cannot tell: the filter needs that too
  bool traps_all_memory_calls = false;       // see mm/table.h
  bool traps_wide_arena = false;             // see arena.h
  bool touches_outside = false;              // outsiders can tell when its descriptors close
  uint64_t ignored = 0;                      // signals
  uint64_t ignored_on_a_guess = 0;           // of those: see settle_ignored_signals()
  Position ignored_after = 0;                // the guesses up to here
  uint64_t untracked_state_tag = 0;
  uint64_t last_dup_group = 0;  // see Descriptor
  SharedFile executable;

  std::optional<uint64_t> size_limit;  // see syscalls/limits.h
  rusage children{};
  rusage used_before{};                    // by the real processes whose place it took in rollbacks
  uint64_t child_news_taken = 0;           // the serial of the last that a SIGCHLD has told it
  int signals_taken[kSignalLogSize] = {};  // see kernel/signal_log.h
};

// What a vfork child starts with a copy of, by plain assignment.
struct SpawnInheritedState : ExecPersistentState {
  static constexpr int kSegmentFds = kHiddenFdEnd - kFirstSegmentFd;

  Process* process;
  // Whose guesses and effects ours count as: the process's own, but in a vfork child its parent's.
  Process* actor;
  pid_t real_pid;
  pid_t supervisor;  // spares a clone that parks from mapping the job's memory
  FollowedCache cache;
  uint32_t restarts_followed;
  bool has_lease_uses;  // it has mapped them
  uint64_t real_pipes_noticed;
  uint64_t locks_noticed;
  pid_t files_listed_by;               // the real process that last filled Process::open_files
  uint64_t handed_over_files_noticed;  // or kCouldNotAdopt
  struct {
    uint64_t bytes, page_tables, faults;
  } pages_counted;  // see footprint()
  QuietSpawns quiet_spawns;
  uint32_t spawns;                 // by vfork
  bool forked_lately;              // and has not slept since
  int calls_outside;               // of other threads, whose results a rollback would lose
  bool borrows_memory;             // a vfork child
  CloneObstacle unclonable;        // it has something that a clone would not get right
  bool has_system_v_memory;        // which is in no table, and is never protected
  ElidedSection section;           // see syscalls/semaphores.h
  LastHearer last_hearer;          // see syscalls/messages.h
  bool leaves_at_exec;             // see kInsideJobCall
  MappingTable* mappings;          // null until it has one: see mm/table.h
  MappingTable* parents_mappings;  // in a vfork child
  uint32_t mapped_pieces;          // no less than the sum of their Mapping::pieces
  bool maps_jobs_memory;           // a region, or a file of the share for real
  bool shares_memory;  // it has a mapping that is guarded (mm/access.h), or real and of the share
  Position unrepeatable_look_at;  // the anchor of its last: see log_unrepeatable_look()
  bool logs_loads;                // see vfs/mapped_looks.h
  bool sees_outsiders;            // through a shared mapping that is not guarded
  bool maps_temporaries;          // and so will, once $TMPDIR is opened
  bool has_held_output;           // to a stream that the job inherited
  size_t timer_count;
  size_t interest_count;
  uint32_t epoll_sets;
  bool has_exclusive_epoll;     // it has used EPOLLEXCLUSIVE
  bool has_outsiders_in_epoll;  // see is_fed_by_outsiders()
  uint64_t caught;              // signals that have a handler
  uint64_t endings_caught;
  enum class Mutexes : uint8_t {
    undecided,
    kernels,
    imitated
  } inheriting_mutexes;           // see syscalls/mutexes.h
  bool may_hold_renamed_mutexes;  // which must be released before it ends: see syscalls/mutexes.h
  struct {
    Key name;
    Ino file;
  } contended_names[8];  // by inode number: where the last few led
  FileId local_cwd;      // empty if it has not been found out
  std::optional<uint32_t> segments[kSegmentFds];
  bool is_segment_fd_borrowed[kSegmentFds];  // see kernel/spare_descriptors.h
  struct {
    Ino folder;
    char* bytes;
    size_t capacity;
    size_t count;
  } listing;  // the last folder of the share to be read
  // A file that keeps changing, as the server last gave it. Close-to-open lets a reader go on with
  // that, and so reach its end, until the reader does something that could tell it of a later
  // write.
  struct {
    Ino ino;
    Hash root;
    uint64_t size;
    Version version;
    const Thread* reader;  // any other's call may have told of a later write by its end
  } pinned;
  uint64_t calls_ended;
  struct {
    Hash root;
    int height;  // of the root; 0 if there are none
    uint64_t start;
    Hash hashes[16];
  } leaves;             // of the blocks around the last to be read
  uintptr_t stack_top;  // of the first thread
  int descriptor_end;
  SignalAction actions[65];
};

// A vfork child gets only those of these members that lend_thread() names.
struct Program : SpawnInheritedState {
  bool is_threaded() const { return threads.first() != threads.last(); }

  Mutex lock;
  std::atomic<int> contenders;          // threads that sleep until they get the lock
  std::atomic<const void*> stalled_on;  // the futex on which its holder sleeps; see kernel/stall.h
  std::atomic<int> ending_signal;       // one that has come, and that is to end the process
  std::atomic<bool> forbids_lock_free_stats;  // until the lock is released
  uint32_t threads_made;
  Time last_call_outside;  // when it began
  ForkHistory fork_history;
  ForksWithoutServers forks_without_servers;
  struct {
    bool is_wanted;  // it has mapped memory that others may share
    pid_t watched;   // the real process for which the watcher was last seen to
    pid_t pid;
  } mutex_watcher;  // see syscalls/mutexes.h
  List<Thread> threads;
  List<Thread> ended_threads;
  struct {
    std::atomic<uint32_t> awaited, round;
  } freezing;
  siginfo_t* held_signals;  // null until there is one: see kernel/shared_signals.h
  size_t held_signal_count;
  LateTimer late_timers[3];

  // The rest is large, and touched sparsely.
  Path cwd_path;         // in the share; a hint until it is checked
  Path executable_path;  // of a file of the share, by its inode
  Timer timers[kMaxTimers];
  Interest interests[kMaxInterests];
  ProcText proc_texts[4];  // the last few to be generated
  Descriptor descriptors[kMaxDescriptors];
};

inline Program& program() { return *thread().program; }
inline Process& process() { return *program().process; }
inline Process& actor() { return *program().actor; }

// In a new address space: see Job::heap.
void map_job_memory();
void end_with_supervisor();
inline bool exceeds_size_limit(uint64_t size) {
  return program().size_limit && size > *program().size_limit;
}
// Whether others can tell when its descriptors close.
inline bool touches_outside() { return program().touches_outside || process().has_real_pipes; }

// Whether the kernel keeps fcntl locks for it. A clone would not have them, and they end the moment
// that it is killed. So it leaves nothing unsaved behind a call, and has the mount change the
// share, where a process cannot die while its change is on its way.
inline bool holds_local_locks() {
  const Program& mine = program();
  return mine.took_local_locks &&
         std::ranges::any_of(std::span(mine.descriptors, mine.descriptor_end),
                             [](const Descriptor& file) { return file.locked_below > 0; });
}

// What a new process does first. Its Program already names its Process.
void begin_child();

// Tells the user, at once, about something that will not work.
void complain(std::string_view first, std::string_view second = {}, std::string_view third = {});
// Ends the whole job. A parent would take the end of one process for its program's own failure.
[[noreturn]] void die(std::string_view why);

// `number` in decimal, in a buffer that lives as long as the result.
class Decimal {
 public:
  explicit Decimal(uint64_t number) {
    do {
      digits_[--start_] = static_cast<char>('0' + number % 10);
    } while (number /= 10);
  }
  operator std::string_view() const { return {digits_ + start_, sizeof digits_ - start_}; }

 private:
  char digits_[20];
  size_t start_ = sizeof digits_;
};

std::optional<uint64_t> parse_decimal(std::string_view text);

}  // namespace ahead::run
