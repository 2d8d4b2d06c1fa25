// A process as the job sees it. It keeps its pid through rollbacks, while the real one changes.
// All real processes are children of the supervisor, so the tree, and with it wait(), is ours.
#pragma once

#include <fcntl.h>
#include <sys/resource.h>
#include <optional>
#include <utility>

#include "run/policy/checkpoints.h"
#include "run/state/checkpoint.h"
#include "run/state/guess_buffer.h"
#include "run/state/last_settings.h"
#include "run/state/local_disk.h"
#include "run/state/looks.h"
#include "run/state/notes.h"
#include "run/state/open_files.h"
#include "run/state/relay.h"
#include "run/state/sent_signals.h"
#include "run/state/share_mounts.h"
#include "run/state/signals.h"
#include "run/state/statistics.h"
#include "run/state/unlisted_names.h"
#include "run/state/writer_stamp.h"
#include "run/state/zygote.h"

namespace ahead::run {

enum class MountLoss : uint8_t;
struct Description;
struct Handoff;
struct Output;
class Pipe;

// What the kernel has said to a lock on local disk.
struct LockAnswer {
  int error = 0;
  struct flock conflict {};  // for a test
};

// What a SIGCHLD tells.
struct ChildNews {
  uint64_t serial = 0;  // rises with each that one parent is told
  pid_t child = 0;
  int status = 0;
};

// A robust mutex in a claimed file that a thread has held: see runtime/mm/claimed_mutexes.h.
struct ClaimedMutex {
  bool operator==(const ClaimedMutex&) const = default;

  Ino ino{};
  uint64_t offset = 0;  // of its futex
  pid_t holder = 0;
};

struct Hold {
  Link<Hold> link;
  Description* description = nullptr;
  Position adopted_at = 0;  // when the process fetched the real end of a channel that was replaced
};

struct Process {
  enum class State : uint8_t { running, exited, reaped };
  // Threads beyond these share one more, under their Program's lock.
  static constexpr uint32_t kOwnBuffers = 64;

  // True while something that it has learned or done may yet be undone.
  bool speculative() const;
  // A checkpoint serves until one of the effects made since is seen by another process or goes
  // into a batch. Until then the effects can be undone along with a later guess, and nobody can
  // tell.
  bool may_guess() const;
  // A checkpoint whose effects only one process has seen may still serve to hear from that one: a
  // new child, or the other end of a pipeline. If the news is wrong, that one goes back anyway.
  const Process* may_hear_from() const;
  // Its checkpoint also serves for an outside effect that may fail, its own or one that it hears
  // of. That takes more than a guess does: see run/state/effects.h.
  bool may_risk_effect() const;
  // A testable effect can share the checkpoint of its last.
  bool may_join_group() const;
  // The last thing in its past that has no date, if that is unconfirmed, and otherwise 0: see
  // run/state/looks.h. Needs no lock.
  Position last_undated(bool counts_writes = true) const;
  // The last output that it has heard of, if that may not have left yet, and otherwise 0.
  Position last_untold() const;
  // The same, or an effect on local disk: its guesses must still be true when that is made.
  Position effect_before_guesses() const;
  // Whether it must open a check for that before it next guesses: see
  // run/supervisor/batches/rechecks.h. Like the last two, it needs no lock.
  bool must_check_guesses() const;
  // The check that may have its next guess asked again, or 0. Needs no lock.
  Position check_of_next_guess() const;
  // What it has done since this position is sent, and undone, exactly when a new effect would be.
  Position merges_after() const;
  // No change that it has made to the share, or has heard of since its birth, is later than this.
  Position last_change_in_life() const;
  // The checkpoint from before its first open guess, or null if it has none of its own.
  Checkpoint* first_in_doubt() const REQUIRES_JOB_LOCK;
  bool has_metered_checkpoint() const REQUIRES_JOB_LOCK;
  // True if it can be rolled back only when `other` is.
  bool shares_fate_of(const Process& other) const;
  // Its effects so far may have been seen by anybody; those up to `effect`, by `seer`.
  void expire_checkpoint() REQUIRES_JOB_LOCK;
  void expire_checkpoint(const Process& seer, Position effect) REQUIRES_JOB_LOCK;
  // Whether its first real process is the present one.
  bool could_be_relay() const { return real_pid == pid; }
  void depend_through(Position position) REQUIRES_JOB_LOCK;
  void note_effect(const Record& record) REQUIRES_JOB_LOCK;
  void note_outside_effect(Output& output, Risk risk) REQUIRES_JOB_LOCK;
  // Follows that, for one without risk that carries data or changes a name.
  void note_sure_output(const Output& output, bool may_be_overtaken) REQUIRES_JOB_LOCK;

