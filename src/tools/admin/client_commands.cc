// `ahead status`, `top` and `warm`.
#include <sys/ioctl.h>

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

void draw(const std::vector<std::string>& lines) {
  winsize window{};
  if (ioctl(STDOUT_FILENO, TIOCGWINSZ, &window) < 0 || window.ws_col == 0) {
    for (const std::string& line : lines) std::cout << line << '\n';
    std::cout << std::endl;
    return;
  }
  std::cout << "\033[H";
  for (size_t row = 0; row < lines.size() && row + 1 < window.ws_row; row++) {
    std::cout << lines[row].substr(0, window.ws_col - 1) << "\033[K\n";
  }
  std::cout << "\033[J" << std::flush;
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
      {"warm", "Fetch files into the cache", {{"PATH...", "A file or folder on the share"}}, warm},
  };
}

}  // namespace ahead::tools
