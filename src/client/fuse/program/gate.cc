#include "client/fuse/program/gate.h"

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
#include "client/fuse/caller/system_call.h"
#include "client/fuse/kernel/admission.h"
#include "wire/local/mount_table.h"

namespace ahead::client::mount {
namespace {

using namespace std::chrono_literals;

constexpr auto kBetweenLooks = 2ms, kBetweenIdleLooks = 1000ms;

struct stat status_of(fuse_ino_t node) {
  const mode_t mode = node <= Gate::kLinksNode ? S_IFDIR | 0555 : S_IFLNK | 0777;
  return {.st_ino = node, .st_nlink = 1, .st_mode = mode, .st_uid = ::geteuid()};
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

}  // namespace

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
  // While no daemon runs, every user must get as far as the link, and not be told "denied".
  if (is_shared && ::chmod(path.c_str(), 0755) < 0) return system_error(path);
  if (::symlink(kGateLinks, (path + "/" + kGateLinks).c_str()) < 0 && errno != EEXIST)
    return system_error(path);

  const fuse_lowlevel_ops operations = {
      .lookup = [](fuse_req_t request, fuse_ino_t folder,
                   const char* name) { of(request).look_up(request, folder, name); },
      .getattr =
          [](fuse_req_t request, fuse_ino_t node, fuse_file_info*) {
            const struct stat status = status_of(node);
            fuse_reply_attr(request, &status, 0);
          },
      .readlink = [](fuse_req_t request, fuse_ino_t node) { of(request).admit(request, node); },
      .readdir = [](fuse_req_t request, fuse_ino_t, size_t, off_t,
                    fuse_file_info*) { fuse_reply_buf(request, nullptr, 0); }};
  // fusermount3 removes the mount if we are killed, so that the client's folder can be.
  std::string options = "-oro,auto_unmount,subtype=ahead-gate,fsname=ahead-gate";
  if (may_allow_other()) options += ",allow_other";
  char program[] = "ahead-client";
  char* words[] = {program, options.data()};
  fuse_args arguments = FUSE_ARGS_INIT(2, words);
  std::unique_ptr<Gate> gate(new Gate(is_shared, std::move(find_client)));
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
  gate->thread_ = std::thread(&Gate::serve, gate.get());
  return gate;
}

Gate::~Gate() {
  ::eventfd_write(stopping_.get(), 1);
  if (thread_.joinable()) thread_.join();
  if (!session_) return;
  fuse_session_unmount(session_);
  fuse_session_destroy(session_);
}

bool Gate::await_events() const {
  std::vector<pollfd> sources{{stopping_.get(), POLLIN}, {fuse_session_fd(session_), POLLIN}};
  auto longest = parties_.empty() ? -1ms : kBetweenIdleLooks;
  for (const auto& [user, party] : parties_) {
    if (party.served) sources.push_back({party.runner.socket(), POLLIN});
    if (party.served || !party.waiting.empty()) longest = kBetweenLooks;
  }
  ::poll(sources.data(), sources.size(), static_cast<int>(longest.count()));
  return !sources[0].revents;
}

void Gate::serve() {
  pthread_setname_np(pthread_self(), "ahead-gate");
  fuse_buf buffer{};
  while (!fuse_session_exited(session_) && await_events()) {
    if (fuse_session_receive_buf(session_, &buffer) > 0)
      fuse_session_process_buf(session_, &buffer);
    for (auto at = parties_.begin(); at != parties_.end();) {
      Party& party = at->second;
      advance(party);
      const bool is_idle = !party.served && party.waiting.empty() &&
                           Clock::now() > party.last_served + ErrandRunner::kKeptFor;
      at = is_idle && party.runner.end() ? parties_.erase(at) : std::next(at);
    }
  }
  for (auto& [user, party] : parties_) {
    if (party.served) refuse(*party.served, ENOTCONN);
    for (Visitor& visitor : party.waiting) refuse(visitor, ENOTCONN);
  }
  std::free(buffer.mem);
}

void Gate::look_up(fuse_req_t request, fuse_ino_t folder, const char* name) {
  if (folder == FUSE_ROOT_ID) {
    const fuse_entry_param links{.ino = kLinksNode, .attr = status_of(kLinksNode)};
    return void(std::string_view(name) == kGateLinks ? fuse_reply_entry(request, &links)
                                                     : fuse_reply_err(request, ENOENT));
  }
  const std::optional<TempPlace> place = TempPlace::from_gate_name(name);
  if (!place) return void(fuse_reply_err(request, ENOENT));
  const auto [node, is_new] = nodes_.try_emplace(place->path, last_node_ + 1);
  if (is_new) {
    std::deque<fuse_ino_t>& own = nodes_of_user_[fuse_req_ctx(request)->uid];
    places_[own.emplace_back(++last_node_)] = *place;
    for (; own.size() > kMaxJobsOfUser; own.pop_front())
      nodes_.erase(places_.extract(own.front()).mapped().path);
  }
  const fuse_entry_param entry{.ino = node->second, .attr = status_of(node->second)};
  fuse_reply_entry(request, &entry);
}

void Gate::admit(fuse_req_t request, fuse_ino_t node) {
  const fuse_ctx& caller = *fuse_req_ctx(request);
  const auto place = places_.find(node);
  if (place == places_.end()) return void(fuse_reply_err(request, ESTALE));
  // With allow_other, the kernel lets everybody in.
  if (!is_shared_ && caller.uid != ::geteuid()) return void(fuse_reply_err(request, EACCES));
  parties_[caller.uid].waiting.push_back(
      {request, caller, place->second,
       is_shared_ ? LocalUser::of_thread(caller.uid, caller.gid, caller.pid)
                  : LocalUser{caller.uid}});
}

// Only for a user who has a client, or each of one user's subordinate uids would get a child.
Status Gate::begin(Party& party, const TempErrand& errand) {
  const Result<Client*> client = find_client_(errand.seen.user);
  AHEAD_TRY(client);
  return *client ? party.runner.begin(errand) : Error{EBUSY};
}

void Gate::advance(Party& party) {
  const auto take_next = [&] {
    Visitor next = std::move(party.waiting.front());
    party.waiting.pop_front();
    dismiss_if_killed(next);
    return next;
  };
  if (party.served) {
    dismiss_if_killed(*party.served);
    if (const auto sight = party.runner.advance({})) {
      go_on(*std::exchange(party.served, {}), *sight);
    } else if (!party.waiting.empty()) {
      if (Visitor next = take_next(); next.request) party.waiting.push_back(std::move(next));
    }
  }
  const Clock::time_point now = Clock::now();
  while (!party.served && !party.waiting.empty() && party.waiting.front().due <= now) {
    Visitor next = take_next();
    if (!next.request) return;
    party.last_served = now;
    const TempErrand errand{next.next_errand, SeenPlace::by(next.caller.pid, next.user, next.place),
                            device_};
    if (!is_shared_) {
      go_on(std::move(next), run_errand(errand, {}));
    } else if (const Status begun = begin(party, errand)) {
      party.served = std::move(next);
    } else {
      return go_on(std::move(next), begun.error());
    }
  }
}

void Gate::go_on(Visitor visitor, const Result<TempSight>& sight) {
  if (!visitor.request) return;
  visitor.due = Clock::now() + kBetweenLooks;
  const auto way = find_way(visitor, sight);
  if (!way) return refuse(visitor, way.error().code);
  if (*way) return void(fuse_reply_readlink(visitor.request, (*way)->c_str()));
  Party& party = parties_[visitor.user.uid];
  party.waiting.push_back(std::move(visitor));
}

Result<std::optional<std::string>> Gate::find_way(Visitor& visitor,
                                                  const Result<TempSight>& sight) {
  using Way = std::optional<std::string>;
  if (!sight && sight.error().code == EBUSY) return Way();
  AHEAD_TRY(sight);
  visitor.next_errand = TempErrand::Kind::look;
  if (sight->owner != visitor.user.uid) {
    if (!is_shared_ || visitor.user.uid != 0) return Error{EACCES};
    visitor.user = {sight->owner};
  } else if (!sight->is_guarded) {
    return Way(visitor.place.shown());
  } else if (sight->supervisor == 0) {
    AHEAD_TRY(recover(visitor));
  } else if (!std::exchange(visitor.has_knocked, true)) {
    if (is_of_job(visitor.caller.pid, sight->supervisor)) return Way(visitor.place.hidden());
    visitor.next_errand = TempErrand::Kind::knock;
    visitor.due = {};
  }
  return Way();
}

Status Gate::recover(Visitor& visitor) {
  if (visitor.recovery.valid()) {
    if (visitor.recovery.wait_for(0s) != std::future_status::ready) return {};
    const Status outcome = visitor.recovery.get();
    if (outcome || outcome.error().code == EBUSY) return {};
    log_warning("cannot yet open ", visitor.place.shown(), ": ", outcome.error().message);
    return Error{EIO};
  }
  const auto client = find_client_(visitor.user);
  AHEAD_TRY(client);
  if (!*client) return {};
  const auto outcome = std::make_shared<std::promise<Status>>();
  visitor.recovery = outcome->get_future();
  (*client)->recover_temp_folder(
      SeenPlace::by(visitor.caller.pid, visitor.user, visitor.place),
      [outcome](Status status) { outcome->set_value(std::move(status)); });
  return {};
}

void Gate::refuse(Visitor& visitor, int error) {
  if (visitor.request) fuse_reply_err(std::exchange(visitor.request, nullptr), error);
}

// As on a local disk, no signal but a fatal one ends the wait.
void Gate::dismiss_if_killed(Visitor& visitor) {
  if (visitor.request && fuse_req_interrupted(visitor.request) &&
      pending_signals(visitor.caller.pid) & 1 << (SIGKILL - 1))
    refuse(visitor, EINTR);
}

}  // namespace ahead::client::mount
