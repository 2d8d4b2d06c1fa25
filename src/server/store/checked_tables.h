// RocksDB trusts the end of a table before it has checked it. It parses the block of properties
// first and looks at its checksum afterwards, so one flipped bit there trips an assertion, which
// Debian's build keeps. The footer has no checksum at all. So the end of each table is read once
// and checked here, and RocksDB gets that copy.
#pragma once

#include <rocksdb/file_system.h>

namespace ahead::server {

// Servers copy each other's files, and RocksDB 9 would write a format that 7.8 cannot read.
inline constexpr uint32_t kTableFormat = 5;

// Opening a table whose end is damaged fails with a status of corruption.
std::shared_ptr<rocksdb::FileSystem> with_checked_tables(
    const std::shared_ptr<rocksdb::FileSystem>& files);

}  // namespace ahead::server
