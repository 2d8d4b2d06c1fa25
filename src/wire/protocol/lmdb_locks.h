// LMDB's first opener has an exclusive lock on byte 0 of the lock file, maps that file, and weakens
// the lock. Any other opener waits for a shared lock on that byte, maps the file afterwards, and
// need never lock again. Its writers exclude each other by a mutex in the mapping, so two machines
// that had the database open would overwrite each other's commits. So that wait counts as mapped.
#pragma once

#include <fcntl.h>

#include <string_view>

#include "fs/mutation.h"

namespace ahead::inline wire {

// `request` is a Verb::lock.
inline bool may_join_lmdb(const Mutation& request) {
  return request.has(Mutation::kWaits) && !request.has(Mutation::kFlock) &&
         request.mode == F_RDLCK && request.offset == 0 && request.length == 1;
}

// The second is its name with MDB_NOSUBDIR.
inline bool may_name_lmdbs_lock_file(std::string_view path) {
  return path == "lock.mdb" || path.ends_with("/lock.mdb") || path.ends_with("-lock");
}

}  // namespace ahead::inline wire
