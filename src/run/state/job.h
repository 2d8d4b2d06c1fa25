// A job's shared memory. The supervisor and every process map it at the same address, and share
// one lock, which no process holds while it blocks or runs the program's code.
// This folder is freestanding.
#pragma once

#include <sys/statfs.h>

#include <algorithm>

#include "fs/volume.h"
#include "run/policy/switches.h"
#include "run/state/claimed_files.h"
#include "run/state/copied_output.h"
#include "run/state/failure.h"
#include "run/state/family.h"
#include "run/state/heap.h"
#include "run/state/id_map.h"
#include "run/state/local_locks.h"
#include "run/state/looks.h"
#include "run/state/lost_stores.h"
#include "run/state/mount_writers.h"
#include "run/state/open_files.h"
#include "run/state/overlay.h"
#include "run/state/own_locks.h"
#include "run/state/records.h"
#include "run/state/share_mounts.h"
#include "run/state/statistics.h"
#include "run/state/store_log.h"
#include "run/state/streams.h"
#include "run/state/supervisor_files.h"
#include "run/state/system_v.h"
#include "run/state/unlisted_names.h"
#include "run/state/warned_facts.h"
#include "wire/local/cache_layout.h"

namespace ahead::run {

// Where no program, loader or sanitizer puts anything.
inline constexpr uintptr_t kJobAddress = 0x5500'0000'0000;
inline constexpr size_t kJobBytes = 2 * kGiB;
// Its beginning shares a page table with the rest.
inline constexpr size_t kBulkStart = kGiB - 128 * kMiB;
inline constexpr size_t kRuntimeCodeOffset = kBulkStart - kHugePage;
inline constexpr size_t kHeapsEnd = kJobBytes - StoreLog::kFarBytes;
inline constexpr uintptr_t kIndexAddress = kJobAddress + kJobBytes;

// Descriptors that every process has and the program cannot touch.
inline constexpr int kFirstHiddenFd = 1012;
inline constexpr int kSinksFd = 1012;
inline constexpr int kLeaseUsesFd = 1013;
inline constexpr int kJobFd = 1014, kIndexFd = 1015, kNotesFd = 1016, kRuntimeFd = 1017;
inline constexpr int kExitHoldFd = 1018;     // see run/runtime/kernel/exit_hold.h
inline constexpr int kPlaceholderFd = 1019;  // duplicated for each open file of the share

inline constexpr int kMountNewsFd = 1020;  // see run/runtime/vfs/mounts.h
inline constexpr int kFirstSegmentFd = 1021, kHiddenFdEnd = 1024;

// The runtime's signals. It shares the last two with the program: runtime/kernel/shared_signals.h.
inline constexpr int kWakeSignal = 63;    // ends a poll, or resumes a checkpoint
inline constexpr int kFreezeSignal = 64;  // stops a thread for a checkpoint, or is a reminder
inline constexpr uint64_t kReservedSignals =
    bit_of(SIGSYS) | bit_of(kWakeSignal) | bit_of(kFreezeSignal);
inline constexpr uint64_t kSharedSignals = kReservedSignals & ~bit_of(SIGSYS);
// The runtime sends those two to a thread with tgkill, and otherwise with this code.
inline constexpr int kRuntimeCode = -61;
void send_runtime_signal(pid_t real_pid, int signal);
// False for any that a program could have been sent.
bool is_runtime_signal(const siginfo_t& info);

// What the supervisor's other children call themselves, so that pgrep and killall, outside the job,
// do not take them for the program that they were cloned from.
inline constexpr char kParkedName[] = "ahead-parked", kRelayName[] = "ahead-relay";

// A system call that only the runtime knows, and answers with 0. If its first argument is not zero,
// the process's next execve leaves the job: that is `ahead run --wait` inside one.
inline constexpr long kInsideJobCall = 0xa4ead;

struct Path {
  uint32_t length = 0;
  char bytes[kMaxPath];

