// The bulk of the log travels beside etcd, as immutable blobs named by their hash. A blob is
// durable on a majority before etcd refers to it, and every server keeps its own copy of those
// that it applies until the log is trimmed past them. The sequencer need not be one of that
// majority, so that nobody waits while its disk is slow or hangs.
#pragma once

#include <atomic>
#include <thread>

#include "base/clock.h"
#include "server/cluster/blob_log.h"
#include "server/cluster/peers.h"

namespace ahead::server::cluster {

// One blob on its way to a majority.
class BlobReplication {
 public:
  // `progress` is called, from any thread, whenever a server has answered.
  BlobReplication(Blob blob, std::function<void()> progress)
      : blob_(std::move(blob)), progress_(std::move(progress)) {}

  size_t size() const { return blob_.bytes.size(); }
  bool is_held_by_majority(const Membership& membership) const;
  bool is_held_by(ServerId server) const;

 private:
  friend class BlobStore;

  // The servers that neither hold it nor are being sent it. They now count as being sent it.
  std::vector<ServerId> take_targets(const PeerView& view);
  void settle(ServerId server, bool holds);

  const Blob blob_;
  const std::function<void()> progress_;

  mutable std::mutex mutex_;
  std::set<ServerId> holders_;
  std::map<ServerId, Clock::time_point> not_before_;
};

class BlobStore {
 public:
  BlobStore(std::string folder, Peers& peers);

  BlobLog& log() { return log_; }
  // For one that the sequencer has sent. It never waits, and `done` hears once it is durable.
  void receive(Blob blob, BlobLog::Done done);

  // Sends it to every server that is heard and lacks it. Call again until it has arrived.
  void ship(const std::shared_ptr<BlobReplication>& replication, const PeerView& view);
  // About the blobs that were shipped from here: how many bytes this server's disk has yet to take,
  // how many blobs it has taken, and its first error.
  size_t own_backlog_bytes() const { return own_backlog_bytes_; }
  uint64_t own_writes() const { return own_writes_; }
  Status own_status() const;

  // From this server's disk, or else from a peer by way of that disk. ENOENT if everyone who is
  // heard lacks it, EAGAIN if someone did not say, or if this server's disk is still at it.
  Result<Blob> obtain(const BlobName& name);

 private:
  Result<Blob> get_or_await(const BlobName& name);

  BlobLog log_;
  Peers& peers_;
  mutable std::mutex mutex_;
  std::condition_variable saved_;
  Position newest_ = 0;  // of those received
  Clock::time_point saved_at_;
  Status own_status_;
  std::atomic<size_t> own_backlog_bytes_ = 0;
  std::atomic<uint64_t> own_writes_ = 0;
  std::vector<std::jthread> savers_;
};

}  // namespace ahead::server::cluster
