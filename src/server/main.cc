// `ahead-server --config FILE`, which `ahead server` runs.
#include <signal.h>
#include <sys/resource.h>

#include "base/log.h"
#include "log/local_log.h"
#include "server/server.h"

namespace ahead {
namespace {

constexpr int kAlarmSignal = SIGUSR1;

sigset_t ending_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int number : {SIGTERM, SIGINT, kAlarmSignal}) sigaddset(&signals, number);
  return signals;
}

Status serve_alone(const ServerConfig& config, std::shared_ptr<Tls> tls) {
  auto store = Store::open(config.data + "/store", config.store_cache_bytes());
  AHEAD_TRY(store);
  auto log = LocalLog::open(config.data + "/log");
  AHEAD_TRY(log);
  const auto alarm = [](const Error& error) {
    log_error(error.message);
    ::kill(::getpid(), kAlarmSignal);
  };
  auto server = Server::start(config, std::move(tls), **store, **log, {alarm, alarm});
  AHEAD_TRY(server);
  const sigset_t signals = ending_signals();
  int number = 0;
  sigwait(&signals, &number);
  if (number == kAlarmSignal) return Error{EIO, "stopping, since the disk cannot be relied on"};
  return {};
}

Status serve(const std::string& path) {
  auto file = ConfigFile::open(path);
  AHEAD_TRY(file);
  ServerConfig config;
  config.read(*file);
  AHEAD_TRY(file->finish());
  auto tls = Tls::load(config.credentials);
  AHEAD_TRY(tls);
  if (!(*tls)->self().is_server()) {
    return Error{EINVAL, config.credentials + " holds a user's credentials, not a server's"};
  }
  return serve_alone(config, std::move(*tls));
}

}  // namespace
}  // namespace ahead

int main(int argc, char** argv) {
  using namespace ahead;
  if (argc != 3 || argv[1] != std::string_view("--config")) {
    std::fputs("usage: ahead server --config FILE\n", stderr);
    return 2;
  }
  const sigset_t signals = ending_signals();
  sigprocmask(SIG_BLOCK, &signals, nullptr);
  ::signal(SIGPIPE, SIG_IGN);
  ::signal(SIGXFSZ, SIG_IGN);
  rlimit descriptors{};
  ::getrlimit(RLIMIT_NOFILE, &descriptors);
  descriptors.rlim_cur = descriptors.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &descriptors);

  const Status served = serve(argv[2]);
  if (!served) log_error(served.error().message);
  return served ? 0 : 1;
}
