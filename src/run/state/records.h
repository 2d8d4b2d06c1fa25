// The kinds of record in the journal. A new kind needs an enumerator in Record::Kind, a struct and
// a case in visit() here, and its rules in supervisor/record_rules.cc. It does not compile without.
#pragma once

#include "run/state/body.h"
#include "run/state/pipe.h"
#include "run/state/process.h"
#include "run/state/regions.h"
#include "run/state/reserves.h"
#include "run/state/sinks.h"

namespace ahead::run {

template <Record::Kind which>
struct RecordOf : Record {
  static constexpr Kind kKind = which;
};

struct Boundary : RecordOf<Record::Kind::boundary> {
  bool mid_spawn;               // some vfork child still borrows its parent's memory
  bool has_looks_after_output;  // see Look::follows_output
  Date date;                    // of its batch, if that has one: see run/state/looks.h
  Position barrier;             // its batch is not sent until this has been released
  Position last_effect;         // Journal::last_effect, when it was closed
  uint64_t room_taken[kMaxDiskReserves];
};

// BufferedGuesses follow it. They belong where they were made, which is earlier in the same batch.
struct Guesses : RecordOf<Record::Kind::guesses> {
  uint32_t bytes;

  char* data() { return reinterpret_cast<char*>(this + 1); }
  void for_each(auto visit) {
    for (char* next = data(); next < data() + bytes;) {
      auto& entry = *reinterpret_cast<BufferedGuess*>(next);
      next += entry.bytes();
      visit(entry);
    }
  }
};

// Its process depends on whatever has affected `key`.
struct Edge : RecordOf<Record::Kind::edge> {
  Key key;
};

// An effect that the checkpoint alone undoes, such as closing a socket that it keeps open.
struct Remark : RecordOf<Record::Kind::remark> {
  // It is released only once all spent checkpoints are dead and all output to the share is saved,
  // and no batch is sent between its confirmation and then.
  bool awaits_clones = false;
  bool calls_attention =
      false;  // its process's, as it is released: see runtime/kernel/late_timers.h
};

// What changes to the share and to local files have in common.
struct Writing : Record {
  Patch patch;
  bool appends;
  // If set, the write starts at its offset, which is worked out again after a rollback.
  Description* description;
  uint64_t offset_before;
  uint64_t append_end;  // once it has really been made
  Streamed streamed;    // what it follows from: see TroubledStreams::holds_up()

  bool has_patch() const { return patch.verb != Verb::create; }
  void write_through(Description& through) REQUIRES_JOB_LOCK;
  // Takes the patch's offset from the description, and moves that on.
  void begin();
};

// A mutation of the share. Its strings follow it.
struct Change : Writing {
  static constexpr Kind kKind = Kind::change;

  Mutation mutation;
  Plan plan;
  // Of each inode that the plan touches and that it could overwrite, as the overlay had it, or 0.
  Version versions_before[std::size(Plan{}.touches)];
  TimedChange timed_before;  // in its process's past
  Position overtakes;        // the last change to the guarded $TMPDIR that it follows from
  bool is_guess;    // its process has a checkpoint to go back to, should the server refuse it
  bool is_undated;  // it could not be rolled back for being late: see run/state/looks.h
  bool is_saved;    // the server has committed it, and the overlay has let go of it
};

// What a refusal of this mutation is remembered by. On its way back to the refused call a process
// may repeat others on the same file, which must not get the error. Writes are all alike, since the
// file may have been made anew on the way, with another inode number.
inline Key refusal_key(const Mutation& mutation) {
  if (mutation.verb == Verb::write) return 1;
  const Key subject = mutation.verb <= Verb::rename ? key_of(mutation.folder, mutation.name)
                                                    : static_cast<Key>(mutation.ino);
  return mix(mix(subject, static_cast<uint64_t>(mutation.verb)),
             mix(mutation.mode, mutation.offset));
}

// An effect outside the share: held output to a stream, whose bytes follow it, or a LocalChange.
struct Output : Writing {
  static constexpr Kind kKind = Kind::output;

