// The supervisor's line to the client daemon, which outlasts a restart of that daemon.
//
// To the rest of the job, a daemon that is away is a link that is down: each batch still gets one
// verdict in the end. So unanswered batches are kept here. rejoin.h finds out which were saved, and
// the others go to the new daemon. The job's processes then move over to its cache:
// runtime/kernel/followed_cache.h.
#pragma once

#include <deque>
#include <future>

#include "run/supervisor/lost_locks.h"
#include "run/supervisor/output/worker.h"
#include "run/supervisor/rejoin.h"
#include "run/supervisor/start/region.h"
#include "wire/local/redo_log.h"

namespace ahead::run {

// For the main thread.
class DaemonLine {
 public:
  // `redo_log` may be null. The next two are our ends of the sockets that all processes have.
  DaemonLine(JobClient client, RedoLog* redo_log, int notes, int sinks)
      : client_(std::move(client)), redo_log_(redo_log), notes_(notes), sinks_(sinks) {}

  const JobClient& client() const { return client_; }
  bool is_down() const { return is_down_; }
  int fd() const { return is_down_ ? -1 : client_.socket.fd(); }

  // It never blocks. While the line is down, all but batches is dropped.
  void send(ToDaemon message);
  // Nothing if the daemon has gone, or the stream is fenced. The search for its successor has then
  // begun.
  std::optional<ToJob> receive();
  // True once, when that has ended. client() is then the successor's.
  bool has_found_successor();
  // After that. Returns what is to be heard before the next receive().
  std::vector<ToJob> resume(const std::function<void()>& before_sending);

 private:
  struct Unanswered {
    const Batch& batch() const { return std::get<Batch>(*message); }

    std::shared_ptr<ToDaemon> message;
    bool is_doomed = false;  // it follows from one that has failed
  };

  void add_succession(Batch& batch);
  void note_numbers(const ToJob& message);
  void note_verdict(const Verdict& verdict);
  void move_to_new_cache() REQUIRES_JOB_LOCK;
  void move_job_over() REQUIRES_JOB_LOCK;

  JobClient client_;
  RedoLog* const redo_log_;
  const int notes_, sinks_;
  Fd former_mounts_[2];  // the first, whose device the job goes on showing, and the last
  Worker sender_;
  std::deque<Unanswered> unanswered_;
  GrantedLocks granted_;
  bool is_down_ = false;
  bool is_under_lock_ = false;    // see LinkReport
  bool is_same_daemon_ = false;   // which has given the job a new stream in place of a fenced one
  bool was_just_fenced_ = false;  // nothing has passed since
  std::future<Result<Rejoined>> search_;
  std::vector<Verdict> passed_;
  std::vector<ToJob> news_;
  uint64_t last_passed_ = 0, last_saved_ = 0;  // the second changed something
  uint64_t last_passed_before_ = 0;            // on an earlier stream
  Position groups_doubted_through_ = 0;
  std::vector<SignedLease> number_leases_;  // the latest that this daemon has given numbers from
  std::unique_ptr<FormerDaemon> former_;
  Position resumed_at_ = 0;
  Time keeps_former_until_ = 0;
};

}  // namespace ahead::run
