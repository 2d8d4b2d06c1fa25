#include "client/fuse/program/exit_keeper.h"

#include <fuse_lowlevel.h>
#include <poll.h>
#include <spawn.h>
#include <sys/file.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/statfs.h>

#include <csignal>
#include <filesystem>
#include <list>
#include <map>

#include "base/durable.h"
#include "base/private_folder.h"
#include "base/program.h"
#include "client/daemon/exit_table.h"
#include "client/fuse/kernel/admission.h"
#include "client/fuse/kernel/self_access.h"
#include "client/fuse/program/process_exits.h"
#include "wire/local/exit_hold.h"
#include "wire/local/mount_table.h"

namespace ahead::client::mount {
namespace {

constexpr fuse_ino_t kFileNode = 2;
constexpr int kMillisecondsBetweenLooks = 2;
constexpr size_t kFewWaiters = 256;
constexpr double kForEver = INT32_MAX;  // in seconds

struct stat status_of(fuse_ino_t node) {
  const mode_t mode = node == kFileNode ? S_IFREG | 0444 : S_IFDIR | 0555;
  return {.st_ino = node, .st_nlink = 1, .st_mode = mode};
}

class Exits {
 public:
  static Exits& of(fuse_req_t request) { return *static_cast<Exits*>(fuse_req_userdata(request)); }

  void open(fuse_file_info& file) { file.fh = ++last_file_; }
  void release(const fuse_file_info& file) { request_files_.erase(file.fh); }

  // The kernel knows a process by its table of descriptors, which it calls the owner of locks.
  void read(fuse_req_t request, const fuse_file_info& file, off_t offset) {
    if (const auto known = request_files_.find(file.fh); known != request_files_.end())
      return processes_.ask(request, file.lock_owner, known->second, ExitRequest::at(offset));
    (offset & kForRequests ? request_files_[file.fh] : tickets_[file.lock_owner]) =
        offset & ~kForRequests;
    fuse_reply_buf(request, nullptr, 0);
  }

  void close(fuse_req_t request, const fuse_file_info& file) {
    if (request_files_.contains(file.fh)) return processes_.close(request, file.lock_owner);
    const auto held = tickets_.extract(file.lock_owner);
    const uint64_t ticket = held ? held.mapped() & ~kUnlessDetached : 0;
    ExitTable::Sender* const sender = table_.find(ticket);
    if (!sender || (held.mapped() != ticket && sender->is_detached && !sender->has_ended))
      return void(fuse_reply_err(request, 0));
    sender->has_ended = true;
    waiting_.push_back({request, ticket});
  }

  // Returns whether any may still wait. It looks at them all, so it keeps to a fifth of the time,
  // or one user's crowd would slow down every request.
  bool let_go() {
    const Clock::time_point began = Clock::now();
    if (began < rests_until_) return true;
    waiting_.remove_if([this](const Closing& closing) {
      return is_quiet(closing.ticket) && (fuse_reply_err(closing.request, 0), true);
    });
    const bool some_wait = processes_.advance() || !waiting_.empty();
    if (waiting_.size() + processes_.waiters() > kFewWaiters)
      rests_until_ = began + 5 * (Clock::now() - began);
    return some_wait;
  }

 private:
  struct Closing {
    fuse_req_t request;
    uint64_t ticket;
  };

  bool is_quiet(uint64_t ticket) {
    if (ticket == table_.daemons_ticket) return table_.all_quiet_at() <= Clock::now();
    const ExitTable::Sender* const sender = table_.find(ticket);
    return !sender || sender->quiet_at.load() <= Clock::now();
  }