  enum class Action : uint8_t {
    // On a stream.
    patch,
    append_from_now,
    follow_append,  // moves the offset to where `appended` ended: see append_to_log()
    take_input,     // `patch.length` bytes: see runtime/syscalls/early_input.h
    // These are LocalChanges.
    change_local,  // makes its mutation
    open_local,    // only opens the file; a creation or truncation may open it too
    close_local,
    check_names,  // that a folder has just the names in its mutation's data, each ending in a zero
    lock_local,   // takes, frees or tests a lock: see run/state/local_locks.h
    check_local,  // repeats the looks that are anchored at it
  };

  Action action;
  Risk risk;
  bool is_made;    // by the supervisor, which may have to stop in the middle of a batch
  Position group;  // the first effect of its group, if it is a guess
  Sink* sink;      // null for a check or a close
  // For a check of the guesses that its process goes on to make: the effect after which they must
  // still be true. See run/supervisor/batches/rechecks.h.
  Position guesses_follow;
  bool awaits_readers;  // a check that fails if what it has `streamed` is in a backlog
  bool adds_returns;    // on the job's own terminal, by its modes at the time
  // No outsider can tell when it is made, as in the guarded $TMPDIR.
  bool is_unseen;
  // The last change to the guarded $TMPDIR in its process's past, and the last other effect that it
  // follows from or would be rolled back with. See run/supervisor/output/effect_order.h.
  Position last_temporary, last_cause;
  const Change* appended;

  char* data() { return reinterpret_cast<char*>(this + 1); }
};

// An effect on local disk: see run/runtime/vfs/local.h. Its mutation's strings follow it.
struct LocalChange : Output {
  Link<LocalChange> link;  // in the overlay, if it touches any inode
  Mutation mutation;
  Plan plan;
  Sink* folder;  // of the mutation's two names
  Sink* to_folder;
  FileId replaced;  // by a rename
  // The description that it opens, closes or goes through, if the supervisor keeps that.
  Description* opened;
  bool opens;
  // It is in the guarded $TMPDIR, so changes to the share do not wait for it, and it goes into the
  // redo log. That needs the last outside effect that it follows from.
  bool is_overtaken;
  Position follows;
  int open_flags;
  // Of a lock, whose owner is `opened`, and whose mutation's author is the pid that F_GETLK gives.
  Description* locked_through;
  bool awaits_answer;  // it is no guess: its process waits for its Process::lock_answer
  bool may_deadlock;   // and has been refused for a while, and holds another

