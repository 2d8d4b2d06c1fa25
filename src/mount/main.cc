// `ahead client`: the daemon and its mount.
#include <signal.h>

#include <filesystem>

#include "base/log.h"
#include "base/program.h"
#include "config/command_line.h"
#include "config/config.h"
#include "mount/mount.h"

namespace ahead::mount {
namespace {

Status read_config(const std::string& path, ClientConfig& config, std::string& mount_point) {
  auto file = ConfigFile::open(path);
  AHEAD_TRY(file);
  file->require_path("mount", mount_point);
  file->require_path("folder", config.folder);
  file->require("servers", config.servers);
  file->require_path("credentials", config.credentials);
  file->read("office_cache", config.office_cache);
  file->read_size("cache_size", config.cache_bytes);
  file->read("patience", config.patience);
  AHEAD_TRY(file->finish());
  config.folder = std::filesystem::absolute(config.folder).lexically_normal();
  mount_point = std::filesystem::absolute(mount_point).lexically_normal();
  return {};
}

Status run(const Arguments& arguments) {
  if (!arguments.has("--config")) return Error{EINVAL, "--config FILE is required"};
  ClientConfig config;
  std::string mount_point;
  AHEAD_TRY(read_config(arguments.text("--config"), config, mount_point));
  allow_many_descriptors();
  signal(SIGPIPE, SIG_IGN);
  AHEAD_TRY(prepare_mount_point(mount_point));

  // While there is no mount, these signals may simply kill us. The threads that start meanwhile
  // never take them.
  sigset_t ending;
  sigemptyset(&ending);
  for (const int signal : {SIGTERM, SIGINT, SIGHUP}) sigaddset(&ending, signal);
  const auto client = std::async(std::launch::async, [&] {
                        pthread_sigmask(SIG_BLOCK, &ending, nullptr);
                        return Client::start(config);
                      }).get();
  AHEAD_TRY(client);

  pthread_sigmask(SIG_BLOCK, &ending, nullptr);
  const auto mount =
      Mount::start(**client, mount_point, config.folder, [] { kill(getpid(), SIGTERM); });
  AHEAD_TRY(mount);
  log_info("mounted at ", mount_point);
  while (sigwaitinfo(&ending, nullptr) < 0) continue;
  log_info("stopping");
  return {};
}

}  // namespace
}  // namespace ahead::mount

int main(int argc, char** argv) {
  const ahead::Command command = {"client",
                                  "Run your client daemon, and mount the share",
                                  {{"--config FILE", "Its TOML file"}},
                                  ahead::mount::run};
  std::vector<char*> words(argv, argv + argc);
  std::string name = command.name;
  words.insert(words.begin() + 1, name.data());
  return ahead::Program{"ahead", command.summary, {command}}.main(argc + 1, words.data());
}
