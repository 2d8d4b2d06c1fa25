// How a request on the mount waits for a job that has claimed its file: mount_state/claims.h.
#pragma once

#include "client/fuse/state/request.h"

namespace ahead::client::mount {

struct FileUse {
  Claims::Held held;        // keeps new claims away
  bool has_waited = false;  // so the file may have changed
};

// Returns once no job has a claim that is in the way of reading the file, or of writing it.
Result<FileUse> use_file(Request& request, Ino file, bool writes);

}  // namespace ahead::client::mount
