// The log of a cluster. One thread follows what has committed, claims the sequencer's office when
// it falls vacant, and makes every call to the listener.
//
// It fails with ESTALE when the log no longer reaches back to this server's store, and with EXDEV
// when that store is of another history.
#pragma once

#include "base/clock.h"
#include "server/cluster/leader.h"
#include "server/cluster/readers.h"

namespace ahead::server::cluster {

class ClusterLog final : public Log {
 public:
  // The store as it is when the log starts.
  struct Origin {
    LogPoint point;
    FoundingId founding{};  // see LineageRow
    uint64_t foundings = 0;
    bool has_root = false;
    std::optional<Recovery> recovery;
  };

  ClusterLog(const Context& context, Origin origin, std::function<bool()> has_stuck_read,
             std::function<void()> on_destroyed)
      : context_(context),
        origin_(origin),
        has_stuck_read_(std::move(has_stuck_read)),
        on_destroyed_(std::move(on_destroyed)) {}
  ~ClusterLog() override {
    stop();
    on_destroyed_();
  }

  void start(Position applied, LogListener& listener) override;
  void stop() override;
  void append(Epoch epoch, std::string entry) override;
  void confirm(Epoch epoch, std::function<void()> done) override;
  std::optional<Clock::time_point> take_end_of_earlier_terms(Epoch epoch) override;
  void step_aside(Epoch epoch) override;
  void catch_up(std::function<void(bool)> done) override;
  bool has_room() const override;
  bool has_spent_reserve() const override;
  FormatVersion common_version() const override;
  FoundingId founding() const override { return accepted_in_.value_or(FoundingId::none); }
  void release(Position position) override;
  Result<std::vector<std::string>> read(Position after, size_t bytes) override;
  void keep_after(Position after, uint64_t budget) override;

  // For a follower's AskHead. It waits.
  Result<Position> confirmed_head();

 private:
  Status run(std::stop_token stop);
  // Nothing is read from the store, or added to it, until this has found it to belong to the log.
  // False if that cannot be told yet.
  Result<bool> accept_store();
  // Finds out how far the log reaches, for the readers who enlist.
  void ask_for_readers(std::stop_token stop);
  Result<Position> ask_for_head();
  // False if it must wait for something before it can get to `goal`.
  Result<bool> apply_up_to(Position goal, std::stop_token stop);
  // Those that follow what it has applied: from the sequencer if it has them, or else from etcd.
  Result<std::vector<LogRecord>> next_records();
  Result<std::vector<std::string>> unpack(const LogRecord& record);
  void deliver(Leader::Committed committed);

  std::optional<Control> try_claim();
  bool should_claim(const PeerView& view);
  Status lead(const Control& control, std::stop_token stop);
  void set_leader(Leader* leader);
  // Tells the listener where to send clients, or why there is nowhere.
  void guide();

  const Context context_;
  const Origin origin_;
  const std::function<bool()> has_stuck_read_;  // of the store
  const std::function<void()> on_destroyed_;
  LogListener* listener_ = nullptr;
  Position applied_ = 0;
  std::optional<FoundingId> accepted_in_;
  std::atomic<bool> is_accepted_ = false;  // after which that does not change
  std::string obstacle_;                   // why it is behind
  std::optional<Guidance> guidance_;
  Epoch watched_epoch_{};
  std::optional<Clock::time_point> vacant_since_, etcd_works_since_;
  std::atomic<uint64_t> probes_at_hang_ = UINT64_MAX;  // when it last resigned for its disk
  int read_timeouts_ = 0;                              // in a row
  Clock::time_point no_claim_before_;
  Clock::time_point handover_fails_before_;  // if this server leads again by then
  int handovers_in_vain_ = 0;

  Readers readers_;
  std::mutex mutex_;
  Leader* leader_ = nullptr;
  std::optional<Clock::time_point> end_of_earlier_terms_;
  std::jthread thread_, asker_;
};

}  // namespace ahead::server::cluster
