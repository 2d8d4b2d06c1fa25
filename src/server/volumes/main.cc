// `ahead-server --config FILE`, which `ahead server` runs.
#include <signal.h>

#include "base/fd.h"
#include "base/log.h"
#include "base/program.h"
#include "base/threads.h"
#include "server/volumes/host.h"
#include "server/volumes/standby/promotion.h"
#include "server/volumes/standby/standby.h"

// For jemalloc. Freed memory is soon wanted again, and taking it back from the kernel is slow.
// Each thread keeps spare blocks as large as the buffer that TLS takes for every read.
extern "C" const char* malloc_conf;
const char* malloc_conf =
    "background_thread:true,dirty_decay_ms:30000,oversize_threshold:0,tcache_max:65536";

namespace ahead::server {
namespace {

sigset_t ending_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int number : {SIGTERM, SIGINT}) sigaddset(&signals, number);
  return signals;
}

// The signals are blocked in every thread, and this one waits for them.
std::stop_token stop_at_signal() {
  std::stop_source source;
  std::thread([source] {
    const sigset_t signals = ending_signals();
    int number = 0;
    sigwait(&signals, &number);
    source.request_stop();
    set_waiting_for_descriptors(false);
    set_waiting_for_threads(false);
  }).detach();
  set_waiting_for_threads(true);
  if (source.stop_requested()) set_waiting_for_threads(false);  // the signal was there already
  return source.get_token();
}

Status serve(const std::string& path) {
  auto file = ConfigFile::open(path);
  AHEAD_TRY(file);
  ServerConfig config;
  config.read(*file);
  std::optional<cluster::ClusterConfig> peers;
  if (file->has("cluster")) peers.emplace().read(*file);
  AHEAD_TRY(file->finish());
  if (peers) cluster::Node::prepare();
  const std::stop_token stop = stop_at_signal();
  if (config.standby) {
    using namespace volumes::standby;
    if (!is_promoted(config))
      AHEAD_TRY(stand_by(config, peers.value_or(cluster::ClusterConfig{}), stop));
    if (stop.stop_requested()) return {};
    AHEAD_TRY(take_up_promotion(config, peers));
  }
  auto tls = Tls::load(config.credentials);
  AHEAD_TRY(tls);
  if (!(*tls)->self().is_server()) {
    return Error{EINVAL, config.credentials + " holds a user's credentials, not a server's"};
  }
  return volumes::Host(config, peers, *tls).run(stop);
}

}  // namespace
}  // namespace ahead::server

int main(int argc, char** argv) {
  using namespace ahead;
  using namespace ahead::server;
  if (argc != 3 || argv[1] != std::string_view("--config")) {
    std::fputs("usage: ahead server --config FILE\n", stderr);
    return 2;
  }
  const sigset_t signals = ending_signals();
  sigprocmask(SIG_BLOCK, &signals, nullptr);
  ::signal(SIGPIPE, SIG_IGN);
  ::signal(SIGXFSZ, SIG_IGN);
  allow_many_descriptors();
  set_waiting_for_descriptors(true);

  const Status served = serve(argv[2]);
  if (!served) log_error(served.error().message);
  return served ? 0 : 1;
}
