#include "client/fuse/lookers.h"

#include <fuse_lowlevel.h>

#include "base/durable.h"
#include "base/log.h"
#include "client/fuse/self_access.h"
#include "client/fuse/system_call.h"

namespace ahead::client::mount {
namespace {

bool is_running(pid_t thread) {
  const Result<std::string> status = read_file(concat("/proc/", thread, "/status"));
  return status && status->find("\nState:\tR") != std::string::npos;
}

}  // namespace

void Lookers::await(const SelfAccess& own, fuse_session* session) {
  const auto gives_up = [session] { return fuse_session_exited(session); };
  threads_.forget_if([&](pid_t thread) {
    // The ticks of its many siblings make a thread of ours seem to be back in its program.
    while (await_turn_of(thread, gives_up) && own.is(thread) && is_running(thread)) continue;
    return true;
  });
}

}  // namespace ahead::client::mount
