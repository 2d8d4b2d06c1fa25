// Serves `ahead run` and the other commands on the Unix socket in the client's folder.
//
// On a shared host, one user's jobs must not use up the memory of everybody's daemon. So a message
// is charged to its job from when its length is known until it has been answered, and the answer
// until the job has read it. Above kJobMessageBytes for the user, only jobs that owe nothing are
// heard, and above twice that none is. If unread answers alone come to that much, the worst reader
// is cut off.
#pragma once

#include <asio/local/stream_protocol.hpp>

#include "base/clock.h"
#include "client/daemon/engine.h"
#include "client/daemon/job_notes.h"
#include "client/daemon/temp_recovery.h"
#include "client/daemon/vacated_names.h"
#include "client/fetch/warmer.h"
#include "client/mount_state/claims.h"
#include "client/mount_state/lossy_files.h"
#include "client/mount_state/mapped_files.h"
#include "wire/net/plain_socket.h"

namespace ahead::client {

struct Ancestor {
  pid_t pid = 0;
  pid_t own_pid = 0;  // in its own namespace
};
// The thread's process, its parent, and so on.
std::vector<Ancestor> lineage_of(pid_t thread);

class JobServer {
 public:
  JobServer(asio::io_context& io, Engine& engine, const ClientConfig& config,
            TempRecovery& temp_recovery)
      : engine_(engine),
        temp_recovery_(temp_recovery),
        max_undo_(config.max_undo),
        clock_keeps_running_(config.clock_keeps_running),
        is_read_only_(config.read_only),
        private_folders_(config.private_folders),
        plain_programs_(config.plain_programs),
        private_tmp_(config.private_tmp),
        shares_java_counters_(config.shares_java_counters),
        history_(config.folder + "/history"),
        notes_(config.notes_folder()),
        local_user_(config.guest ? config.guest->uid : ::geteuid()),
        acceptor_(io),
        retry_(io),
        claims_(engine.cache().index().lease_table(), engine.cache().index().path(),
                !config.is_on_shared_host,
                [this, &io] { asio::post(io, [this] { report_trouble(); }); }) {}

  // `folder` is the client's, which the caller has locked.
  Status listen(const Fd& folder);
  void serve(asio::local::stream_protocol::socket socket, pid_t pid);
  void report_trouble();
  void note_loss(const std::vector<Ancestor>& lineage, int error);
  // For each job among these: see JobDeadlines::add_mount_streams.
  void add_mount_streams(const std::vector<Ancestor>& lineage,
                         const std::weak_ptr<JobDeadlines::MountStreams>& streams);
  // Counted. In between, a batch that uses the file waits here, and so do its job's later ones.
  void keep_from(Ino file) { barred_files_.insert(file); }
  void allow(Ino file);
  // Likewise for every batch, while the daemon that is stopping awaits the verdicts on earlier
  // ones.
  void bar_all(bool are_barred);
  // Likewise for some of the mount's writes, but only a batch that comes in between waits, so that
  // a busy writer starves no job. The second is false if the first has yet to be called.
  void note_unsaved_writes(Ino file, uint64_t number);
  bool note_judged_writes(Ino file, uint64_t number);
  // Whether a batch of that job's stream may yet be submitted.
  bool may_send_more(StreamId stream) const;
  LossyFiles& lossy_files() { return lossy_files_; }
  Claims& claims() { return claims_; }
  MappedFiles& mapped_files() { return mapped_files_; }
  void correct_names_by(CorrectNames correct) { correct_names_ = std::move(correct); }
  uint64_t running() const { return running_; }  // for any thread

 private:
  // Charges a job for as long as it lives.
  using Charge = std::shared_ptr<void>;

  struct UnsentBatch {
    Batch batch;
    Charge charge;
    uint64_t number = 0;  // see HeldLocks::note_jobs_batch
    bool takes_lock = false;
    // If it may release or weaken a lock, it waits for the guarded batches up to this one.
    uint64_t follows = 0;
    uint64_t follows_writes = 0;  // see UnsavedWrites::serial
    // Whether the stores to mappings that come before it are saved, once that has been asked for.
    std::shared_ptr<std::atomic<bool>> has_stores;
    std::map<Ino, Claims::Held> recalls;  // of other jobs' claims
  };

  struct UnsavedWrites {
    uint64_t number = 0;
    uint64_t serial = 0;  // in the order in which they are noted
    Leases::Withheld withheld;
    std::vector<std::function<void()>> next;
  };

  // It is forgotten once the file is not kept, and no part is unjudged.
  struct LongWrite {
    size_t unjudged_parts = 0;
    bool expects_part = false;  // one may be yet to be submitted
    bool is_kept = false;
  };

  struct Job {
    std::shared_ptr<PlainSocket> socket;
    LocalUser user;
    JobHello hello;
    std::optional<Space> space;  // that it has yet to hear of
    JobStatus status;
    Clock::time_point started = Clock::now();
    std::shared_ptr<Usage> usage = std::make_shared<Usage>();
    LeaseReader lease_reader{};
    std::shared_ptr<Warmer> warmer;
    bool greeted = false;
    std::optional<StreamId> stream;
    std::vector<StreamId> guards;               // the mount's locks, under which it has run
    std::optional<uint64_t> guards_generation;  // of the locks, when `guards` was last added to
    bool is_under_lock = false;                 // as its last LinkReport said
    uint64_t sent_before = 0, received_before = 0;
    uint64_t undo_share = 0;
    uint64_t last_batch = 0;
    std::shared_ptr<ListedHandles> listed_handles;  // once a tool has listed a tree
    uint64_t earlier_writes = 0;  // the last UnsavedWrites::serial when it connected
    std::deque<UnsentBatch> unsent;
    // The servers keep the file for it between the parts of a write, and the mount's writes wait.
    std::map<Ino, LongWrite> long_writes;
    size_t unanswered_bytes = 0, arriving_bytes = 0, unread_bytes = 0;
    bool is_paused = false;
    bool has_expired = false;  // one of its batches has, for good
    std::vector<Ino> open_files;
    int loss = 0;  // see LinkReport
    std::set<uint32_t> losers;
    std::optional<SeenPlace> temp_place;
    std::list<Want> questions;           // that await an answer, for the inodes that they name
    std::set<uint64_t> guarded_batches;  // submitted and unjudged, by UnsentBatch::number
    size_t corrections = 0;              // of the kernel's names, for which `held_messages` wait
    std::vector<ToJob> held_messages;
    Clock::time_point quiet_at;  // once it has gone: see JobDeadlines
  };
  using JobPtr = std::shared_ptr<Job>;

