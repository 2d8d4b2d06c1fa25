#include "run/supervisor/terminal/hang_up.h"

#include <unistd.h>

#include "run/supervisor/start/region.h"
#include "run/supervisor/terminal/own_terminal.h"

namespace ahead::run {

bool HangUp::prepare() {
  if (!own_terminal().exists()) return true;
  Journal& journal = job().journal;
  if (!last_change_) {
    const JobLock lock;
    job().copied.awaits_hang_up = true;
    last_change_ = std::max({journal.last_change, journal.last_local, journal.last_on_mount});
    if (*last_change_ > journal.last_boundary())
      journal.ask_to_close_batch(Journal::Urgency::urgent);
  }
  return journal.released >= *last_change_;
}

// The session's leader is our parent, and the kernel sends its SIGHUP before it gives us another.
void HangUp::look_for_it() {
  if (!is_awaited() || ::getppid() == ::getsid(0)) return;
  const JobLock lock;
  job().copied.awaits_hang_up = false;
  job().journal.progress.notify();
}

}  // namespace ahead::run
