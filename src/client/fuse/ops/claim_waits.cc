#include "client/fuse/ops/claim_waits.h"

#include <thread>

namespace ahead::client::mount {

Result<FileUse> use_file(Request& request, Ino file, bool writes) {
  if (request.is_self_access()) return FileUse{};
  Claims& claims = request.mount.share.client().claims();
  FileUse use{claims.note_use(file, writes), claims.is_in_way(file, writes)};
  const Claims::Held recall = use.has_waited ? claims.recall(file) : nullptr;
  for (bool waits = use.has_waited; waits; waits = claims.is_in_way(file, writes)) {
    AHEAD_TRY(request.set_interruptible(Interruptible::if_killed));  // it may have truncated
    if (request.mount.self_access.has_ended()) return Error{EIO};
    // A sole claim ends only once the servers have answered, which the client's patience limits.
    if (claims.is_in_way(file, false)) AHEAD_TRY(request.await_servers(file));
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
  return use;
}

}  // namespace ahead::client::mount
