// Where a stopped member's Raft log ends, which etcd itself tells only once it has a majority.
#pragma once

#include <cstdint>
#include <string>
#include <utility>

namespace ahead::server::etcd {

// The last entry's term and index. A greater tip holds whatever committed entries a lesser one
// does.
using Tip = std::pair<uint64_t, uint64_t>;

// As etcd does, this leaves out a torn tail. Zero if `folder` holds no log.
Tip read_tip(const std::string& folder);

}  // namespace ahead::server::etcd