  std::string_view text() const { return {bytes, length}; }
  const char* c_str() const { return bytes; }
  // False if the result would be too long.
  bool append(std::string_view more) {
    if (length + more.size() >= kMaxPath) return false;
    std::copy(more.begin(), more.end(), bytes + length);
    cut_to(length + more.size());
    return true;
  }
  bool assign(std::string_view text) { return length = 0, append(text); }
  void cut_to(size_t size) {
    AHEAD_CHECK(size < kMaxPath);
    bytes[length = size] = '\0';
  }
};

// Fixed before the first process starts, but for what a new daemon brings.
struct Settings {
  // What stat shows of a file of the share.
  struct stat status_of(const Inode& inode) const {
    struct stat status = to_stat(inode, shown_device);
    status.st_uid = users.to_inside(inode.uid);
    status.st_gid = groups.to_inside(inode.gid);
    return status;
  }

  // By which the job knows a file of the share, whichever daemon's mount it was opened on.
  FileId id_on_share(Ino ino) const { return {shown_device, static_cast<uint64_t>(ino)}; }
  bool is_on_share(FileId id) const { return id.device == shown_device || id.device == device; }

  size_t job_size;  // tells the runtime that it was built with this supervisor
  pid_t supervisor;
  uint64_t stream;  // its StreamId
  Identity user;
  // See AssumedGroups. A slot holds its group plus one, or 0 while it is free.
  std::atomic<uint64_t> groups_generation, named_groups[32], more_named_groups;
  // No batch that begins after this has a guess of a call that named one.
  std::atomic<uint64_t> groups_named_at;
  uint64_t max_undo;         // but this follows the client's other jobs
  uint64_t max_checkpoints;  // likewise; 0 for any number
  Policies policies;
  bool patches_code;
  bool is_shell;
  bool explains;              // --explain
  bool shares_java_counters;  // see runtime/syscalls/named_mappings.cc
  bool has_private_tmp;       // see runtime/vfs/private_tmp.h
  bool has_no_holds;          // see JobWelcome
  bool checks_invariants;     // the dear ones, under --chaos: see supervisor/undo/invariants.h
  uint64_t index_bytes;
  LeaseReader lease_reader;  // 0 if the job may not use read leases
  uint64_t signal_mask;      // for the first program
  dev_t device;              // of the mount
  dev_t shown_device;        // of the first mount: `du -x` must not meet another after a restart
  // $TMPDIR lies below the first, and while it is guarded really below the second: see
  // wire/local/temp_folder.h. These are empty if it never was.
  Path shown_folder, hidden_folder;
  FileId temp_folder_id;
  bool has_redo_log;                    // so changes to the share may overtake those to $TMPDIR
  std::atomic<bool> redo_log_has_room;  // for a whole journal, when the supervisor last looked
  // The folders that the user has declared private. Each path is free of links and dots, and ends
  // in a zero byte.
  Path declared_folders;
  // With `has_private_tmp`: the folder by its shown path, and the names in the machine's /tmp that
  // stay in reach, each followed by a slash.
  Path private_tmp, public_tmp_names;
  FileId private_tmp_id;
  Path mount;
  Path segments;
  bool is_cache_noexec;  // their file system is mounted so
  Path plain_programs;   // names from the configuration, each followed by a slash
  IdMap users, groups;
};

// Facts that keep changing under the job's guesses, and are asked of the server instead.
class ContendedFacts {
 public:
  bool has(Key key) const { return count_ > 0 && keys_[key % kSlots] == key; }
  bool empty() const { return count_ == 0; }
  void add(Key key) { count_ += keys_[key % kSlots].exchange(key) == 0; }
  void remove(Key key) { count_ -= keys_[key % kSlots].compare_exchange_strong(key, 0); }

 private:
  static constexpr size_t kSlots = 1021;

