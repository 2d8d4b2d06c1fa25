#include "client/fuse/gate.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/statfs.h>
#include <sys/sysmacros.h>

#include <csignal>
#include <filesystem>

#include "base/durable.h"
#include "base/limits.h"
#include "base/log.h"
#include "client/daemon/job_server.h"
#include "client/daemon/temp_recovery.h"
#include "client/fuse/system_call.h"
#include "wire/local/mount_table.h"

namespace ahead::client::mount {
namespace {

using namespace std::chrono_literals;

constexpr int kMillisecondsBetweenLooks = 2;

struct stat status_of(fuse_ino_t node, uid_t owner) {
  const mode_t mode = node <= Gate::kLinksNode ? S_IFDIR | 0555 : S_IFLNK | 0777;
  return {.st_ino = node, .st_nlink = 1, .st_mode = mode, .st_uid = owner};
}

Result<uid_t> find_owner(const TempPlace& place, dev_t gate, const fuse_ctx& caller) {
  const SeenPlace seen(place, caller.pid);
  const FileRightsOf rights(caller.uid);
  const auto reached = seen.reach(gate);
  AHEAD_TRY(reached);
  if (caller.uid != 0 && caller.uid != reached->owner) return Error{EACCES};
  return reached->owner;
}

// The supervisor is the real parent of all of them, but also of plain programs such as gdb.
bool is_of_job(pid_t thread, pid_t supervisor) {
  const std::vector<Ancestor> lineage = lineage_of(thread);
  if (!lineage.empty() && lineage[0].pid == supervisor) return true;
  std::error_code error;
  return lineage.size() > 1 && lineage[1].pid == supervisor &&
         std::filesystem::read_symlink(concat("/proc/", thread, "/fd/", kJobMemoryFd), error) ==
             concat("/memfd:", kJobMemoryName, " (deleted)");
}

Status knock(const TempPlace& place) {
  // With a reader of our own, the supervisor's death raises no SIGPIPE. A full FIFO will do as
  // well.
  const auto door = open_file(place.door(), O_RDWR | O_NONBLOCK | O_NOFOLLOW);
  AHEAD_TRY(door);
  return ::write(door->get(), "", 1) < 0 && errno != EAGAIN ? system_error(place.door()) : Status();
}

}  // namespace

thread_local std::list<Gate::Visitor> Gate::visitors_;

Result<std::unique_ptr<Gate>> Gate::start(const std::string& folder, bool is_shared,
                                          FindClient find_client) {
  std::error_code error;
  const std::string path = std::filesystem::canonical(folder, error) / kGateName;
  if (error) return system_error(folder, error);
  for (struct statfs dead; ::statfs(path.c_str(), &dead) < 0 && errno == ENOTCONN;) {
    // The dead daemon's fusermount3 may be doing the same.
    if (!detach_mount(path)) break;
  }
  AHEAD_TRY(make_folder(path));
  if (::symlink(kGateLinks, (path + "/" + kGateLinks).c_str()) < 0 && errno != EEXIST)
    return system_error(path);

  const fuse_lowlevel_ops operations = {
      .lookup = [](fuse_req_t request, fuse_ino_t folder,
                   const char* name) { of(request).look_up(request, folder, name); },
      .forget =
          [](fuse_req_t request, fuse_ino_t node, uint64_t lookups) {
            of(request).forget(node, lookups);
            fuse_reply_none(request);
          },
      .getattr =
          [](fuse_req_t request, fuse_ino_t node, fuse_file_info*) {
            const struct stat status =
                status_of(node, node <= kLinksNode ? ::geteuid() : of(request).link_of(node).owner);
            fuse_reply_attr(request, &status, 0);
          },
      .readlink =
          [](fuse_req_t request, fuse_ino_t node) {
            visitors_.push_back({request, of(request).link_of(node)});
          },
      .readdir = [](fuse_req_t request, fuse_ino_t, size_t, off_t,
                    fuse_file_info*) { fuse_reply_buf(request, nullptr, 0); }};
  // fusermount3 removes the mount if we are killed, so that the client's folder can be.
  std::string options = "-oro,auto_unmount,subtype=ahead-gate,fsname=ahead-gate";
  if (is_shared || ::geteuid() == 0) options += ",allow_other";
  char program[] = "ahead-client";
  char* words[] = {program, options.data()};
  fuse_args arguments = FUSE_ARGS_INIT(2, words);
  std::unique_ptr<Gate> gate(new Gate(std::move(find_client)));
  gate->session_ = fuse_session_new(&arguments, &operations, sizeof operations, gate.get());
  fuse_opt_free_args(&arguments);
  if (!gate->session_ || fuse_session_mount(gate->session_, path.c_str()) != 0)
    return Error{EIO, "cannot mount on " + path};
  struct statx top;
  if (::statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, 0, &top) < 0) return system_error(path);
  gate->device_ = makedev(top.stx_dev_major, top.stx_dev_minor);
  gate->stopping_ = Fd(::eventfd(0, EFD_CLOEXEC));
  if (!gate->stopping_ || ::fcntl(fuse_session_fd(gate->session_), F_SETFL, O_NONBLOCK) < 0)
    return system_error(path);
  for (size_t i = 0; i < (is_shared ? kSharedGateThreads : 1); i++)
    gate->threads_.emplace_back(&Gate::serve, gate.get());
  return gate;
}

