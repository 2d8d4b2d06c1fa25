#pragma once

#include "base/clock.h"
#include "server/sequencer/sessions.h"
#include "server/sequencer/state/wants.h"

namespace ahead::server {

// A message on its way to Sequencer::handle().
struct Work {
  const Batch* batch() const { return message ? std::get_if<Batch>(&*message) : nullptr; }

  std::shared_ptr<Caller> caller;
  std::optional<ToServer> message;  // empty: the caller has gone
  Respond respond;
  Wants wants;
  Clock::time_point submitted;
};

}  // namespace ahead::server
