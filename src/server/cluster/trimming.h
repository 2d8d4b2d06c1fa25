// Keeps the log short.
#pragma once

#include "server/cluster/context.h"

namespace ahead::server::cluster {

// How far the log may be trimmed. A majority's stores always hold what goes. It is kept longer for
// the others, to spare them a copy of the store: up to `limit` bytes for a server that is away, and
// four times that for one that is catching up.
Position trim_point(const PeerView& view, const std::map<ServerId, Position>& last_released,
                    uint64_t retained, uint64_t limit);

// How far the log may be trimmed without outrunning the copy of a store that some server is making,
// or has made. That server would have to begin again.
Position needed_from(const PeerView& view, Position trimmed);

// How far the log may be trimmed for Log::keep_after(). A wish counts for nothing once it has been
// outrun, or once the `retained` bytes exceed its budget.
Position kept_from(const PeerView& view, Position trimmed, uint64_t retained);

class Trimmer {
 public:
  explicit Trimmer(const Context& context) : context_(context) {}

  // Every server hears etcd's news and drops its old blobs, and the sequencer trims etcd.
  // `logs` is how many share this etcd, and so the room for what is retained.
  Status turn(std::stop_token stop, unsigned logs);

 private:
  const Context context_;
  std::map<ServerId, Position> last_released_;
};

}  // namespace ahead::server::cluster
