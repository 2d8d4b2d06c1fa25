#pragma once

#include <functional>
#include <memory>

#include "base/clock.h"
#include "server/frontend/config.h"
#include "server/frontend/directory.h"
#include "server/log/log.h"
#include "server/store/store.h"
#include "wire/net/tls.h"
#include "wire/protocol/client_load.h"
#include "wire/protocol/cuts.h"

namespace ahead::server {

// Feeds the store from the log, and serves clients whenever the log makes it the sequencer.
// It starts the log, and stops it when destroyed; the store and the log must outlive it.
class Server {
 public:
  // Why the server cannot go on. It then answers nobody, and should be destroyed, though not from
  // within these calls, which may come on any thread.
  struct Alarms {
    std::function<void(Error)> store_damaged;
    std::function<void(Error)> log_failed;
  };

  static Result<std::unique_ptr<Server>> start(const ServerConfig& config, std::shared_ptr<Tls> tls,
                                               const Directory& directory, Store& store, Log& log,
                                               Alarms alarms);
  virtual ~Server() = default;

  virtual uint16_t port() const = 0;

  // The rest are safe on any thread.
  virtual VolumeStatus status() = 0;
  virtual Epoch office() = 0;  // none unless it is the sequencer
  // Has its own sequencer carry out the order, and waits a moment for that.
  virtual Result<Reply> manage(Request::Question order) = 0;

  virtual std::vector<ClientLoad> clients() = 0;

  // For closing it when it is idle: see volumes/sleep.h.
  struct Use {
    bool is_needed = false;       // it has clients, or much log that its store's disk lacks
    Clock::time_point last_used;  // zero if it has not been
  };
  virtual Use use() = 0;
  virtual Time now() = 0;        // the share's time of day
  virtual bool do_chores() = 0;  // see Upkeep::settle()

  // For moving the volume: see volumes/mover.h. The first must be called whenever the directory's
  // table has changed. The others answer the requests of the same names.
  virtual void note_table() = 0;
  virtual Result<Position> freeze(uint32_t number) = 0;
  virtual Result<std::vector<std::string>> entries_after(Position position) = 0;

  // For a standby: see volumes/main_site.h. The first is like entries_after(), but reads the log's
  // disk if need be, and never waits for other servers to say that it has all.
  virtual Result<std::vector<std::string>> read_log(Position after, size_t bytes) = 0;
  virtual void note_standby() = 0;  // whenever Directory::at_standby() has changed
  virtual void expect_copy() = 0;   // it will want the entries that follow
  virtual void hang_up_on_users() = 0;

  // For cuts: see volumes/cutter.h. These do not wait. `done` is called on any thread, or dropped
  // if this server is not the sequencer, or ceases to be it.
  using OnCut = std::function<void(VolumeAtCut)>;
  virtual void pause(PauseId pause, OnCut done) = 0;
  // Without `done`, the volume is not in the cut.
  virtual void release(PauseId pause, const SnapshotsAtCut& snapshots, OnCut done) = 0;
  // The time of day, if it is the sequencer and a scheduled snapshot waits for a cut. Otherwise 0.
  virtual Time awaits_cut() = 0;
};

}  // namespace ahead::server