  // Needs may_guess().
  void guess(uint32_t thread, const Guess& guess, bool from_overlay) REQUIRES_JOB_LOCK;
  // Needs no lock. Null until the thread first guesses.
  GuessBuffer* guesses_of(uint32_t thread);
  void stop_guessing() REQUIRES_JOB_LOCK;
  // Its threads forget which guesses they have made in this batch.
  void flush_guesses() REQUIRES_JOB_LOCK;
  // When it exits and has no other thread, so that the next process gets memory that is still in
  // the cache.
  void give_up_buffer() REQUIRES_JOB_LOCK;
  void free_buffers() REQUIRES_JOB_LOCK;
  // Once its threads are dead, or about to be.
  void drop_pollers() REQUIRES_JOB_LOCK;

  // It is in exit, and has kept its pending signals. The kernel would drop any that came now.
  bool is_ending() const { return real_pid && real_pid == ending_pid; }
  // A signal that no rollback takes back. If it has ended, it gets that should it come back.
  void send(int signal) REQUIRES_JOB_LOCK;
  // Adds a pending signal to `queued`, unless a rollback sees to it in another way.
  void keep_queued(siginfo_t info) REQUIRES_JOB_LOCK;
  // Of some slots of `signal_log`, a bit for each.
  size_t oldest_signal_of(uint64_t slots) const;

  SavedState save() const;
  // In a rollback. Only its anchor goes back if the real process stays.
  void go_back_to(const Checkpoint& target) REQUIRES_JOB_LOCK;
  Checkpoint& add_checkpoint(Checkpoint::Form form, uint64_t cost) REQUIRES_JOB_LOCK;
  void remove_checkpoint(Checkpoint& checkpoint) REQUIRES_JOB_LOCK;

