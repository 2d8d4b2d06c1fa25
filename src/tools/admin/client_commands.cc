// `ahead status`, `top`, `sync` and `warm`.
#include <fcntl.h>

#include <filesystem>
#include <iostream>
#include <thread>

#include "base/clock.h"
#include "base/log.h"
#include "base/units.h"
#include "tools/admin/commands.h"
#include "tools/admin/status_text.h"
#include "tools/transfer/conveyor.h"
#include "wire/local/daemon_socket.h"
#include "wire/local/mount_table.h"

namespace ahead::tools {
namespace {

using namespace std::chrono_literals;

// Without a look at the mount itself, which waits for as long as the servers do.
Result<MountEntry> choose_mount(const Arguments& arguments) {
  auto mount =
      find_mount(resolved_up_to_a_share(arguments.has("PATH") ? arguments.text("PATH") : "."));
  if (mount || arguments.has("PATH")) return mount;
  auto mounts = list_mounts();
  AHEAD_TRY(mounts);
  std::erase_if(*mounts, std::not_fn(&MountEntry::is_ours));
  if (mounts->size() == 1) return mounts->front();
  return Error{ENOENT, mounts->empty() ? "you have no share mounted; `ahead doctor` says why"
                                       : "several shares are mounted: name a path on one"};
}

template <class T>
Result<T> receive(DaemonSocket& daemon) {
  auto message = daemon.receive();
  AHEAD_TRY(message);
  if (auto* expected = std::get_if<T>(&*message)) return std::move(*expected);
  return Error{EPROTO, "the client daemon is of another version: restart it"};
}

Status status(const Arguments& arguments) {
  const auto mount = choose_mount(arguments);
  AHEAD_TRY(mount);
  const auto status = ask_status(*mount);
  AHEAD_TRY(status);
  for (const auto& line : describe(mount->point, *status, {})) std::cout << line << '\n';
  if (!status->trouble.empty()) return Error{EHOSTUNREACH, "the servers do not answer"};
  return {};
}

Status top(const Arguments& arguments) {
  const auto mount = choose_mount(arguments);
  AHEAD_TRY(mount);
  const auto every = arguments.duration("--every");
  AHEAD_TRY(every);
  std::optional<EarlierStatus> earlier;
  for (Clock::time_point then = Clock::now();; std::this_thread::sleep_for(*every)) {
    const auto status = ask_status(*mount);
    AHEAD_TRY(status);
    const Clock::time_point now = Clock::now();
    if (earlier) earlier->ago = now - then;
    draw(describe(mount->point, *status, earlier));
    earlier = {*status};
    then = now;
  }
}

std::string describe(const WarmProgress& progress) {
  if (progress.stage == WarmProgress::Stage::names) return concat("listing: ", progress.files);
  return concat(progress.files, " files: ", format_size(progress.bytes - progress.missing_bytes),
                " of ", format_size(progress.bytes), " cached");
}

Status warm_path(const std::string& path) {
  if (::access(path.c_str(), R_OK) < 0) return system_error(path);
  const auto place = find_on_share(path);
  AHEAD_TRY(place);
  auto daemon = DaemonSocket::connect(place->client_folder);
  AHEAD_TRY(daemon);
  AHEAD_TRY(daemon->send(Warm{place->ino}));

  const bool terminal = isatty(STDERR_FILENO);
  const Clock::time_point began = Clock::now();
  for (Clock::time_point shown = began;;) {
    const auto progress = receive<WarmProgress>(*daemon);
    AHEAD_TRY(progress);
    const bool last = progress->stage >= WarmProgress::Stage::done;
    if (!last && Clock::now() - shown < (terminal ? 100ms : 2s)) continue;
    shown = Clock::now();
    if (terminal) std::cerr << "\r\033[K";
    if (progress->stage == WarmProgress::Stage::failed) {
      return Error{EIO, path + ": " + progress->failure};
    }
    if (!last) {
      std::cerr << describe(*progress) << (terminal ? "" : "\n");
      continue;
    }
    std::cout << path << ": " << format_count(progress->files, "file") << ", "
              << format_size(progress->bytes) << ", cached in " << format_duration(shown - began)
              << std::endl;
    return {};
  }
}

Status warm(const Arguments& arguments) {
  for (const std::string& path : arguments.list("PATH")) AHEAD_TRY(warm_path(path));
  return {};
}

// The daemon has seen each change of its own by the time that it is saved.
Status await_standby(const MountEntry& mount, Clock::duration patience) {
  const auto then = ask_status(mount);
  AHEAD_TRY(then);
  for (const auto end = Clock::now() + patience;; std::this_thread::sleep_for(100ms)) {
    const auto now = ask_status(mount);
    AHEAD_TRY(now);
    if (now->site != then->site) return Error{ESTALE, "the standby has been promoted meanwhile"};
    const auto has_arrived = [&](const StandbyProgress& wanted) {
      const auto own = std::ranges::find(now->standby, wanted.volume, &StandbyProgress::volume);
      return own != now->standby.end() && own->at_standby >= wanted.seen;
    };
    if (!then->standby.empty() && std::ranges::all_of(then->standby, has_arrived)) return {};
    const auto has_standby = [](const StandbyProgress& one) { return one.at_standby.has_value(); };
    // A client hears of a new standby with its next ping.
    if (std::ranges::none_of(now->standby, has_standby) && Clock::now() > end - patience + 3s)
      return Error{ENOENT, "it is saved, but the share has no standby"};
    if (Clock::now() > end)
      return Error{ETIMEDOUT, "it is saved, but the standby does not have it yet"};
  }
}

Status sync(const Arguments& arguments) {
  const auto patience = arguments.duration("--patience");
  AHEAD_TRY(patience);
  const auto mount = choose_mount(arguments);
  AHEAD_TRY(mount);
  const auto root = open_file(mount->point, O_RDONLY | O_DIRECTORY);
  AHEAD_TRY(root);
  if (::syncfs(root->get()) != 0) return system_error(mount->point);
  return arguments.has("--standby") ? await_standby(*mount, *patience) : Status();
}

}  // namespace

Result<ClientStatus> ask_status(const MountEntry& mount) {
  auto daemon = DaemonSocket::connect(mount.client_folder);
  AHEAD_TRY(daemon);
  AHEAD_TRY(daemon->send(AskStatus{}));
  return receive<ClientStatus>(*daemon);
}

std::vector<Command> client_commands() {
  const Parameter mount = {"[PATH]", "On the mount, if there are several"};
  return {
      {"status", "Show the client's link, cache and jobs, and who waits for what", {mount}, status},
      {"top",
       "Show the status, and keep it up to date",
       {mount, {"--every TIME", "How often", "1s"}},
       top},
      {"sync",
       "Wait until all that this client has written is saved",
       {mount,
        {"--standby", "And until the standby has it too"},
        {"--patience TIME", "How long to wait for the standby", "5m"}},
       sync},
      {"warm", "Fetch files into the cache", {{"PATH...", "A file or folder on the share"}}, warm},
  };
}

}  // namespace ahead::tools
