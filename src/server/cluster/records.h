// The log's records, apart from etcd: how one holds its entries, and the sequencer's memory of the
// last ones.
#pragma once

#include <deque>
#include <mutex>

#include "server/cluster/blob_log.h"

namespace ahead::server::cluster {

// What a record holds of its entries, in etcd or cut up into blobs.
std::string body_of(const std::vector<std::string>& entries);

// Fails as `find_blob` does, or with EIO if the bytes are not those of the record's entries.
Result<std::vector<std::string>> entries_of(
    const LogRecord& record, const std::function<Result<Blob>(const BlobName&)>& find_blob);

// The last records that etcd has told this server, as the sequencer, that it has committed. The
// followers ask for these, which costs a small part of a read in etcd. Safe on any thread.
class RecentRecords {
 public:
  // Forgets those of any earlier epoch.
  void begin(FoundingId founding, Epoch epoch);
  void add(std::span<const LogRecord> records);
  // None, unless it has the record that begins with the entry after `ask.after`.
  std::vector<LogRecord> get(const GetRecords& ask) const;

 private:
  mutable std::mutex mutex_;
  FoundingId founding_{};
  Epoch epoch_{};
  std::deque<LogRecord> records_;
  size_t bytes_ = 0;
};

}  // namespace ahead::server::cluster
