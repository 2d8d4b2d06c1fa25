// One epoch as sequencer. One thread packs entries into records and commits them, with a single
// transaction in flight. While it waits for etcd, a second sends off whatever has grown to a
// large blob. A third confirms the epoch, on request and when idle. A fourth watches for a hung
// disk, and resigns.
#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <thread>

#include "base/clock.h"
#include "server/cluster/context.h"
#include "server/cluster/crowd.h"

namespace ahead::server::cluster {

class Leader {
 public:
  // These are called on the leader's own threads.
  struct Hooks {
    std::function<void(Position)> on_saved;  // hears where the log ends, as soon as that commits
    // It has resigned, though the caller of next_committed() may be blocked and not learn of it.
    std::function<void(const char* why)> on_hung;
    std::function<bool()> has_stuck_read;
  };

  struct Committed {
    std::vector<std::string> entries;
    std::vector<Stretch> stretches;
  };

  // Make it on the thread that will call next_committed(). `handovers_in_vain` is how often in a
  // row this server has made way for the volume's usual sequencer, and has been chosen again.
  Leader(const Context& context, Epoch epoch, Head head, int handovers_in_vain, Hooks hooks);
  ~Leader() { end({ECANCELED, "the server is stopping"}); }

  Epoch epoch() const { return epoch_; }
  bool has_handed_over() const { return has_handed_over_; }
  void append(std::string entry);
  void confirm(std::function<void()> done);

  // Waits for the next entries to commit. After the last of them it says why the epoch is over:
  // ECANCELED, unless this server cannot go on.
  Result<Committed> next_committed();
  void end(Error why);

 private:
  using Entries = std::vector<std::string>;
  struct Group {
    Entries entries;
    LogRecord record;
    Clock::time_point packed = Clock::now();
    std::vector<std::shared_ptr<BlobReplication>> replications;
  };
  // Replications may outlive the leader.
  struct Shared {
    void stir();  // has the committing thread look at the groups again

    std::mutex mutex;
    std::condition_variable to_commit;
    bool stirred = false;
  };

  void commit_loop();
  bool commit(std::vector<Group> groups);
  void pack_loop();
  // Packs the queue, and waits until the deadline for a majority to hold all that is packed.
  Result<std::vector<Group>> take_ready(Clock::time_point deadline);
  void await_stir(Clock::time_point deadline);
  // Under `packing_`. These return how many of the first groups are ready to commit.
  Result<size_t> pack_and_ship();
  Result<size_t> ship();
  bool can_pack() const;
  Entries take_entries();
  Group pack(Entries entries, Head after);
  void confirm_loop();
  // Whether a transaction that begins after this call commits soon. That confirms the epoch too.
  bool is_confirmed_by_a_commit();
  const char* reason_to_resign(std::chrono::milliseconds elapsed);
  void watch_loop();
  // Tries until etcd says whether the epoch is current, or for too long. False ends the epoch.
  bool persist(const std::function<Result<bool>(etcd::Timeout)>& attempt);

  const Context context_;
  const Epoch epoch_;
  const int handovers_in_vain_;
  const Hooks hooks_;
  const clockid_t applier_clock_;  // the processor time of the thread that takes committed entries
  std::atomic<bool> is_own_disk_behind_ = false, has_handed_over_ = false;
  Head head_;                              // the committing thread's
  std::chrono::milliseconds alone_for_{};  // the confirming thread's
  std::chrono::milliseconds standing_in_for_{}, holders_disk_idle_for_{};
  uint64_t holders_probes_ = 0;
  Position head_at_last_review_ = 0;

  Crowd crowd_;

  std::mutex packing_;  // taken before the shared one
  std::deque<Group> groups_;
  Head packed_;

  const std::shared_ptr<Shared> shared_ = std::make_shared<Shared>();
  std::condition_variable to_pack_, to_confirm_, to_deliver_, to_watch_, commit_made_;
  std::deque<std::string> queue_;
  Clock::time_point queued_;  // its first
  size_t queued_bytes_ = 0;
  size_t groups_in_flight_ = 0;
  uint64_t commits_begun_ = 0, commits_made_ = 0;
  bool committing_ = false, blob_due_ = false;
  std::vector<std::function<void()>> unconfirmed_;
  Committed committed_;
  bool applying_ = false;  // next_committed() has returned entries, and has not been called since
  std::optional<Error> over_;

  std::jthread committer_, packer_, confirmer_, watcher_;
};

}  // namespace ahead::server::cluster