  std::atomic<int> count_;
  std::atomic<Key> keys_[kSlots];
};

// Inode numbers that are the job's to use. The supervisor keeps a spare range coming.
struct InoSupply {
  struct Range {
    uint64_t next, end;
  };

  Ino peek() {
    if (current.next == current.end) std::swap(current, spare);
    return current.next == current.end ? Ino::none : Ino{current.next};
  }
  // Drops the ranges that the volume cannot use. The daemon gives no more such.
  Ino peek_for(VolumeId volume) {
    while (!fits_in(volume, static_cast<uint64_t>(peek()))) current.next = current.end;
    return peek();
  }

  Range current, spare;
};

// See run/runtime/mm/patch.h.
struct PatchedCode {
  // A part of a file, as it was at one time.
  struct Source {
    FileId file;
    Time changed;
    uint64_t offset, length;

    bool operator==(const Source&) const = default;
  };

  std::atomic<Key> key;          // a hash of the source; whoever sets it fills in the rest
  std::atomic<uint64_t> offset;  // in the job's memory; 0 if there is no copy
  Source source;                 // set before `offset`
};

// A member that is changed both with the lock and without, or a count that is compared without it,
// must be listed in supervisor/start/dead_holder.cc.
struct Job {
  uint64_t undo_bytes() const { return journal.bytes() + checkpoint_bytes; }
  bool may_keep_checkpoints(uint64_t count) const {
    return settings.max_checkpoints == 0 || count <= settings.max_checkpoints;
  }
  bool is_short_of_room() const {
    return undo_bytes() > settings.max_undo / 2 || !may_keep_checkpoints(2 * checkpoint_count);
  }
  // Before it falls.
  void note_undo_peak() {
    statistics.peak_undo_bytes = std::max(statistics.peak_undo_bytes, undo_bytes());
  }

  Settings settings;
  // See run/supervisor/daemon_line.h.
  struct {
    std::atomic<uint32_t> restarts;
    std::atomic<bool> is_away;
    std::atomic<bool> is_in_outage;  // that, or some servers are known not to answer
    // See run/state/mount_errors.h. Both count from 1, and the first is set first.
    std::atomic<uint32_t> last_crashed_mount, ended_mounts;
    std::atomic<uint64_t> exit_ticket;  // 0 if it has no exit keeper
  } daemon;
  std::atomic<bool> has_exit_holds;  // see run/supervisor/dying_processes.h
  Failure failure;
  std::atomic<uint64_t> locks_taken;        // on any file: see notice_locks()
  std::atomic<uint64_t> real_pipes;         // how many have turned real
  std::atomic<uint64_t> handed_over_files;  // how many have become the kernel's
  std::atomic<bool> lists_open_files;       // see run/state/open_files.h
  alignas(64) Mutex lock;
  alignas(64) StoreLog stores;
  alignas(64) Wakeups wakeups;
  WakeupsUnderWay wakeups_under_way;
  Journal journal;
  // A page fault under the lock holds everybody up. So what all processes use is kept close
  // together, where each can map it beforehand, apart from the journal and the bytes in pipes.
  Heap heap, bulk;
  std::atomic<size_t> huge_bytes;      // at the start of the job's memory
  std::atomic<bool> has_runtime_code;  // at kRuntimeCodeOffset
  Process* first_process;
  std::array<uintptr_t, 3> signal_entries;  // where a thread of the runtime is as it gets a signal
  uintptr_t signal_is_back;                 // and where it is once it has put that back
  uintptr_t relay_entry;                    // see state/relay.h
  OpenFilePlaces open_file_places;          // zeros until the first process has started
  List<Checkpoint> checkpoints;
  bool has_idle_zygotes;
  std::atomic<bool> has_spare_cores;  // so a checkpoint that is taken early holds nobody up
  std::atomic<bool> has_metered_checkpoints;
  std::atomic<Time> round_trip;  // as the daemon last reported it
  uint64_t checkpoint_count;
  uint64_t checkpoint_bytes;
  uint64_t open_checkpoint_bytes;
  uint64_t dearest_checkpoint;  // of those that the last batch boundary has made necessary
  Time dearest_fork;            // likewise, of a large process, with the faults after it
  List<Description> unheld;
  List<Poller> pollers;
  List<Pipe> channels;  // FIFOs, terminals, and whatever the supervisor has been asked to turn real
  FifoHistory fifos;
  SystemV system_v;
  std::atomic<bool> has_guessed_foreground;  // of one of its own terminals
  std::atomic<bool> has_changed_signalfd;    // so the mask in its Descriptor may be out of date
  std::atomic<bool> has_run_out_of_signals;  // see send_runtime_signal()
  InoSupply inos;
  uint64_t deliveries;  // that have been sent
  std::atomic<uint64_t> questions;
  std::atomic<uint64_t> untracked_state_tags;  // see ExecPersistentState
  std::atomic<uint64_t> unseen_writes;  // rises when a file may have changed without a record
  // It has connected over the network or started a plain program, as `sbatch` and `at` need to.
  std::atomic<bool> may_have_passed_on_environment;