  void accept();
  bool admit(Job& job, size_t length);
  bool receive(const JobPtr& job, std::string_view bytes);
  Charge charge(const JobPtr& job, size_t bytes);
  void set_charge(size_t& part, size_t bytes);
  void send(Job& job, const ToJob& message);
  void count_unread(Job& job);
  void resume_paused();
  void finish(Job& job);
  bool may_hold_up_mount(const Job& job) const;
  bool overtakes_writes(const Step& step, const UnsentBatch& unsent) const;
  bool is_barred(const Job& job, const UnsentBatch& unsent) const;
  bool awaits_stores(const Job& job, UnsentBatch& unsent, const std::function<void()>& wake);
  bool awaits_claims(UnsentBatch& unsent);
  // See HeldLocks::may_job_send_part.
  bool awaits_turn_for_long_write(const Job& job, const UnsentBatch& unsent,
                                  const std::function<void()>& wake);
  std::vector<uint32_t> spoil_what_is_out_of_order(const Job& job, UnsentBatch& unsent);
  void send_unsent(const JobPtr& job);
  void send_barred();
  void end_stream(StreamId stream, const std::optional<SeenPlace>& temp_place);
  void recover_temp_folder(StreamId stream, const SeenPlace& place, unsigned failures);
  void submit(const JobPtr& job, UnsentBatch unsent);
  // Of long writes. Returns whether each file's last part is unfinished.
  static std::map<Ino, bool> note_sent_parts(Job& job, const Batch& batch);
  void await_corrected_names(const JobPtr& job, const std::vector<VacatedName>& names);
  void note_judged_parts(Job& job, const std::map<Ino, bool>& parts, bool have_passed);
  void keep_open(Job& job, std::vector<Ino> inos);
  void repeat_verdict(const JobPtr& job, Batch batch);
  bool asks_again(const JobPtr& job, int error, ToDaemon question);
  void forget_stream(StreamId stream);
  // For as long as the result lives.
  static Charge note_question(const JobPtr& job, Want about);
  std::string trouble_of(const Job& job) const;
  void pass_cancelled_batches(const Job& job);
  void free_locks_once_quiet(const JobPtr& job);
  void share_undo();
  void refresh_space();
  void handle(const JobPtr& job, JobHello hello);
  void handle(const JobPtr& job, Batch batch);
  void handle(const JobPtr& job, Want want);
  void handle(const JobPtr& job, MoreInos);
  void handle(const JobPtr& job, AskLink ask);
  void handle(const JobPtr& job, AskLock ask);
  void handle(const JobPtr& job, JobReport report) { job->status.report = std::move(report); }
  void handle(const JobPtr& job, OpenFiles files);
  void handle(const JobPtr& job, GuardedFolder folder);
  void handle(const JobPtr& job, AskWarnings wish) {
    if (wish.stream == job->stream) engine_.warnings().ask(std::move(wish));
  }
  void handle(const JobPtr& job, const Mark& mark) {
    if (mark.stream == job->stream) engine_.warnings().mark(mark);
  }
  void handle(const JobPtr& job, OutdatedInodes outdated);
  void handle(const JobPtr& tool, AskStatus);
  void handle(const JobPtr& tool, Warm warm);
  void handle(const JobPtr& tool, AskServers ask);

  Engine& engine_;
  TempRecovery& temp_recovery_;
  const uint64_t max_undo_;
  const bool clock_keeps_running_, is_read_only_;
  const std::vector<std::string> private_folders_, plain_programs_;
  const bool private_tmp_, shares_java_counters_;
  AccessHistory history_;
  JobNotes notes_;
  const uid_t local_user_;
  asio::local::stream_protocol::acceptor acceptor_;
  asio::steady_timer retry_;
  Claims claims_;
  bool looks_at_claims_soon_ = false;
  std::list<JobPtr> jobs_;
  std::multiset<Ino> barred_files_;
  std::map<Ino, std::deque<UnsavedWrites>> unsaved_writes_;
  LossyFiles lossy_files_;
  MappedFiles mapped_files_;
  CorrectNames correct_names_;
  uint64_t last_serial_ = 0;
  std::set<JobPtr> barred_jobs_;  // with unsent batches, or ended with their streams still open
  std::set<StreamId> cut_off_;
  // Outlived by charges that the engine's callbacks hold.
  const std::shared_ptr<JobServer*> self_ = std::make_shared<JobServer*>(this);
  size_t charged_bytes_ = 0, unread_bytes_ = 0;
  bool has_paused_ = false, are_all_barred_ = false;
  size_t recoveries_ = 0;  // of ended jobs' $TMPDIRs
  size_t open_files_ = 0, kept_files_ = 0;
  std::atomic<uint64_t> running_ = 0;
  std::optional<Space> space_;
  Clock::time_point next_space_;
};

}  // namespace ahead::client
