// RocksDB's door to the disk, changed so that it waits for a descriptor as the rest of the server
// does: see has_waited_for_descriptor(). A store that has once failed to open a file takes no more
// writes.
#pragma once

#include <rocksdb/file_system.h>

namespace ahead::server {

std::shared_ptr<rocksdb::FileSystem> patient_files();

}  // namespace ahead::server
