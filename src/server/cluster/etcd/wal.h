// Reads the write-ahead log of a stopped etcd member.
#pragma once

#include <functional>
#include <string>

#include "base/result.h"
#include "server/cluster/etcd/api.pb.h"

namespace ahead::server::etcd {

// Gives `take` each record of one file. As etcd does, it leaves out a torn tail.
Status read_wal_file(const std::string& path,
                     const std::function<void(const etcdserverpb::WalRecord&)>& take);

}  // namespace ahead::server::etcd