Gate::~Gate() {
  ::eventfd_write(stopping_.get(), 1);
  for (std::thread& thread : threads_) thread.join();
  if (!session_) return;
  fuse_session_unmount(session_);
  fuse_session_destroy(session_);
}

void Gate::serve() {
  pthread_setname_np(pthread_self(), "ahead-gate");
  fuse_buf buffer{};
  while (!fuse_session_exited(session_)) {
    pollfd sources[] = {{fuse_session_fd(session_), POLLIN}, {stopping_.get(), POLLIN}};
    ::poll(sources, std::size(sources), visitors_.empty() ? -1 : kMillisecondsBetweenLooks);
    if (sources[1].revents) break;
    if (sources[0].revents && fuse_session_receive_buf(session_, &buffer) > 0)
      fuse_session_process_buf(session_, &buffer);
    visitors_.remove_if([this](Visitor& visitor) { return try_to_answer(visitor); });
  }
  for (const Visitor& visitor : std::exchange(visitors_, {}))
    fuse_reply_err(visitor.request, ENOTCONN);
  std::free(buffer.mem);
}

void Gate::look_up(fuse_req_t request, fuse_ino_t folder, const char* name) {
  if (folder == FUSE_ROOT_ID) {
    const fuse_entry_param links{.ino = kLinksNode, .attr = status_of(kLinksNode, ::geteuid())};
    return void(std::string_view(name) == kGateLinks ? fuse_reply_entry(request, &links)
                                                     : fuse_reply_err(request, ENOENT));
  }
  const std::optional<TempPlace> place = TempPlace::from_gate_name(name);
  const Result<uid_t> owner =
      place ? find_owner(*place, device_, *fuse_req_ctx(request)) : Error{ENOENT};
  if (!owner) return void(fuse_reply_err(request, owner.error().code));
  fuse_entry_param entry{};
  {
    const std::lock_guard lock(mutex_);
    entry.ino = nodes_.try_emplace({place->path, *owner}, ++last_node_).first->second;
    links_.try_emplace(entry.ino, Link{*place, *owner}).first->second.lookups++;
  }
  entry.attr = status_of(entry.ino, *owner);
  if (fuse_reply_entry(request, &entry) != 0) forget(entry.ino, 1);
}

void Gate::forget(fuse_ino_t node, uint64_t lookups) {
  const std::lock_guard lock(mutex_);
  const auto link = links_.find(node);
  if (link == links_.end() || (link->second.lookups -= lookups) > 0) return;
  nodes_.erase({link->second.place.path, link->second.owner});
  links_.erase(link);
}

Gate::Link Gate::link_of(fuse_ino_t node) {
  const std::lock_guard lock(mutex_);
  return links_.at(node);
}

Result<std::optional<std::string>> Gate::find_way(Visitor& visitor) {
  using Way = std::optional<std::string>;
  const fuse_ctx& caller = *fuse_req_ctx(visitor.request);
  if (caller.uid != 0 && caller.uid != visitor.link.owner) return Error{EACCES};
  const TempPlace& named = visitor.link.place;
  if (!visitor.seen) visitor.seen.emplace(named, caller.pid);
  {
    const FileRightsOf rights(visitor.link.owner);
    const auto reached = visitor.seen->reach(device_);
    AHEAD_TRY(reached);
    const TempPlace& place = reached->place;
    const Result<pid_t> supervisor = RedoLog::find_supervisor(place);
    Status knocked;
    if (supervisor && *supervisor != 0 && !std::exchange(visitor.has_knocked, true)) {
      if (is_of_job(caller.pid, *supervisor) && place.is_guarded()) return Way(named.hidden());
      knocked = knock(place);
    }
    // Last, since opening the folder removes what those two look for.
    if (!place.is_guarded()) return Way(named.shown());
    AHEAD_TRY(supervisor);
    AHEAD_TRY(knocked);
    if (*supervisor != 0) return Way();
  }
  AHEAD_TRY(recover(visitor));
  return Way();
}

Status Gate::recover(Visitor& visitor) {
  if (visitor.recovery.valid()) {
    if (visitor.recovery.wait_for(0s) != std::future_status::ready) return {};
    const Status outcome = visitor.recovery.get();
    return outcome || outcome.error().code == EBUSY ? Status() : Error{EIO};
  }
  const auto client = find_client_(visitor.link.owner, fuse_req_ctx(visitor.request)->pid);
  AHEAD_TRY(client);
  const auto outcome = std::make_shared<std::promise<Status>>();
  visitor.recovery = outcome->get_future();
  (*client)->recover_temp_folder(
      *visitor.seen, [outcome](Status status) { outcome->set_value(std::move(status)); });
  return {};
}

// As on a local disk, no signal but a fatal one ends the wait.
bool Gate::try_to_answer(Visitor& visitor) {
  const auto way = find_way(visitor);
  if (way && *way) return fuse_reply_readlink(visitor.request, (*way)->c_str()), true;
  const bool is_killed = way && fuse_req_interrupted(visitor.request) &&
                         pending_signals(fuse_req_ctx(visitor.request)->pid) & 1 << (SIGKILL - 1);
  if (way && !is_killed) return false;
  return fuse_reply_err(visitor.request, way ? EINTR : way.error().code), true;
}

}  // namespace ahead::client::mount
