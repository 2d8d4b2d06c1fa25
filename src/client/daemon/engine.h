// The client's parts, put together. Everything here runs on the io_context's thread; the mount and
// the jobs' socket are its two callers.
#pragma once

#include <map>
#include <mutex>

#include "base/clock.h"
#include "client/daemon/block_origins.h"
#include "client/daemon/close_reports.h"
#include "client/daemon/closed_files.h"
#include "client/daemon/config.h"
#include "client/daemon/group_history.h"
#include "client/daemon/held_locks.h"
#include "client/daemon/job_deadlines.h"
#include "client/daemon/leases.h"
#include "client/daemon/quota_rooms.h"
#include "client/daemon/receipts.h"
#include "client/daemon/saved_changes.h"
#include "client/daemon/warning_relay.h"
#include "client/fetch/block_writer.h"
#include "client/fetch/demand_fetcher.h"
#include "client/fetch/office_route.h"
#include "client/mount_state/earlier_writes.h"

namespace ahead::client {

class Engine {
 public:
  // user() and the cache are ready once any request has been answered. `on_news` is called
  // when trouble with the link begins or ends, and when the user's groups change.
  Engine(asio::io_context& io, const ClientConfig& config, std::shared_ptr<Tls> tls, Cache& cache,
         std::function<void()> on_news);

  // After that, and before anybody reads the cache: it has then lost whatever an earlier run had
  // from a history that the servers no longer hold. Call it once.
  void await_checked_cache(std::function<void()> done);

  // A job's batch adds to its `usage`, a moment later. The mount's has none.
  void submit(Batch batch, std::shared_ptr<Usage> usage, std::function<void(Result<Verdict>)> done,
              LeaseReader writer = LeaseReader::mount);
  // Gets what a waiting program wants into the cache. The last two are as in ReportReads.
  void want(Want want, DemandFetcher::Done done, StreamId job = {}, StreamId first_stream = {});
  // See Client::refresh.
  void refresh(FetchInodes inodes, std::function<void(Result<Refreshed>)> done);
  // Numbers for inodes and streams. `count` is far below kLeaseInos. Fewer come if they are short.
  void take_numbers(uint64_t count, std::function<void(Result<InoRange>)> done);
  void hold(Ino ino);
  void release(Ino ino);
  void hear_of_names(std::function<void(const Names&)> hear) { hear_ = std::move(hear); }
  void hear_of_gaps(std::function<void()> hear) { hear_of_gap_ = std::move(hear); }
  void hear_of_changes(std::function<void(std::vector<SavedChange>)> hear) {
    hear_of_changes_ = std::move(hear);
  }
  // Fails all work, and saves the cache.
  void stop();
  bool stopped() const { return stopped_; }
  bool has_gone_back() const { return has_gone_back_; }    // see JobWelcome
  bool follows_a_loss() const { return follows_a_loss_; }  // for any thread: see Client

  ClientStatus status() const;  // without its jobs
  Error explain(int error) const;
  // The sequencer's clock shows at least this. Empty if it cannot backdate.
  std::optional<Date> sequencer_clock() const;
  std::optional<Date> clock_of(VolumeId volume) const;  // for any thread: see Client
  ClusterId cluster() const { return cluster_; }
  const Identity& user() const { return user_; }
  uint64_t groups_generation() const { return groups_.generation(); }
  Router& router() { return router_; }
  // The root volume's, which also keeps the time.
  Link& link() { return link_; }
  const Link& link() const { return link_; }
  Time clock_offset_for_jobs() const;
  Cache& cache() { return cache_; }
  Leases& leases() { return read_leases_; }
  WarningRelay& warnings() { return warnings_; }
  HeldLocks& held_locks() { return held_locks_; }
  EarlierWrites& earlier_writes() { return earlier_writes_; }
  ClosedFiles& closed_files() { return closed_files_; }
  JobDeadlines& job_deadlines() { return job_deadlines_; }
  const QuotaRooms& rooms() const { return rooms_; }
  // For jobs to guess: see LeaseTable::space.
  void note_space(VolumeId volume, const std::optional<Space>& space);
  Fetcher& fetcher() { return fetcher_; }
  Prefetcher& prefetcher() { return prefetcher_; }
  DemandFetcher& demand_fetcher() { return demand_fetcher_; }

