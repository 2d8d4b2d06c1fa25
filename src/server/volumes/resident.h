// One generation of one volume on this server: a thread that serves it, or copies it for a move.
#pragma once

#include <shared_mutex>
#include <thread>

#include "server/cluster/peers/caller.h"
#include "server/cluster/serve.h"
#include "server/cluster/snapshots.h"
#include "server/volumes/sleep.h"

namespace ahead::server::volumes {

using cluster::name_of;

inline constexpr char kSleepNoteFile[] = "asleep";  // in a volume's folder

// What all the volumes of one server have in common.
struct Premises {
  ServerConfig config;
  std::optional<cluster::ClusterConfig> cluster;
  std::shared_ptr<Tls> tls;
  const Directory& directory;
  std::function<void(Error)> failed;    // ends the whole server
  std::unique_ptr<cluster::Node> node;  // the group's own; null on a single server
};

// Safe on any thread.
class Resident {
 public:
  enum class Role : uint8_t {
    base,      // the group's own log, which in the first group is also the root volume
    serving,   // any other volume
    arriving,  // the next generation of a volume that is moving here
  };

  Resident(const Premises& premises, const VolumeEntry& entry, Role role, Sleep::Slept slept = {});

  VolumeId volume() const { return entry_.id; }
  Role role() const { return role_; }
  void stop() { thread_.request_stop(); }
  bool has_ended() const { return has_ended_; }
  // Whether this server could now take the volume over.
  bool has_caught_up() const;
  // The same, and a single server has read its log to the end.
  bool has_whole_log() const;
  VolumeStatus status() const;
  // Whether a peer or another group is copying its store.
  bool is_lending() const;
  // Once it has ended: how the volume was then, unless it failed.
  std::optional<SleepNote> last_words() const { return last_words_; }

  // Returns what `call` does, or EAGAIN if the volume is not being served just now.
  template <std::invocable<Server&, Store&> Call>
  std::invoke_result_t<Call, Server&, Store&> with_server(const Call& call) const {
    const std::shared_lock lock(mutex_);
    if (!server_) return Error{EAGAIN, "the volume's store is not open"};
    return call(*server_, *store_);
  }
  cluster::Lender& lender() { return lender_; }

 private:
  Status serve(std::stop_token stop);
  void announce(Server* server, Store* store);

  Status arrive(std::stop_token stop);

  const Premises& premises_;
  const VolumeEntry entry_;  // as it was when this began
  const Role role_;
  const Sleep::Slept slept_;
  const uint32_t generation_;
  const std::string folder_;
  cluster::Lender lender_;

  mutable std::shared_mutex mutex_;
  Server* server_ = nullptr;
  Store* store_ = nullptr;
  cluster::Node* node_ = nullptr;
  VolumeStatus progress_;  // what status() says while there is no server
  std::optional<SleepNote> last_words_;
  std::atomic<bool> has_ended_ = false;
  std::jthread thread_;
};

}  // namespace ahead::server::volumes
