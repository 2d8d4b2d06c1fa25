#pragma once

#include "base/clock.h"
#include "server/sequencer/content_job.h"
#include "server/sequencer/sessions.h"
#include "server/sequencer/state/wants.h"

namespace ahead::server {

// A message on its way to Sequencer::try_handle().
struct Work {
  const Batch* batch() const { return message ? std::get_if<Batch>(&*message) : nullptr; }

  bool is_ping() const { return message && std::holds_alternative<Ping>(*message); }

  std::shared_ptr<Caller> caller;
  std::optional<ToServer> message;  // empty: the caller has gone
  Respond respond;
  Wants wants;
  Clock::time_point submitted;
  size_t rows_prefetched = 0;
  std::shared_ptr<ContentJob> job;
};

}  // namespace ahead::server