 private:
  struct Taker {
    uint64_t count;
    std::function<void(Result<InoRange>)> done;
  };

  Status on_welcome(const Welcome& welcome);
  std::vector<SignedHandle> handles_for(Ino ino) const;
  void take_groups_from(VolumeId volume);
  void follow_a_live_link();
  void begin_checking_cache();
  void finish_checking(VolumeId volume, bool is_sound);
  void observe_clock(const std::optional<Date>& clock);
  Session::Deadlines deadlines_in(VolumeId volume);
  void on_changes(Changes changes);
  void note_gap();
  void resume_closes();
  void note_receipts(const Batch& batch, const Judgement& judgement);
  void resume_receipts();
  std::vector<StandbyProgress> standby_progress() const;
  void leave_note_of_losses(const Promotion& promotion);
  void note_losses_before_stop();
  void report_losses();
  void note_site(bool is_first_welcome);
  void tell_of_closes(const std::vector<ClosedFile>& files, bool are_by_jobs);
  void tell_of_names(const Facts& facts) const;
  void note_uses(const Batch& batch, Usage* usage);
  void note_use(Ino ino, Aspect aspect, Usage* usage);
  void note_wrong(const Batch& batch, const Verdict& verdict);
  void serve_takers();
  bool may_rest(VolumeId volume, bool is_asked, Clock::duration idle);
  void keep_open();
  void keep_open_later();
  void save_later();
  void save_when_idle();
  void save();

  const ClientConfig config_;
  std::optional<Losses> unreported_ = load_note_of_losses(config_);
  std::atomic<bool> follows_a_loss_ = unreported_.has_value();
  Receipts receipts_{config_};
  bool has_noted_losses_ = false;
  Cache& cache_;
  const std::function<void()> on_news_;
  ClusterId cluster_{};
  Identity user_;
  GroupHistory groups_;
  std::map<VolumeId, Identity> welcomed_as_;
  VolumeId groups_from_{};  // whose Welcome gave `user_` its groups
  Identity told_;           // the same groups, without the gaps that Identity::regroup leaves
  RemoteClock sequencer_clock_;
  mutable std::mutex clocks_mutex_;  // for the next
  std::map<VolumeId, RemoteClock> clocks_;
  std::string owner_;     // of the cache; empty until the first Welcome
  HeldLocks held_locks_;  // outlives the router, whose batches may hold up jobs
  EarlierWrites earlier_writes_;
  ClosedFiles closed_files_;
  JobDeadlines job_deadlines_;
  BlockOrigins origins_{cache_};
  Packer packer_;
  Router router_;
  const std::string notes_folder_;
  CloseReports close_reports_;
  Link& link_ = router_.link(VolumeId::root);
  office::OfficeLink office_;
  OfficeRoute route_;
  CacheFiller cache_filler_;
  BlockWriter block_writer_;
  Fetcher fetcher_;
  Prefetcher prefetcher_;
  DemandFetcher demand_fetcher_;
  Leases read_leases_;
  QuotaRooms rooms_;
  WarningRelay warnings_;
  std::function<void(const Names&)> hear_;
  std::function<void()> hear_of_gap_;
  std::function<void(std::vector<SavedChange>)> hear_of_changes_;

  std::jthread chunk_checker_;

  std::deque<InoRange> leases_;
  std::deque<Taker> takers_;
  bool leasing_ = false;

  std::set<VolumeId> unchecked_;  // of which the restored cache has inodes, until their Welcome
  std::function<void()> on_checked_;
  asio::steady_timer check_timer_;

  std::unordered_map<Ino, uint32_t> held_;
  Clock::duration keep_open_every_{};
  asio::steady_timer keep_open_timer_;
  bool keeping_open_ = false;

  asio::steady_timer save_timer_;
  std::optional<Clock::time_point> unsaved_since_;
  Clock::time_point last_change_;
  bool stopped_ = false;
  bool has_gone_back_ = follows_a_loss_;
};

}  // namespace ahead::client