  // The tree.
  Entry<Process> by_pid, by_real_pid;
  Link<Process> link;  // in one of its parent's lists
  Process* parent = nullptr;
  List<Process> children;  // running
  List<Process> zombies;
  List<Process> former_children;  // reaped, which can still be undone
  pid_t pid = 0;
  pid_t real_pid = 0;  // 0 while no real process stands behind it
  // It runs a plain program, which has no runtime: see runtime/loader/plain_program.h.
  bool is_outside = false;
  bool has_relay = false;  // at `pid`; see state/relay.h
  // That relay is the real leader of its session: see runtime/syscalls/sessions.h.
  bool has_session_keeper = false;
  List<Relay> relays;  // at every pid that it has had, the oldest first
  uint32_t relay_count = 0;
  // The last that it has taken, and the ticket of its first real process, which may be its relay by
  // now: see runtime/kernel/exit_hold.h.
  struct {
    uint64_t ticket = 0, first_ticket = 0;
    pid_t real_pid = 0;
    bool is_wanted = false;  // even while the command runs: it has made a change with no date
    pid_t given_up_by = 0;   // the real process that has ended in good order during the command
  } exit_hold;
  pid_t group = 0;
  bool is_in_own_group = false;  // the job has made that group, so no outsider is in it
  pid_t session = 0;             // 0 for the one that the job was started in
  pid_t former_group = 0;        // which a rollback of `regrouping` would put it in again
  WriterStamp regrouping;
  pid_t assigned_group = 0;          // by its parent, in a session that the job has made
  char name[16] = {};                // of its program, for /proc to show while it is a zombie
  std::atomic<pid_t> named_pid = 0;  // `real_pid`, unless the runtime is about to rename that
  RunningProgram runs;
  KeptLimits limits;
  Dispositions dispositions;
  uint64_t start_ticks = 0;  // as /proc first showed them
  State state{};
  int status = 0;      // as wait() gives it
  int job_status = 0;  // a stop or continue that wait() has not reported
  int unreported_children = 0;
  bool was_waited_for = false;
  bool is_watched = false;  // somebody has opened a pidfd for it
  bool reaps_automatically = false;
  bool ignores_stops = false;  // of its children, which then send it no SIGCHLD
  uint64_t raised = 0;         // the signals that it or its timers have sent it
  std::atomic<uint32_t> signals_logged = 0;
  LoggedSignal signal_log[kSignalLogSize];
  std::atomic<uint64_t> awaiting_redelivery = 0;  // since its last rollback; a bit for each
  Time redelivery_planned_at = 0;
  List<QueuedSignal> queued;
  List<SentSignal> sent_signals;              // to it, until their taking is released
  std::atomic<bool> needs_attention = false;  // it may have one to take, or an `assigned_group`
  pid_t ending_pid = 0;  // its real process that last began an exit which could be undone
  uint64_t signals_in_checkpoint = 0;  // pending there when it was resumed
  int death_signal = 0;                // it gets this when its parent ends
  int cancelled_by = 0;  // the signal for which it is being rolled back: supervisor/interrupts.h
  bool was_cancelled_after_end = false;
  bool is_stopped = false;
  bool told_of_continue = false;    // its parent, ahead of the reaper
  bool stops_again = false;         // after a rollback, which is no news to its parent
  std::atomic<int> stopped_by = 0;  // what its next SIGSTOP stands for: kernel/job_control.h
  pid_t forked_by = 0;              // the thread of its parent, while that lives
  bool adopts_orphans = false;
  LastSettings last_settings;
  List<SettingsOfThread> last_settings_of_threads;
  OwnSettings own_settings;
  bool is_forked = false;  // and not spawned in its parent's memory
  // The kernel has given a forked child a pid that the job still uses. It never runs the program.
  bool is_misnamed = false;
  rusage usage{};
  rusage children_usage{};
  PastUsage past_usage;
  WriterStamp life;
  WriterStamp shown;  // by /proc, to another process: see runtime/vfs/other_processes.h
  WriterStamp child_exits;
  EventCount child_events;
  // The real SIGCHLD only says to look at these, since a rollback could not take it back.
  uint64_t child_news_count = 0;
  ChildNews last_exit;        // of a child; it is undone with the Exit
  ChildNews last_other_news;  // a stop, a continue, or a zombie that it has adopted
  struct {
    const Process* parent = nullptr;  // only compared
    ChildNews before, after;
  } told_of_exit;  // what its own Exit did to its parent's `last_exit`
  bool owed_child_signal = false;
  // A SIGCHLD that a program has sent is counted rather than logged, each time the kernel hands it
  // over. A rollback to before one makes news of it.
  std::atomic<uint32_t> sent_child_signals = 0;
  std::atomic<pid_t> child_signal_sender = 0;
  void count_if_sent_child_signal(const siginfo_t& info) {
    if (info.si_signo != SIGCHLD || info.si_code == kChildNewsCode || !names_sender(info)) return;
    child_signal_sender = info.si_pid;
    sent_child_signals++;
  }
  List<Hold> holds;
  FileList open_files;                   // if Job::lists_open_files
  bool has_real_pipes = false;           // which its runtime may not have noticed yet
  const Pipe* last_pipe_read = nullptr;  // only compared
  Handoff* handoff = nullptr;
  uint32_t handoffs_made = 0;
  bool is_copy_of_parent = false;     // it was forked, and has not called execve
  uint8_t child_checkpoints_due = 0;  // see run/runtime/checkpoint/child_checkpoint.h
  bool being_born = false;            // its parent has yet to return from clone
  bool spawning = false;              // a vfork child that still borrows its parent's memory
  Process* lender = nullptr;          // that parent, whose guesses it makes until it calls execve
  uint32_t borrowers = 0;             // those whose `lender` it is. They may outlive it.
  bool holds_up_boundary = false;     // see Processes::holding_up_boundary

  // Its place in the journal.
  Position horizon = 0;  // it may affect the world once this is released
  Antecedents antecedents;
  // For its looks at local disk: see run/state/looks.h.
  Anchor anchor;
  LookBlock* looks = nullptr;
  Position last_check = 0;
  // A step of the open batch, from which on its guesses or its looks are known to follow an effect.
  struct Ordering {
    bool covers(Position wanted) const;

