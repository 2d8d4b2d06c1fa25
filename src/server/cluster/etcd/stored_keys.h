// The keys of a stopped etcd member, read from its files. etcd serves nothing without a majority,
// and its --force-new-cluster drops the entries that this member did not yet know to be committed,
// among which are the last that the group had confirmed to clients.
#pragma once

#include <map>
#include <string>

#include "base/result.h"

namespace ahead::server::etcd {

struct StoredKeys {
  struct Value {
    std::string bytes;
    int64_t revision = 0;  // of its last change
  };

  // As they would be if this member had been elected, and so had committed its whole log.
  std::map<std::string, Value> keys;
  int64_t revision = 0;
  int64_t committed_revision = 0;  // the group may have replaced what came after this
  uint64_t raft_term = 0;          // of the last entry
  time_t last_written = 0;
};

// Changes nothing in `folder`. The values have to be checked: etcd's database has no checksums.
Result<StoredKeys> read_stored_keys(const std::string& folder);

}  // namespace ahead::server::etcd
