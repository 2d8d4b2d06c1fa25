#include "server/cluster/serve.h"

#include <condition_variable>

#include "base/log.h"
#include "server/cluster/node.h"
#include "server/cluster/peers.h"
#include "server/frontend/server.h"
#include "server/log/local_log.h"

namespace ahead::server::cluster {
namespace {

using namespace std::chrono_literals;

// Keeps the first error that any thread raises.
class Alarm {
 public:
  void raise(Error error) {
    std::lock_guard lock(mutex_);
    if (status_) status_ = std::move(error);
    raised_.notify_all();
  }
  Status wait(std::stop_token stop) {
    std::unique_lock lock(mutex_);
    raised_.wait(lock, stop, [this] { return !status_; });
    return status_;
  }

 private:
  std::mutex mutex_;
  std::condition_variable_any raised_;
  Status status_;
};

// ESTALE stands for whatever a sound copy of the store would mend.
Error from_store(Error error) {
  if (error.code == EIO) error.code = ESTALE;
  return error;
}

std::string store_folder(const ServerConfig& config) { return config.data + "/store"; }

Status serve(const ServerConfig& config, std::shared_ptr<Tls> tls, std::stop_token stop,
             const std::function<Result<std::unique_ptr<Log>>(Store&)>& open_log) {
  Alarm alarm;
  const Directory directory;
  const auto store = Store::open(store_folder(config), config.store_cache_bytes());
  if (!store) return from_store(store.error());
  const auto log = open_log(**store);
  AHEAD_TRY(log);
  const auto server =
      Server::start(config, std::move(tls), directory, **store, **log,
                    {.store_damaged = [&](Error why) { alarm.raise(from_store(why)); },
                     .log_failed = [&](Error why) { alarm.raise(why); }});
  AHEAD_TRY(server);
  return alarm.wait(stop);
}

bool has_folder(const ServerConfig& config, const char* name) {
  return ::access((config.data + "/" + name).c_str(), F_OK) == 0;
}

}  // namespace

Status serve_alone(const ServerConfig& config, std::shared_ptr<Tls> tls, std::stop_token stop) {
  if (has_folder(config, "cluster")) {
    return Error{EINVAL, config.data + " belongs to a cluster, but there is no [cluster] table"};
  }
  return serve(config, std::move(tls), stop, [&](Store&) -> Result<std::unique_ptr<Log>> {
    auto log = LocalLog::open(config.data + "/log");
    AHEAD_TRY(log);
    return std::unique_ptr<Log>(std::move(*log));
  });
}

Status serve_in_cluster(const ServerConfig& config, const ClusterConfig& cluster,
                        std::shared_ptr<Tls> tls, std::stop_token stop) {
  if (has_folder(config, "log")) {
    return Error{EINVAL, config.data + " has a single server's log: see docs/cluster.md"};
  }
  Alarm fatal;
  std::stop_source ending;
  const std::stop_callback forward(stop, [&] { ending.request_stop(); });
  const auto failed = [&](Error why) {
    fatal.raise(std::move(why));
    ending.request_stop();
  };
  auto node = Node::start({cluster, config.data, config.credentials, config.listen, tls, failed});
  AHEAD_TRY(node);
  Node& parts = **node;

  for (auto pause = 100ms; !ending.stop_requested();) {
    const Status served = serve(config, tls, ending.get_token(),
                                [&](Store& store) { return Result(parts.open_log(store)); });
    if (served) break;
    if (served.error().code != ESTALE) return served;
    log_warning(served.error().message);
    const Status replaced = parts.replace_store(store_folder(config), ending.get_token());
    if (replaced) {
      pause = 100ms;
      continue;
    }
    if (replaced.error().code == ENOSPC) return replaced;
    // The old store goes back into service, since a peer may need what is sound in it.
    log_warning("cannot copy a store yet: ", replaced.error().message);
    rest(ending.get_token(), std::exchange(pause, std::min(2 * pause, 2000ms)));
  }
  return fatal.wait(ending.get_token());
}

}  // namespace ahead::server::cluster
