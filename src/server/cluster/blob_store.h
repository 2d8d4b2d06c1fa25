// The bulk of the log travels beside etcd, as immutable blobs named by their hash. A blob is
// durable on a majority before etcd refers to it, and every server keeps its own copy of those
// that it applies until the log is trimmed past them.
#pragma once

#include <asio/thread_pool.hpp>
#include <atomic>
#include <condition_variable>
#include <set>

#include "base/clock.h"
#include "server/cluster/peers.h"

namespace ahead::server::cluster {

// One blob on its way to a majority.
class BlobReplication {
 public:
  // `progress` is called, from any thread, whenever arrived() may have changed.
  BlobReplication(Position last, std::string bytes, std::function<void()> progress);

  const BlobName& name() const { return name_; }
  // Whether this server and a majority hold it. An error is this server's own disk's.
  Result<bool> arrived(const PeerView& view) const;
  // Whether this server's disk has taken over `patience`, and far longer than another's did.
  bool is_stuck_here(ServerId self, Clock::duration patience) const;

 private:
  friend class BlobStore;

  // The servers that neither hold it nor are being sent it. They now count as being sent it.
  std::vector<ServerId> take_targets(const PeerView& view);
  void settle(ServerId server, bool holds);

  const std::string bytes_;
  const BlobName name_;
  const std::function<void()> progress_;
  const Clock::time_point began_ = Clock::now();

  mutable std::mutex mutex_;
  std::set<ServerId> holders_;
  Clock::duration quickest_{};  // the first holder's time
  std::map<ServerId, Clock::time_point> not_before_;
  Status written_;
};

class BlobStore {
 public:
  BlobStore(std::string folder, Peers& peers) : folder_(std::move(folder)), peers_(peers) {}

  // On this server's disk. get() never returns damaged bytes.
  Status put(const BlobName& name, std::string_view bytes);
  Result<std::string> get(const BlobName& name) const;
  // As put(), for one that the sequencer has sent.
  Status receive(const BlobName& name, std::string_view bytes);
  void sweep(Position trimmed);

  // Sends it to every server that is heard and lacks it. Call again until it has arrived.
  void ship(const std::shared_ptr<BlobReplication>& replication, const PeerView& view);
  // Whether this server's disk has yet to take one that was shipped from here.
  bool is_writing_own() const { return writing_own_ > 0; }

  // From this server's disk, or else from a peer by way of that disk. ENOENT if everyone who is
  // heard lacks it, EAGAIN if someone did not say.
  Result<std::string> obtain(const BlobName& name);

 private:
  Result<std::string> get_or_await(const BlobName& name);
  std::string path_of(const BlobName& name) const;

  const std::string folder_;
  Peers& peers_;
  std::mutex mutex_;
  std::condition_variable received_;
  Position newest_ = 0;  // of those received
  Clock::time_point received_at_;
  std::atomic<int> writing_own_ = 0;
  asio::thread_pool workers_{8};
};

}  // namespace ahead::server::cluster