    Position at = 0, effect = 0;
  } ordered_guesses, ordered_looks;
  Ordering guess_check;  // the last `ordered_guesses` that was a check, and not a barrier
  // Its last check that this output has been taken: see check_streams().
  Position last_stream_check = 0;
  Streamed checked_streams;
  uint32_t checks_for_reads = 0;  // since it last had none that was unconfirmed
  // The times of its own last change to the share, and of the last that it has heard of from
  // others. If the sequencer gives such a change a later time, its own must follow: see
  // Mutation::heard.
  void hear_from(const Process& other) const {
    heard = std::max({heard, other.heard, other.changed});
  }
  Time changed = 0;
  mutable Time heard = 0;
  Position last_irreversible = 0;   // its last change to the share, or effect on the outside
  Position effect_group = 0;        // the first effect of its latest group
  uint64_t group_stream_bytes = 0;  // how much that group writes to pipes, sockets and terminals
  // About how long it has spent on checkpoints for local effects since it last guessed or changed
  // anything on the share, and when that was.
  struct {
    Time spent = 0;
    Position guessed_at = 0;
    Time changed_at = 0;
  } effect_checkpoints;
  // An effect has failed, so it makes the next few directly, and gets the kernel's own answer.
  uint32_t effects_to_wait_for = 0;
  Position last_record = 0;
  uint32_t effects = 0;       // a count, which is only compared
  Position first_effect = 0;  // since its checkpoint
  // The last process to see an effect of its, which effect, and the last that any other has seen.
  const Process* seer = nullptr;
  Position seer_saw = 0;
  Position others_saw = 0;
  Position born_at = 0;
  Position horizon_at_birth = 0;
  bool start_was_seen = false;  // what came before its checkpoint, by any but its parent
  bool has_own_dependencies = false;
  Position looked_in_own_proc = 0;   // the supervisor may look there again until this is confirmed
  Checkpoint* checkpoint = nullptr;  // the newest
  uint32_t checkpoints_taken = 0;
  Position last_checkpoint_at = 0;  // even if it has been discarded, since its clone dies later
  NextCheckpoint next_checkpoint;
  uint32_t rollback_count = 0;  // rollbacks, less the checkpoints that it has got past since
  // It guesses none of its next few facts. They may be new ones each time, and never become
  // contended, as when a link keeps moving to a new folder.
  uint32_t back_off_for = 0;
  std::atomic<bool> call_failed = false;  // a Checkpoint::Form::call was gone back to
  std::atomic<bool> asleep = false;
  std::atomic<int> calls_on_mount = 0;  // see MayWaitOnMount
  std::atomic<bool> reminded = false;   // by a kFreezeSignal that it has yet to take
  // Which of the job's mounts it has mapped for writing: see runtime/mm/dead_mount.h.
  static constexpr uint32_t kNoMount = UINT32_MAX;
  std::atomic<uint32_t> mount_of_stores = kNoMount;
  bool is_beside_lost_stores = false;     // see LostStores::add_for_ended_mount()
  std::atomic<MountLoss> ended_for{};     // it is killing itself: see end_in_doubt()
  std::atomic<bool> has_recalls = false;  // others want its grants: run/state/regions.h
  ClaimedMutex claimed_mutexes[6];        // no rollback takes any away
  pid_t mutex_watcher = 0;                // see runtime/syscalls/mutexes.h
  // It is stopped, and each of its threads will see to those before it runs on.
  std::atomic<bool> is_bound_to_heed = false;
  EventCount came_to_rest;  // notified when it falls asleep or ends
  std::atomic<const Waits::Reason*> waiting_for = nullptr;

  std::atomic<bool> guessing = false;  // one of its buffers is open
  Process* next_guessing = nullptr;
  Position guessing_since = 0;

  // From the supervisor.
  Answers answers;
  LockAnswer lock_answer;
  // The local fcntl lock that it waits for, which counts only if no rollback has come since.
  struct {
    LockRange range;
    Position since = 0;
  } awaited_lock;
  struct {
    Key key = 0;
    int error = 0;
    bool is_fresh = false;  // the current call waited for it, and it rests on nothing unconfirmed
  } refusal;                // of the mutation that it was rolled back for

 private:
  struct MoreBuffers {
    GuessBuffer each[kOwnBuffers];
  };

  bool effect_is_in_closed_batch() const;

  GuessBuffer first_buffer_;
  MoreBuffers* more_buffers_ = nullptr;
};

}  // namespace ahead::run
