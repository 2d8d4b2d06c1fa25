// The supervisor's door to everything outside the job but the share: streams and local disks. The
// rule for using it is in run/state/effects.h, and the releaser applies it.
//
// Follow `echo done >/var/log/x` through this folder. The shell's write became a record in the
// journal, and its descriptor was sent to the supervisor as a Sink. When the servers have passed
// the batch, the Releaser's thread walks its records in order. For the first effect of each group
// it calls test(), which asks for the disk blocks or the room in the pipe, and then make() for each
// effect. Streams writes to pipes, terminals and inherited files, and LocalEffects does the rest.
//
// What happens when that fails depends on what the process was promised:
//
//   A guess (the first of a group)  Nothing has been made. The pipeline rolls the process back, and
//                                   it gets the error from the kernel when it repeats the call.
//   Room had been reserved          Reserves gives the room up, and the write is tried again.
//   It fails all the same           The job ends. Nothing that follows from it has been destroyed.
//
// Threads. Only the releaser's makes effects, so a slow disk never delays a verdict or a rollback.
// A stream whose reader is slow gets a thread of its own. Each class that two threads use has one
// mutex, which is taken before the job's lock and never while that is held.
#pragma once

#include <functional>
#include <span>

#include "run/supervisor/output/local_effects.h"
#include "run/supervisor/output/reserves.h"
#include "run/supervisor/output/streams.h"
#include "wire/local/redo_log.h"

namespace ahead::run {

class Outside {
 public:
  Outside(std::vector<ReservePlace> places, RedoLog* redo_log)
      : redo_log_(redo_log), reserves_(std::move(places)), streams_(reserves_) {}

  // These are called on the releaser's thread, in causal order, without the job's lock. The
  // first two return 0 or an errno.

  // Before any of a group is made: whether its testable effects will all work.
  int test(std::span<Output* const> group);
  // If the first of a group fails, it must have changed nothing.
  int make(Output& output);
  // An effect has failed that had passed its test, or had room reserved.
  [[noreturn]] void lose(Output& output, int error);
  // Ends a run of calls to make(), which may have gathered several writes into one.
  void flush();
  // Calls `done`, on any thread, once the streams that were full have taken all that has been made.
  void when_drained(std::function<void()> done) { streams_.when_drained(std::move(done)); }
  // What has been written to streams on the share is at first only in the mount's memory.
  bool has_unsaved() const { return streams_.has_unsaved(); }
  void save_to_share() { streams_.save_to_share(); }

  // For --explain: how often the job has changed each local folder that outsiders can see. The
  // first comes before any effect is made.
  void count_changed_folders() { counts_folders_ = true; }
  std::map<std::string, uint64_t> changed_folders();

  // These are for the main thread.
  bool is_saving() const { return streams_.is_saving(); }
  Reserves& reserves() { return reserves_; }
  NameWatch& names() { return local_.names(); }

 private:
  void count_folder_of(Output& output);

  RedoLog* redo_log_;
  bool counts_folders_ = false;
  std::mutex mutex_;  // for the next
  std::map<std::string, uint64_t> changed_folders_;
  Reserves reserves_;
  Streams streams_;
  LocalEffects local_;
};

// What an effect was made on, for a message.
std::string describe_target(Output& output);

}  // namespace ahead::run
