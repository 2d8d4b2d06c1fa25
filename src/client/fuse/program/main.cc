// `ahead client`: the daemon and its mount.
#include <signal.h>
#include <sys/file.h>

#include <filesystem>

#include "base/config/command_line.h"
#include "base/log.h"
#include "base/program.h"
#include "client/fuse/gateway/export.h"
#include "client/fuse/kernel/mount_point.h"
#include "client/fuse/kernel/succession.h"
#include "client/fuse/program/exit_keeper.h"
#include "client/fuse/program/gate.h"
#include "client/fuse/program/mount.h"
#include "client/fuse/state/shared_host.h"
#include "client/fuse/writeback/sync_helper.h"
#include "wire/local/mount_table.h"

namespace ahead::client::mount {
namespace {

// The daemon would wait for its own mount.
Status check_is_outside_mount(const std::string& path, const std::string& point) {
  if (!is_within(resolved_up_to_a_share(path), resolved_up_to_a_share(point))) return {};
  return Error{EINVAL, path + " must not lie inside the mount, " + point};
}

// `umount` returns while the daemon is still saving its cache. If the folder stays taken, the
// client says so as it starts.
void await_end_of_unmounted_daemon(const std::string& folder) {
  using namespace std::chrono_literals;
  const auto is_mounted = [&] {
    const auto mounts = list_mounts_and_parts();
    return !mounts || std::ranges::any_of(*mounts, [&](const MountEntry& mount) {
      std::error_code error;
      return std::filesystem::equivalent(mount.client_folder, folder, error);
    });
  };
  const Result<Fd> file = open_file(folder, O_RDONLY | O_DIRECTORY);
  const auto is_taken = [&] {
    return flock(file->get(), LOCK_EX | LOCK_NB) < 0 && errno == EAGAIN;
  };
  for (const auto end = Clock::now() + 60s;
       file && is_taken() && !is_mounted() && Clock::now() < end;)
    std::this_thread::sleep_for(50ms);
}

// For ClientConfig::start_afresh. It is not SIGTERM, so that one of those is not lost in it.
constexpr int kStartAfresh = SIGUSR1;

Status run(const Arguments& arguments) {
  auto config = ClientConfig::load(arguments.text("--config"));
  if (!config) return Error{EINVAL, config.error().message + "; try `ahead doctor`"};
  if (arguments.has("--mount")) config->mount = arguments.text("--mount");
  config->read_only |= arguments.has("--read-only");
  config->start_afresh = [] { kill(getpid(), kStartAfresh); };
  allow_many_descriptors();
  signal(SIGPIPE, SIG_IGN);
  succession::take_over(config->mount);
  AHEAD_TRY(check_is_outside_mount(config->folder, config->mount));
  AHEAD_TRY(check_is_outside_mount(config->credentials, config->mount));
  AHEAD_TRY(prepare_mount_point(config->mount));

  // While there is no mount, these signals may simply kill us. The threads that start meanwhile
  // never take them.
  sigset_t ending;
  sigemptyset(&ending);
  sigaddset(&ending, kStartAfresh);
  pthread_sigmask(SIG_BLOCK, &ending, nullptr);
  for (const int signal : {SIGTERM, SIGINT, SIGHUP}) sigaddset(&ending, signal);
  const auto credentials = Credentials::load(config->credentials);
  AHEAD_TRY(credentials);
  const auto holder = credentials->holder();
  const bool is_gateway = holder && holder->host && holder->host->is_gateway;
  if (is_device_of_mount(config->mount) && !is_gateway)
    return Error{EINVAL, "a gateway needs credentials from `ahead host add --gateway`"};
  if (is_gateway && config->read_only) return Error{EINVAL, "a gateway cannot be read-only"};
  if (!is_gateway) await_end_of_unmounted_daemon(config->folder);
  const auto keeper = ExitKeeper::start(config->folder);
  AHEAD_TRY(keeper);
  config->is_on_shared_host = holder && holder->host;
  std::unique_ptr<SharedHost> host;
  std::unique_ptr<Client> client;
  const auto connect = [&] {
    pthread_sigmask(SIG_BLOCK, &ending, nullptr);
    return holder && holder->host ? assign(host, SharedHost::start(*config, *credentials))
                                  : assign(client, Client::start(*config));
  };
  AHEAD_TRY(std::async(std::launch::async, connect).get());

  pthread_sigmask(SIG_BLOCK, &ending, nullptr);
  const auto stop = [] {
    if (!succession::has_begun()) kill(getpid(), SIGTERM);
  };
  const auto await_end = [&]() -> Status {
    log_info("mounted at ", config->mount);
    announce_ready();
    int signal = 0;
    while ((signal = sigwaitinfo(&ending, nullptr)) < 0) continue;
    log_info(signal == kStartAfresh ? "starting afresh" : "stopping");
    // A gateway's mount is made by its service, which starts it again.
    if (signal == kStartAfresh && is_gateway) return Error{ESTALE, "it must be started again"};
    if (signal == kStartAfresh) succession::begin();
    if (keeper->has_died()) return Error{EIO, concat("its process ", kExitKeeperName, " has died")};
    return {};
  };
  if (is_gateway) {
    const auto exported = Export::start(*host, *holder->host, *config, stop);
    AHEAD_TRY(exported);
    return await_end();
  }
  // Before the mount, so that the first job finds it. It is gone first, too.
  auto gate =
      Gate::start(config->folder, host != nullptr, [&](const LocalUser& user) -> Result<Client*> {
        if (!host) return client.get();
        const Result<MountState*> found = host->try_find(user);
        AHEAD_TRY(found);
        return *found ? &(*found)->share.client() : nullptr;
      });
  if (!gate)
    log_warning(gate.error().message, ", so builds will wait for changes to their $TMPDIR");
  const auto mount = Mount::start(host ? host->roots_client() : *client, *config, stop, host.get());
  AHEAD_TRY(mount);
  Status outcome = await_end();
  if (gate) gate->reset();
  return outcome;
}

}  // namespace
}  // namespace ahead::client::mount

int main(int argc, char** argv) {
  if (argc == 1 && std::string_view(argv[0]) == ahead::client::mount::kSyncHelperName)
    ahead::client::mount::run_sync_helper();
  if (argc == 2 && std::string_view(argv[0]) == ahead::client::mount::kExitKeeperName)
    ahead::client::mount::run_exit_keeper(argv[1]);
  if (argc == 1 && std::string_view(argv[0]) == ahead::client::ErrandRunner::kName)
    ahead::client::ErrandRunner::serve();
  const std::string program = ahead::sibling_program("ahead-client");
  const ahead::Command command = {
      "client",
      "Run your client daemon, or a shared host's, and mount the share",
      {{"--config FILE", "Its TOML file", ahead::client::ClientConfig::kUsualFile},
       {"--mount FOLDER", "Where to mount it, if not where the file says"},
       {"--read-only", "Let neither the mount nor a job change the share"}},
      ahead::client::mount::run};
  std::vector<char*> words(argv, argv + argc);
  std::string name = command.name;
  words.insert(words.begin() + 1, name.data());
  const int status =
      ahead::CommandLine{.name = "ahead", .commands = {command}}.main(argc + 1, words.data());
  if (status != 0 || !ahead::client::mount::succession::has_begun()) return status;
  // Several clients of a shared host may have asked for it.
  signal(ahead::client::mount::kStartAfresh, SIG_IGN);
  sigset_t none;
  sigemptyset(&none);
  pthread_sigmask(SIG_SETMASK, &none, nullptr);
  execv(program.c_str(), argv);
  ahead::log_error(ahead::system_error(program).message);
  return 1;
}
