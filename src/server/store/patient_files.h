// RocksDB's door to the disk, changed so that it waits for a descriptor as the rest of the server
// does: see has_waited_for_descriptor(). A store that has once failed to open a file takes no more
// writes.
#pragma once

#include <rocksdb/env.h>

namespace ahead::server {

rocksdb::Env* patient_env();

}  // namespace ahead::server
