// `ahead client`: the daemon and its mount.
#include <signal.h>

#include "base/config/command_line.h"
#include "base/log.h"
#include "base/program.h"
#include "client/fuse/mount.h"

namespace ahead::client::mount {
namespace {

Status run(const Arguments& arguments) {
  const auto config = ClientConfig::load(arguments.text("--config"));
  if (!config) return Error{EINVAL, config.error().message + "; try `ahead doctor`"};
  allow_many_descriptors();
  signal(SIGPIPE, SIG_IGN);
  AHEAD_TRY(prepare_mount_point(config->mount));

  // While there is no mount, these signals may simply kill us. The threads that start meanwhile
  // never take them.
  sigset_t ending;
  sigemptyset(&ending);
  for (const int signal : {SIGTERM, SIGINT, SIGHUP}) sigaddset(&ending, signal);
  const auto client = std::async(std::launch::async, [&] {
                        pthread_sigmask(SIG_BLOCK, &ending, nullptr);
                        return Client::start(*config);
                      }).get();
  AHEAD_TRY(client);

  pthread_sigmask(SIG_BLOCK, &ending, nullptr);
  const auto mount =
      Mount::start(**client, config->mount, config->folder, [] { kill(getpid(), SIGTERM); });
  AHEAD_TRY(mount);
  log_info("mounted at ", config->mount);
  announce_ready();
  while (sigwaitinfo(&ending, nullptr) < 0) continue;
  log_info("stopping");
  return {};
}

}  // namespace
}  // namespace ahead::client::mount

int main(int argc, char** argv) {
  const ahead::Command command = {
      "client",
      "Run your client daemon, and mount the share",
      {{"--config FILE", "Its TOML file", ahead::client::ClientConfig::kUsualFile}},
      ahead::client::mount::run};
  std::vector<char*> words(argv, argv + argc);
  std::string name = command.name;
  words.insert(words.begin() + 1, name.data());
  return ahead::CommandLine{.name = "ahead", .commands = {command}}.main(argc + 1, words.data());
}
