#include "client/fuse/writeback/sync_barriers.h"

#include <linux/fuse.h>
#include <poll.h>
#include <spawn.h>
#include <sys/socket.h>
#include <sys/utsname.h>
#include <sys/wait.h>

#include <cstring>
#include <filesystem>
#include <random>

#include "base/log.h"
#include "client/fuse/kernel/nodes.h"
#include "client/fuse/kernel/raw_replies.h"

namespace ahead::client::mount {
namespace {

using namespace std::chrono_literals;

// syncfs waits for no barrier that is raised after it begins, so a busy writer cannot starve it.
constexpr auto kNewBarrierEvery = 100ms;
constexpr size_t kMostBarriers = 8;
constexpr uint64_t kForEver = INT32_MAX;  // in seconds

fuse_attr attributes_of(uint64_t node) {
  return {.ino = node, .size = kBarrierFileBytes, .mode = S_IFREG | 0600, .nlink = 1};
}

}  // namespace

// Without an answer it is taken to be no, which is safe on any kernel.
bool SyncBarriers::ask_helper(SyncTask question) {
  MutexLock lock(mutex_);
  const uint64_t node = ++last_node_;
  states_[node].error = question == SyncTask::reports_errors ? EIO : 0;
  lock.unlock();
  constexpr int kPatienceInMilliseconds = 10'000;
  const std::string packet = static_cast<char>(question) + path_of(node);
  pollfd helper{.fd = to_helper_.get(), .events = POLLIN};
  char answer[2] = {};
  bool is_heard = send(helper.fd, packet.data(), packet.size(), MSG_NOSIGNAL) > 0;
  while (is_heard && answer[0] != packet[0]) {
    is_heard = poll(&helper, 1, kPatienceInMilliseconds) > 0 &&
               recv(helper.fd, answer, sizeof answer, 0) == sizeof answer;
  }
  lower(node, 0);
  return is_heard && answer[1];
}

void SyncBarriers::probe() {
  awaits_pages_ = ask_helper(SyncTask::awaits_pages);
  // syncfs reports errors from Linux 5.8 on. That trial fails the next syncfs of whatever is open
  // already, so it is made only where it is needed.
  utsname kernel{};
  uname(&kernel);
  can_stand_ = awaits_pages_ ||
               (ask_helper(SyncTask::can_hold_page) &&
                (strverscmp(kernel.release, "5.8") >= 0 || ask_helper(SyncTask::reports_errors)));
  is_probed_ = true;
  is_probed_.notify_all();
  if (must_writes_wait()) {
    log_warning(
        "this kernel's `syncfs` cannot be held up, or reports no errors, so each write on the "
        "plain mount waits for the servers, unless `syncfs_may_miss_writes = true`");
  }
}

Status SyncBarriers::pass_marker(SelfAccess& self_access) {
  MutexLock lock(mutex_);
  const uint64_t node = ++last_node_;
  states_[node].is_marker = true;
  lock.unlock();
  const std::string path = path_of(node);
  const Status passed = self_access.visit([&] { return bool(Fd(open(path.c_str(), O_RDONLY))); });
  lock.lock();
  if (!passed) states_.erase(node);
  changed_.wait(lock, [&]() AHEAD_REQUIRES(mutex_) { return ended_ || !states_.contains(node); });
  return ended_ ? Error{EIO} : passed;
}

std::string SyncBarriers::path_of(uint64_t node) const { return concat(folder_, prefix_, node); }

void SyncBarriers::begin(int device, const std::string& mount_path, bool may_miss_writes) {
  may_miss_writes_ = may_miss_writes;
  std::random_device random;
  prefix_ = concat("sync-", random(), "-", random(), "-", random(), "-");
  folder_ = std::filesystem::absolute(mount_path) / private_folder() / "";
  device_ = device;
  const MutexLock lock(mutex_);
  start_helper();
}

void SyncBarriers::start_helper() {
  if (helper_ != 0) waitpid(std::exchange(helper_, 0), nullptr, WNOHANG);
  int ends[2];
  if (socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends) != 0) return;
  to_helper_ = Fd(ends[0]);
  const Fd its_end(ends[1]);
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  std::string name = kSyncHelperName;
  char* const words[] = {name.data(), nullptr};
  const int error =
      posix_spawn_file_actions_adddup2(&actions, its_end.get(), STDIN_FILENO)
          ?: posix_spawn(&helper_, "/proc/self/exe", &actions, nullptr, words, environ);
  posix_spawn_file_actions_destroy(&actions);
  if (error) log_warning("writes wait for the servers, for want of ", name, ": ", strerror(error));
}

void SyncBarriers::end() {
  const MutexLock lock(mutex_);
  for (const auto& [node, state] : std::exchange(states_, {})) {
    for (const uint64_t request : state.held_writes) reply_to_write(request, EIO);
  }
  to_helper_ = {};
  ended_ = true;
  changed_.notify_all();
}