  ExitTable& table_ = ExitTable::map(STDOUT_FILENO);
  std::map<uint64_t, uint64_t> tickets_;  // by owner
  std::list<Closing> waiting_;
  Clock::time_point rests_until_;
  ProcessExits processes_{table_};
  uint64_t last_file_ = 0;
  std::map<uint64_t, uint64_t> request_files_;  // their tickets: see kForRequests
};

fuse_lowlevel_ops exit_operations() {
  return {.lookup =
              [](fuse_req_t request, fuse_ino_t, const char*) {
                const fuse_entry_param entry{
                    .ino = kFileNode, .attr = status_of(kFileNode), .attr_timeout = kForEver};
                fuse_reply_entry(request, &entry);
              },
          .getattr =
              [](fuse_req_t request, fuse_ino_t node, fuse_file_info*) {
                const struct stat status = status_of(node);
                fuse_reply_attr(request, &status, kForEver);
              },
          .open =
              [](fuse_req_t request, fuse_ino_t, fuse_file_info* file) {
                file->direct_io = true;
                Exits::of(request).open(*file);
                fuse_reply_open(request, file);
              },
          .read = [](fuse_req_t request, fuse_ino_t, size_t, off_t offset,
                     fuse_file_info* file) { Exits::of(request).read(request, *file, offset); },
          .flush = [](fuse_req_t request, fuse_ino_t,
                      fuse_file_info* file) { Exits::of(request).close(request, *file); },
          .release =
              [](fuse_req_t request, fuse_ino_t, fuse_file_info* file) {
                Exits::of(request).release(*file);
                fuse_reply_err(request, 0);
              }};
}

Status spawn_keeper(const Fd& socket, const std::string& mount_point) {
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  std::vector<std::string> words = {kExitKeeperName, mount_point};
  pid_t keeper = 0;
  const int error =
      posix_spawn_file_actions_adddup2(&actions, socket.get(), STDIN_FILENO)
          ?: posix_spawn_file_actions_adddup2(&actions, ExitTable::memory_of_daemon(), STDOUT_FILENO)
          ?: posix_spawn(&keeper, "/proc/self/exe", &actions, nullptr, pointers_to(words).data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  if (error) return system_error(kExitKeeperName, std::error_code(error, std::generic_category()));
  return {};
}

}  // namespace

Result<ExitKeeper> ExitKeeper::start(const std::string& clients_folder) {
  AHEAD_TRY(open_private_folder(clients_folder));
  const std::string above = std::filesystem::absolute(clients_folder) / "exits";
  const std::string point = above + "/mount";
  AHEAD_TRY(make_folder(above));
  // Two daemons that start at once must not take each other's mounts.
  const Result<Fd> turn = open_file(above, O_RDONLY | O_DIRECTORY);
  AHEAD_TRY(turn);
  if (::flock(turn->get(), LOCK_EX) < 0) return system_error(above);
  for (struct statfs dead; ::statfs(point.c_str(), &dead) < 0 && errno == ENOTCONN;)
    AHEAD_TRY(detach_mount(point));
  AHEAD_TRY(make_folder(point));

  int ends[2];
  if (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends) < 0)
    return system_error("socketpair");
  ExitKeeper keeper;
  keeper.socket_ = Fd(ends[0]);
  AHEAD_TRY(spawn_keeper(Fd(ends[1]), point));
  if (char mounted; !read_exactly(ends[0], {&mounted, 1}))
    return Error{EIO, "cannot mount on " + point + ": is fuse3 installed, and /dev/fuse writable?"};
  const Status opened = assign(ExitTable::exit_file(), open_file(point + "/ahead-exit", O_PATH));
  AHEAD_TRY(detach_mount(point));
  AHEAD_TRY(opened);
  if (::fcntl(ends[0], F_SETOWN, ::getpid()) < 0 || ::fcntl(ends[0], F_SETSIG, SIGTERM) < 0 ||
      ::fcntl(ends[0], F_SETFL, O_ASYNC) < 0)
    return system_error(kExitKeeperName);

  static const auto everybody = ExitTable::add_sender();
  ExitTable::of_daemon().daemons_ticket = everybody->ticket.load();
  AHEAD_TRY(assign(keeper.hold_, hold_exit(ExitTable::exit_file(), everybody->ticket)));
  return keeper;
}

bool ExitKeeper::has_died() const {
  pollfd hang_up{.fd = socket_.get()};
  return ::poll(&hang_up, 1, 0) > 0;
}

void run_exit_keeper(const char* mount_point) {
  // What stops or kills the daemon's process group must not reach us. A service manager sends its
  // SIGTERM to us too.
  ::setsid();
  for (const int signal : {SIGTERM, SIGINT, SIGHUP}) ::signal(signal, SIG_IGN);
  close_other_descriptors();
  ::prctl(PR_SET_NAME, kExitKeeperName);

  Exits exits;
  std::vector<std::string> words = {kExitKeeperName, "-oro,subtype=ahead-exits,fsname=ahead-exits"};
  if (may_allow_other()) words.back() += ",allow_other";
  std::vector<char*> pointers = pointers_to(words);
  fuse_args arguments = FUSE_ARGS_INIT(2, pointers.data());
  const fuse_lowlevel_ops operations = exit_operations();
  fuse_session* const session =
      fuse_session_new(&arguments, &operations, sizeof operations, &exits);
  if (!session || fuse_session_mount(session, mount_point) != 0) ::_exit(1);
  // A request that poll() has seen is withdrawn if its caller is killed.
  AHEAD_CHECK(::fcntl(fuse_session_fd(session), F_SETFL, O_NONBLOCK) == 0);
  if (::send(STDIN_FILENO, "", 1, MSG_NOSIGNAL) < 0) fuse_session_unmount(session);

  for (fuse_buf buffer{}; !fuse_session_exited(session);) {
    pollfd sources[] = {{fuse_session_fd(session), POLLIN}, {STDIN_FILENO, POLLIN}};
    ::poll(sources, std::size(sources), exits.let_go() ? kMillisecondsBetweenLooks : -1);
    if (sources[1].revents) break;
    if (sources[0].revents && fuse_session_receive_buf(session, &buffer) > 0)
      fuse_session_process_buf(session, &buffer);
  }
  ::_exit(0);
}

}  // namespace ahead::client::mount
