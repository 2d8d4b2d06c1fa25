// RocksDB's write buffer, as a hash table that is sorted in runs. Its own is a skip list, in which
// each new row costs some twenty waits for memory on every server. See journal/server-costs.md.
//
// Only the index in memory is ours. What reaches the disk, and when, is RocksDB's affair as before.
// It needs the bytewise comparator, no prefix extractor, and one writer at a time.
#pragma once

#include <rocksdb/memtablerep.h>

#include <memory>

namespace ahead::server {

std::shared_ptr<rocksdb::MemTableRepFactory> hashed_memtables();

}  // namespace ahead::server