std::shared_ptr<SyncBarrier> SyncBarriers::barrier_for_a_write() {
  await_probe();
  if (!can_stand_) return nullptr;
  std::shared_ptr<SyncBarrier> old;  // it must not be lowered under the lock
  const MutexLock lock(mutex_);
  old = newest_.lock();
  const bool is_recent = Clock::now() < newest_since_ + kNewBarrierEvery;
  if (old && (is_recent || states_.size() >= kMostBarriers)) return old;

  const std::shared_ptr<SyncBarrier> barrier(new SyncBarrier{++last_node_},
                                             [this](SyncBarrier* ended) {
                                               lower(ended->node, ended->error);
                                               delete ended;
                                             });
  newest_ = barrier;
  newest_since_ = Clock::now();
  if (ended_) return barrier;
  states_[barrier->node];
  const SyncTask task = awaits_pages_ ? SyncTask::hold_inode : SyncTask::hold_page;
  const std::string packet = static_cast<char>(task) + path_of(barrier->node);
  const auto tell_helper = [&] {
    return send(to_helper_.get(), packet.data(), packet.size(), MSG_NOSIGNAL | MSG_DONTWAIT) > 0;
  };
  if (!tell_helper() && errno != EAGAIN) {
    start_helper();
    tell_helper();
  }
  return barrier;
}

void SyncBarriers::lower(uint64_t node, int error) {
  const MutexLock lock(mutex_);
  const auto found = states_.find(node);
  if (found == states_.end()) return;
  State& state = found->second;
  for (const uint64_t request : state.held_writes) reply_to_write(request, error);
  if (error && state.held_writes.empty()) {
    state.error = error;
  } else {
    states_.erase(found);
  }
  changed_.notify_all();
}

bool SyncBarriers::await(uint64_t node) {
  MutexLock lock(mutex_);
  changed_.wait(lock, [&]() AHEAD_REQUIRES(mutex_) {
    const auto found = states_.find(node);
    if (found == states_.end()) return true;
    const State& state = found->second;
    return state.error || (state.is_raised && !state.held_writes.empty());
  });
  const auto has_no_untold_loss = [&]() AHEAD_REQUIRES(mutex_) {
    return !states_.contains(node) || !states_[node].error;
  };
  return changed_.wait_for(lock, 2s, has_no_untold_loss) && !ended_;
}

bool SyncBarriers::intercept(std::span<const char> request) {
  fuse_in_header header;
  if (request.size() < sizeof header) return false;
  std::memcpy(&header, request.data(), sizeof header);
  const char* const arguments = request.data() + sizeof header;
  const bool looks_one_up = header.opcode == FUSE_LOOKUP && header.nodeid == kByInodeNode &&
                            std::string_view(arguments).starts_with(prefix_);
  if (looks_one_up) header.nodeid = strtoull(arguments + prefix_.size(), nullptr, 10);
  if (!is_barrier(header.nodeid)) return false;
  answer(header, arguments);
  return true;
}

void SyncBarriers::answer(const fuse_in_header& header, const char* arguments) {
  const MutexLock lock(mutex_);
  const uint64_t request = header.unique, node = header.nodeid;
  const auto found = states_.find(node);
  State* const state = found == states_.end() ? nullptr : &found->second;
  const auto* const write = reinterpret_cast<const fuse_write_in*>(arguments);  // if it is one
  switch (header.opcode) {
    case FUSE_LOOKUP:
      if (!state) return reply(request, ENOENT);
      return reply(request, 0,
                   bytes_of(fuse_entry_out{
                       .nodeid = node, .attr_valid = kForEver, .attr = attributes_of(node)}));
    case FUSE_GETATTR:
      return reply(request, 0,
                   bytes_of(fuse_attr_out{.attr_valid = kForEver, .attr = attributes_of(node)}));
    case FUSE_OPEN:
      return reply(request, 0, bytes_of(fuse_open_out{.open_flags = FOPEN_KEEP_CACHE}));
    case FUSE_READ:
      return reply(request, 0,
                   std::string(reinterpret_cast<const fuse_read_in*>(arguments)->size, '\0'));
    case FUSE_IOCTL:  // the helper tries again, with the next two pages
      if (state) {
        state->held_offset += 2 * kPage;
        for (const uint64_t held : std::exchange(state->held_writes, {})) reply_to_write(held, 0);
      }
      return reply(request, ENOTTY);
    case FUSE_WRITE:
      // See try_to_hold_page() in sync_helper.cc.
      if (write->size == 1) return reply(request, EIO);
      if (state && !state->error && !awaits_pages_ && write->offset != state->held_offset)
        return reply_to_write(request, 0);
      if (state && !state->error) {
        state->held_writes.push_back(request);
      } else {
        reply_to_write(request, state ? state->error : 0);
        states_.erase(node);
      }
      return changed_.notify_all();
    case FUSE_STATFS:
      if (state) state->is_raised = true;
      changed_.notify_all();
      return reply(request, ENXIO);
    case FUSE_FORGET:
      return;
    case FUSE_RELEASE:
      if (state && state->is_marker) states_.erase(found);
      changed_.notify_all();
      return reply(request, 0);
    case FUSE_FLUSH:
      return reply(request, 0);
    default:  // after ENOSYS, the kernel would not ask that of any file again
      return reply(request, EOPNOTSUPP);
  }
}

void SyncBarriers::reply(uint64_t request, int error, std::string_view bytes) const {
  write_raw_reply(device_, request, error, bytes);
}

void SyncBarriers::reply_to_write(uint64_t request, int error) const {
  const fuse_write_out written{.size = kPage};
  reply(request, error, error ? "" : bytes_of(written));
}

}  // namespace ahead::client::mount