  // Whether it gives its file the present time as that of its last modification.
  bool stamps_file() const {
    const bool touches = mutation.verb == Verb::set_attributes &&
                         mutation.has(Mutation::kSetMtime) && mutation.has(Mutation::kTimesAreNow);
    return action == Action::change_local &&
           (mutation.changes_bytes() || mutation.verb == Verb::create || touches);
  }
};

inline LocalChange* as_local_change(Output& output) {
  return output.action >= Output::Action::change_local ? static_cast<LocalChange*>(&output)
                                                       : nullptr;
}

struct Move : RecordOf<Record::Kind::move> {
  Description* description;
  Description::State before, after;
};

struct Edit : RecordOf<Record::Kind::edit> {
  Description* description;
  uint64_t* setting;
  uint64_t before;
};

struct Holding : RecordOf<Record::Kind::hold> {
  Description* description;
  Process* holder;
};

struct Release : RecordOf<Record::Kind::release> {
  Description* description;
  Process* holder;
};

struct PipeWrite : RecordOf<Record::Kind::pipe_write> {
  Pipe* pipe;
  Piece* piece;
};

struct PipeRead : RecordOf<Record::Kind::pipe_read> {
  Pipe* pipe;
  Pipe::Cursor from;
  Piece* reached;
  uint32_t bytes;
};

struct Birth : RecordOf<Record::Kind::birth> {
  Process* child;
};

struct Exit : RecordOf<Record::Kind::exit> {};

struct Reap : RecordOf<Record::Kind::reap> {
  Process* child;
};

struct SignalSend : RecordOf<Record::Kind::signal_send> {
  SentSignal* sent;
};

struct SignalTake : RecordOf<Record::Kind::signal_take> {
  SentSignal* sent;
};

// Calls `visitor` with the record as its own type.
#pragma GCC diagnostic push
#pragma GCC diagnostic error "-Wswitch"
decltype(auto) visit(Record& record, auto visitor)
    AHEAD_LOCK_ANNOTATION(no_thread_safety_analysis) {
  switch (record.kind) {
    case Record::Kind::boundary:
      return visitor(static_cast<Boundary&>(record));
    case Record::Kind::guesses:
      return visitor(static_cast<Guesses&>(record));
    case Record::Kind::edge:
      return visitor(static_cast<Edge&>(record));
    case Record::Kind::remark:
      return visitor(static_cast<Remark&>(record));
    case Record::Kind::change:
      return visitor(static_cast<Change&>(record));
    case Record::Kind::output:
      return visitor(static_cast<Output&>(record));
    case Record::Kind::move:
      return visitor(static_cast<Move&>(record));
    case Record::Kind::hold:
      return visitor(static_cast<Holding&>(record));
    case Record::Kind::release:
      return visitor(static_cast<Release&>(record));
    case Record::Kind::pipe_write:
      return visitor(static_cast<PipeWrite&>(record));
    case Record::Kind::pipe_read:
      return visitor(static_cast<PipeRead&>(record));
    case Record::Kind::region_step:
      return visitor(static_cast<RegionStep&>(record));
    case Record::Kind::birth:
      return visitor(static_cast<Birth&>(record));
    case Record::Kind::exit:
      return visitor(static_cast<Exit&>(record));
    case Record::Kind::reap:
      return visitor(static_cast<Reap&>(record));
    case Record::Kind::signal_send:
      return visitor(static_cast<SignalSend&>(record));
    case Record::Kind::signal_take:
      return visitor(static_cast<SignalTake&>(record));
    case Record::Kind::edit:
      return visitor(static_cast<Edit&>(record));
  }
  check_failed("a record has no known kind", __FILE__, __LINE__);
}
#pragma GCC diagnostic pop

// Whether it may remove or replace something of which the output up to `output` has a copy. A file
// that was made later cannot have been copied: the assembler goes back to fill in its headers.
bool may_destroy_original(const Mutation& mutation, const Plan& plan,
                          Position output) REQUIRES_JOB_LOCK;
// The last effect on the outside that must have been made before this change is sent.
Position effect_before(const Process& actor, const Mutation& mutation,
                       const Plan& plan) REQUIRES_JOB_LOCK;
// Has the open batch, which is to take the actor's change, wait for that effect, after closing the
// one that holds it.
void order_after(const Process& actor, Position effect) REQUIRES_JOB_LOCK;

// Journals a planned mutation and applies it to the overlay, which must have its inodes.
// A write may go through a shared description.
Change& record_change(Process& actor, const Mutation& mutation, const Plan& plan,
                      Description* through = nullptr) REQUIRES_JOB_LOCK;
// Only journals it. It must follow admit_effect(), unless its risk is none.
LocalChange& append_local_change(Process& actor, Output::Action action, const Mutation& mutation,
                                 Risk risk) REQUIRES_JOB_LOCK;

// The process has closed something whose closing others can see: a socket, a locked local file, or
// standard output on the share. That takes effect only as its batch is released, when the
// checkpoints and the supervisor have let go too. No later change to the share is sent before that.
void record_visible_close(Process& actor) REQUIRES_JOB_LOCK;

}  // namespace ahead::run
