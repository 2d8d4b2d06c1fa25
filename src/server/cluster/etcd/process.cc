#include "server/cluster/etcd/process.h"

#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstring>
#include <ranges>
#include <thread>
#include <vector>

#include "base/clock.h"
#include "base/durable.h"
#include "base/fd.h"
#include "base/limits.h"
#include "base/log.h"
#include "base/program.h"
#include "base/threads.h"
#include "wire/trust/credentials.h"

namespace ahead::server::etcd {
namespace {

using namespace std::chrono_literals;

// Whenever a Go program wakes, its monitor thread naps for 20 us at a time, which was two fifths of
// all etcd's wake-ups. Nothing that a commit waits for is timed.
constexpr unsigned long kTimerSlackNanoseconds = 1'000'000;

constexpr char kReleaseEnding[] = "-release";  // of a file beside the member's folder

Result<std::string> find_program(const std::string& name) {
  const char* path = name.find('/') == name.npos ? ::getenv("PATH") : nullptr;
  for (const auto folder : std::views::split(std::string_view(path ?: ""), ':')) {
    const std::string file = std::string(folder.begin(), folder.end()) + "/" + name;
    if (::access(file.c_str(), X_OK) == 0) return file;
  }
  if (!path && ::access(name.c_str(), X_OK) == 0) return name;
  return Error{ENOENT,
               "cannot find '" + name + "': install etcd-server, or set cluster.etcd_program"};
}

// An older release could fill the file, and it takes room to choose a sequencer and trim the log.
uint64_t quota_for(const std::string& folder) {
  struct stat file {};
  ::stat((folder + "/member/snap/db").c_str(), &file);
  return std::max<uint64_t>(kEtcdQuotaBytes, file.st_size + kEtcdQuotaBytes / 8);
}

std::vector<std::string> arguments_for(const Process::Options& o) {
  std::vector<std::string> words{
      o.program,
      "--name=" + o.name,
      "--data-dir=" + o.folder,
      "--initial-advertise-peer-urls=" + o.peer_url,
      "--listen-peer-urls=" + o.peer_listen_url,
      "--advertise-client-urls=" + o.client_url,
      "--listen-client-urls=" + o.client_listen_url,
      "--initial-cluster=" + o.initial_members,
      concat("--initial-cluster-state=", o.founding ? "new" : "existing"),
      concat("--election-timeout=", o.election_timeout.count()),
      // etcd waits between one and two timeouts, in whole ticks; many ticks make ties rare.
      concat("--heartbeat-interval=", o.election_timeout.count() / 10),
      "--pre-vote",
      "--snapshot-count=1000",
      "--max-snapshots=2",
      "--max-wals=2",
      concat("--quota-backend-bytes=", quota_for(o.folder)),
      // It would refuse a change for 5 s after any start. We count the voters ourselves.
      "--strict-reconfig-check=false",
      // The authority's signature is what admits a peer, whichever address it calls from.
      concat(o.release < Release{3, 6} ? "--experimental-" : "--",
             "peer-skip-client-san-verification"),
      "--client-crl-file=" + o.revoked,
      "--peer-crl-file=" + o.revoked,
      "--enable-grpc-gateway=false",
      "--logger=zap",
      "--log-level=error",
      "--log-outputs=stderr",
  };
  for (const std::string side : {"--", "--peer-"}) {
    words.push_back(side + "client-cert-auth");
    words.push_back(concat(side, "cert-file=", o.credentials, "/", Credentials::kCertificateFile));
    words.push_back(concat(side, "key-file=", o.credentials, "/", Credentials::kKeyFile));
    words.push_back(
        concat(side, "trusted-ca-file=", o.credentials, "/", Credentials::kServersAuthorityFile));
  }
  return words;
}

// Ours is not passed on, since etcd takes settings and proxies from it. With one transaction in
// flight it has little use for more processors, and Go wakes all that it has.
std::vector<std::string> environment() {
  std::vector<std::string> settings{"GOMAXPROCS=2"};
  if (const char* libraries = ::getenv("LD_LIBRARY_PATH")) {
    settings.push_back(concat("LD_LIBRARY_PATH=", libraries));
  }
  return settings;
}

bool has_file(const std::string& folder, std::string_view ending) {
  const auto names = list_folder(folder);
  return names && std::ranges::any_of(*names, [&](auto& name) { return name.ends_with(ending); });
}

}  // namespace

// Those after 3.6 may keep their files otherwise, and we read those.
Result<Release> Process::check_release(const std::string& program, const std::stop_token& stop) {
  const Error silent{EAGAIN, "`" + program + " --version` names no version of etcd"};
  const Fd output(::memfd_create("etcd-version", MFD_CLOEXEC));
  if (!output) return silent;
  const auto process = spawn({program, "--version"}, output.get());
  AHEAD_TRY(process);
  for (const auto end = Clock::now() + 30s; !(*process)->ending();
       std::this_thread::sleep_for(2ms)) {
    if (stop.stop_requested() || Clock::now() > end) return silent;
  }
  char text[4 * kKiB] = {};
  std::ignore = ::pread(output.get(), text, sizeof text - 1, 0);
  constexpr std::string_view kLabel = "etcd Version: ";
  const size_t label = std::string_view(text).find(kLabel);
  const auto release = Release::parse(label == kLabel.npos ? "" : text + label + kLabel.size());
  if (!release) return silent;
  if (release->is_too_old() || *release >= Release{3, 7}) {
    return Error{EINVAL, concat("'", program, "' is etcd ", release->text(), ": install ",
                                Release::kAccepted, ", or set cluster.etcd_program")};
  }
  return *release;
}

// Earlier ones may leave a promoted learner, or a removed member, in the list that 3.6 goes by.
Status Process::check_upgrade(const std::string& folder, const Release& release) {
  if (release < Release{3, 6} || !has_state(folder)) return {};
  const auto text = read_file(folder + kReleaseEnding);
  if (!text) return text.error().code == ENOENT ? Status{} : text.error();
  if (Release::parse(*text) >= Release{3, 5, 26}) return {};
  return Error{EINVAL, concat("its member last ran etcd ", *text,
                              ": run every server with 3.5.26 or a later 3.5 before 3.6")};
}

Status Process::note_release(const std::string& folder, const Release& release) {
  const std::string text = release.text();
  const auto noted = read_file(folder + kReleaseEnding);
  return noted && *noted == text ? Status{} : replace_file(folder + kReleaseEnding, text);
}

Result<std::unique_ptr<Process>> Process::start(const Options& options) {
  return spawn(arguments_for(options), STDOUT_FILENO);
}

Result<std::unique_ptr<Process>> Process::spawn(std::vector<std::string> words, int output,
                                                int errors) {
  const auto program = find_program(words.front());
  AHEAD_TRY(program);
  std::vector<std::string> settings = environment();
  const std::vector<char*> argv = pointers_to(words), envp = pointers_to(settings);
  sigset_t none;
  sigemptyset(&none);
  const pid_t parent = ::getpid();
  pid_t pid = 0;
  do {
    pid = ::_Fork();  // without gRPC's handlers, which the child has no use for
  } while (pid < 0 && has_waited_for_thread(errno));
  if (pid < 0) return system_error("starting " + words.front());
  if (pid == 0) {
    ::prctl(PR_SET_PDEATHSIG, SIGKILL);
    ::prctl(PR_SET_TIMERSLACK, kTimerSlackNanoseconds);
    ::sigprocmask(SIG_SETMASK, &none, nullptr);
    ::dup2(output, STDOUT_FILENO);
    ::dup2(errors, STDERR_FILENO);
    ::close_range(3, ~0u, 0);
    if (::getppid() == parent) ::execve(program->c_str(), argv.data(), envp.data());
    ::_exit(127);
  }
  return std::unique_ptr<Process>(new Process(pid));
}

Process::~Process() {
  if (ending()) return;
  ::kill(pid_, SIGTERM);
  for (int turn = 0; turn < 50; turn++) {
    std::this_thread::sleep_for(10ms);
    if (ending()) return;
  }
  ::kill(pid_, SIGKILL);
  ::waitpid(pid_, nullptr, 0);
}

std::optional<std::string> Process::ending() {
  int status = 0;
  if (!ending_ && ::waitpid(pid_, &status, WNOHANG) == pid_) {
    ending_ = WIFEXITED(status) ? concat("exited with status ", WEXITSTATUS(status))
                                : concat("was ended by SIG", ::sigabbrev_np(WTERMSIG(status)));
  }
  return ending_;
}

// Each of the log's earlier files was synced before the next was begun. The database's pages count
// only once one of its first two names them, and that is written after they have been synced.
Status Process::make_durable(const std::string& folder) {
  if (!has_state(folder)) return {};
  auto names = list_folder(folder + "/member/wal");
  AHEAD_TRY(names);
  std::erase_if(*names, [](const std::string& name) { return !name.ends_with(".wal"); });
  if (!names->empty()) AHEAD_TRY(write_again(folder + "/member/wal/" + std::ranges::max(*names)));
  const Status written = write_again(folder + "/member/snap/db", 2 * uint64_t(::getpagesize()));
  return written || written.error().code == ENOENT ? Status{} : written;
}

bool Process::has_state(const std::string& folder) {
  return has_file(folder + "/member/wal", ".wal");
}

// The database arrives first, and is renamed last.
bool Process::has_snapshot(const std::string& folder) {
  return has_file(folder + "/member/snap", ".snap") &&
         !has_file(folder + "/member/snap", ".snap.db");
}

}  // namespace ahead::server::etcd
