#pragma once

#include "base/clock.h"
#include "server/frontend/config.h"
#include "server/frontend/directory.h"
#include "server/frontend/memory_budget.h"
#include "server/frontend/reading/change_stream.h"
#include "server/frontend/reading/readers.h"
#include "server/frontend/share_clock.h"
#include "server/frontend/user_directory.h"
#include "server/sequencer/thread/sequencer_thread.h"
#include "wire/net/tls.h"

namespace ahead::server {

inline constexpr char kVolumeIsMoving[] = "the volume is moving to another group";

// Whether this server is the sequencer.
struct Standing {
  std::shared_ptr<SequencerThread> sequencer;  // null if it is not
  Guidance guidance;
  bool is_frozen = false;     // for a move, so that the volume may be served elsewhere by now
  FormatVersion version = 0;  // the cluster's, as the log has saved it
  SiteNumber site = 0;        // the sequencer's
};

// What a server's connections share.
struct Services {
  const ServerConfig& config;
  const Directory& directory;
  Store& store;
  Log& log;
  Counters& counters;
  ChangeStream& changes;
  Readers& readers;
  MemoryBudget& memory;
  UserDirectory& users;
  std::function<Standing()> standing;
  const std::shared_ptr<Tls>& tls;
  const std::shared_ptr<const ShareClock>& clock;  // null in the root volume
  std::atomic<Clock::time_point> last_used{};      // by any message but a Ping
};

}  // namespace ahead::server
