// Whether a server that has just started may take up its vote again. An etcd member that votes
// after forgetting what it acknowledged loses committed entries, so this is settled before the
// member starts.
#pragma once

#include "server/cluster/peers.h"

namespace ahead::server::cluster {

struct Admission {
  enum class Verdict {
    wait,
    resume,  // with the disk that it has
    rejoin,  // as a new member, which only a majority of the others can add
  };

  Verdict verdict{};
  std::string reason;  // to wait or to rejoin
  bool asks_to_be_vouched_for = false;
};

// For a server whose disk shows no sign of being old. Without `wait_for_all`, that is taken as
// proof.
Admission judge_return(const PeerView& view, bool wait_for_all);

// For a server that is told to found a cluster.
Admission judge_founding(const PeerView& view, bool runs_member);

// Whether the others have a working majority without this server.
bool others_work(const PeerView& view);

// For a person; empty if a majority works. A server that stays out is named before one that only
// waits for it.
std::string why_no_majority(const PeerView& view);

// Where the newest of the open stores is. The others will copy it. If none has a root, the log
// begins with nothing.
LogPoint newest_store(const PeerView& view);
// Where a volume's log is to begin, or nothing if a server that is not heard may have a newer
// store.
std::optional<LogPoint> start_of_volume(const PeerView& view, const ClusterConfig::Guest& volume);

}  // namespace ahead::server::cluster
