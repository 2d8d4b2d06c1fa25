// Nobody sees a background process end while its changes can still reach the share.
//
// `ahead run` answers for its job for as long as the command runs: see fuse/program/exit_keeper.h.
// But a user may kill a simulator that she has left behind with nohup, see it gone, and start it
// again elsewhere. Its last writes must not land on the new results when the link comes back.
//
// So once the command has ended, each process holds the exit keeper's file open, and the kernel
// does not finish killing it until the keeper has answered that close. The keeper asks us:
//  - While the job's batches are being confirmed, the process stays until its changes are saved.
//  - If none is for a while, the job is *fenced*: the daemon lets its changes expire, and the
//    process goes once they have. When the verdicts say what was saved, the job goes back to its
//    first open guesses, where the killed process dies, and the fence is lifted.
//  - A very large process writes without checkpoints. Nothing can undo that, so it stays on.
// The same goes for any process whose changes go without a date. Those that have one need no hold:
// the sequencer refuses them once somebody else has used the file, and a killed process gets no new
// date. See blame_the_killed().
//
// An exit in good order loses nothing: see outlast_own_changes().
#pragma once

#include <mutex>
#include <unordered_set>

#include "run/supervisor/batches/blame.h"
#include "run/supervisor/output/worker.h"
#include "run/supervisor/start/client.h"

namespace ahead::run {

// Lets the job's processes reach this daemon's keeper.
void offer_exit_file(const JobClient& client);

// The signals from outside that have ended it, so that its end may have been seen.
uint64_t killers_of(const Process& process) REQUIRES_JOB_LOCK;
// Before unconfirmed steps get a later date. The killed go back to their first open guess, and die
// there. Returns whether any does not, since only `spared` signals have ended it.
bool blame_the_killed(Blame& blame, uint64_t spared) REQUIRES_JOB_LOCK;

class DyingProcesses {
 public:
  // A rollback keeps the job's lock until those that it kills have gone. So while this lives they
  // are not held up, and the job is fenced instead.
  class Undoing {
   public:
    // The job's first hold may be so new that nobody is listening to the keeper yet.
    explicit Undoing(DyingProcesses& all) : all_(all) { all.advance(); }
    Undoing(const Undoing&) = delete;
    ~Undoing();

    void may_wait_for(pid_t real_pid) const;

   private:
    DyingProcesses& all_;
  };

  // Begins to listen to the keeper, once a process holds its file.
  void advance();
  // Before anything is sent to a new daemon. No hold has worked since the last one went.
  void fence_after_restart();

  // Nothing may then be sent until the next two have been called.
  bool is_fenced() const { return is_fenced_; }
  // No change may be on its way. Returns once the dead have been reaped.
  void lift_fence();
  Blame blame_the_dead(const std::vector<JournalStep>& unconfirmed) REQUIRES_JOB_LOCK;

 private:
  struct Dying {
    ExitRequest process;
    Time since;
    std::optional<Position> last_change;  // empty until that is known
    Position last_undated = 0;            // the last that has no checkpoint
    Fd folder;                            // in /proc, which no later process can take
  };

  void listen(const Fd& keeper);
  static void find_last_changes(Dying& dying);
  bool is_awaited(ExitRequest process);
  void fence(const Fd& keeper, Dying dying);

  Worker listener_;
  uint64_t ticket_ = 0;
  std::shared_ptr<const Fd> keeper_;
  std::atomic<bool> is_fenced_ = false;
  bool has_restarted_ = false;
  std::vector<Dying> dead_;

  std::mutex mutex_;  // so that a fence and its cause come and go together
  std::vector<Dying> fenced_;
  std::unordered_set<pid_t> awaited_;  // see Undoing
};

}  // namespace ahead::run
