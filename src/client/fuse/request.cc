#include "client/fuse/request.h"

#include <signal.h>

#include "base/clock.h"
#include "client/fuse/shared_host.h"

namespace ahead::client::mount {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t bit(int signal) { return uint64_t{1} << (signal - 1); }

}  // namespace

Interrupts::Interrupts() : watcher_([this](std::stop_token stop) { watch(stop); }) {}

void Interrupts::add(Request& request) {
  const std::lock_guard lock(mutex_);
  requests_.insert(&request);
  added_.notify_one();
}

void Interrupts::remove(Request& request) {
  const std::lock_guard lock(mutex_);
  requests_.erase(&request);
}

void Interrupts::watch(std::stop_token stop) {
  std::unique_lock lock(mutex_);
  while (added_.wait(lock, stop, [this] { return !requests_.empty(); })) {
    added_.wait_for(lock, stop, 50ms, [] { return false; });
    std::erase_if(requests_, [](Request* request) { return request->try_to_abandon(); });
    if (stop.stop_requested()) return;
  }
}

std::vector<MountState*> MountState::all_users() {
  return host ? host->users() : std::vector{this};
}

Result<MountState*> user_of(fuse_req_t request, uint64_t handle) {
  auto* const own = static_cast<MountState*>(fuse_req_userdata(request));
  return own->host ? own->host->find(*fuse_req_ctx(request), handle) : own;
}

Request::Request(fuse_req_t request, MountState& user, Interruptible interruptible)
    : mount(user),
      thread(fuse_req_ctx(request)->pid),
      group(fuse_req_ctx(request)->gid),
      unanswered_(request),
      interruptible_(interruptible) {
  const auto on_interrupt = [](fuse_req_t, void* data) {
    Request& self = *static_cast<Request*>(data);
    if (!self.interrupted_.exchange(true)) self.mount.interrupts.add(self);
  };
  fuse_req_interrupt_func(request, on_interrupt, this);
}

Request::~Request() {
  if (interrupted_) mount.interrupts.remove(*this);
}

Walk& Request::walk() {
  if (!walk_) {
    walk_ = mount.walks.take(thread);
    walk_->resume();
  }
  return *walk_;
}

Status Request::set_interruptible(Interruptible interruptible) {
  for (Interruptible was = interruptible_; was != Interruptible::too_late;) {
    if (interruptible_.compare_exchange_weak(was, interruptible)) return {};
  }
  return Error{EINTR};
}

Status Request::begin_change(Ino ino) {
  // In an outage that is known, the caller waits here, where it can still be interrupted.
  if (mount.share.client().is_cut_off()) {
    const Result<Inode> answer = mount.share.inode(ino, true);
    if (!answer && answer.error().code == EIO) return answer.error();
  }
  return set_interruptible(Interruptible::no);
}

Status Request::change(std::vector<Mutation> mutations) {
  const Mutation& first = mutations.front();
  AHEAD_TRY(begin_change(first.folder == Ino::none ? first.ino : first.folder));
  return walk().change(std::move(mutations));
}

bool Request::try_to_abandon() {
  constexpr uint64_t kStopping = bit(SIGINT) | bit(SIGQUIT) | bit(SIGTERM) | bit(SIGHUP);
  const Client& client = mount.share.client();
  Interruptible now = interruptible_;
  if (now == Interruptible::no || (now == Interruptible::when_cut_off && !client.is_cut_off()))
    return false;
  const bool may_stop =
      now != Interruptible::if_killed &&
      Clock::now() - started > 2s + 4 * std::chrono::nanoseconds(client.round_trip());
  // The kernel turns a signal that will kill into SIGKILL.
  if (!(pending_signals(thread) & (bit(SIGKILL) | (may_stop ? kStopping : 0))) ||
      !interruptible_.compare_exchange_strong(now, Interruptible::too_late))
    return false;
  if (const fuse_req_t request = unanswered_.exchange(nullptr)) {
    fuse_req_interrupt_func(request, nullptr, nullptr);
    // Programs take EINTR from close for success.
    fuse_reply_err(request, now == Interruptible::when_cut_off ? EIO : EINTR);
  }
  return true;
}

}  // namespace ahead::client::mount
