#include "server/frontend/last_done.h"

#include <sstream>

#include "base/durable.h"
#include "base/log.h"

namespace ahead::server {

LastDone::LastDone(const Store& store, const std::string& name)
    : store_(store), path_(store.folder() + "/" + name) {
  const auto text = read_file(path_);
  uint64_t then = 0, held = 0;
  if (!text || !(std::istringstream(*text) >> then >> held)) {
    note();
    return;
  }
  const uint64_t now = wall_time().count();
  at_ = Clock::now() - std::chrono::nanoseconds(now - std::min(now, then));
  grown_ = std::max(store.chunk_bytes(), held) - held;
  if (then > now) note();  // the clock has been set back
}

void LastDone::note(Clock::time_point at) {
  at_ = at;
  grown_ = 0;
  const Status noted =
      replace_file(path_, concat((wall_time() - age()).count(), " ", store_.chunk_bytes(), "\n"));
  if (!noted) log_warning(noted.error().message);
}

}  // namespace ahead::server