  // A write to the share that is too long for one attempt, while it lasts. Other writers of the
  // file wait, as they would for the kernel's lock on its inode.
  struct {
    pid_t real_pid;
    uint32_t thread;
    Ino ino;
    Position began;  // no record of it is older
    uint32_t flags;  // of the piece that is being written: kUnfinished and kContinues
  } long_write;
  struct {
    Ino ino;
    Position at;
  } last_piece;  // of any such write, which may have returned since
  LostStores lost_stores;
  Statistics statistics;
  struct statfs space;        // of the root volume, as last heard: see share_has_room()
  Time writes_refused_until;  // the servers have refused a write, so until then each one waits
  // By CLOCK_BOOTTIME. The daemon learns from guesses what a job with a cold cache will need next.
  std::atomic<Time> leases_paused_until;
  std::atomic<bool> has_output_on_share;  // it has changed or opened an inherited file there
  Position quota_probe;                   // see require_known_quota()
  bool is_near_quota;  // in some volume that the job has changed, which `space` need not describe
  bool has_changed_volume[kMaxVolumes];  // and had the verdict, which tells of any quota there
  PatchedCode patched_code[256];
  uint64_t patched_bytes;
  ContendedFacts contended;
  WarnedFacts warned;
  // By the hash of a fact: the last effect or check after which some process has guessed it.
  Position effects_before_guesses[16384];
  Processes processes;
  Table<Zygote> zygotes;
  Regions regions;
  ClaimedFiles claimed;
  OwnLocks locks;
  LocalLocks local_locks;
  Overlay overlay;
  Sinks sinks;
  SupervisorFiles supervisor_files;
  LocalDisk local;
  Looks looks;
  TroubledStreams streams;
  CopiedOutput copied;
  DiskReserves reserves;
  UnlistedNames unlisted_names;
  UnlistedNames last_folder_names;  // see note_folder_name() in runtime/vfs/cwd.h
  StoredFiles stored_files;
  Ino first_cwd;
  Path first_cwd_path;
  MountWriters mount_writers;
  alignas(64) ShareMounts mounts;
};

inline Job& job() { return *reinterpret_cast<Job*>(kJobAddress); }
inline const LeaseTable& lease_table() {
  return *reinterpret_cast<const LeaseTable*>(kIndexAddress + kLeaseTableOffset);
}
inline Time share_time() { return read_clock(CLOCK_REALTIME) + lease_table().clock_offset; }
inline bool has_policy(Policy policy) { return job().settings.policies.has(policy); }

// Fails if nobody holds the job's lock. That somebody else does is possible, but too rare to hide a
// caller who never takes it. A macro, so that the failure names the caller's file and line.
#define AHEAD_CHECK_JOB_LOCKED() AHEAD_CHECK(::ahead::run::job().lock.holder() != 0)

}  // namespace ahead::run
