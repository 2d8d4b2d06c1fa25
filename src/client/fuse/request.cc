#include "client/fuse/request.h"

#include <signal.h>

#include "base/clock.h"
#include "client/fuse/shared_host.h"

namespace ahead::client::mount {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t bit(int signal) { return uint64_t{1} << (signal - 1); }

}  // namespace

Interrupts::Interrupts(const Client& client)
    : client_(client), watcher_([this](std::stop_token stop) { watch(stop); }) {}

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
  constexpr uint64_t kStopping = bit(SIGINT) | bit(SIGQUIT) | bit(SIGTERM) | bit(SIGHUP);
  std::unique_lock lock(mutex_);
  while (added_.wait(lock, stop, [this] { return !requests_.empty(); })) {
    added_.wait_for(lock, stop, 50ms, [] { return false; });
    const auto overdue = Clock::now() - 2s - 4 * std::chrono::nanoseconds(client_.round_trip());
    std::erase_if(requests_, [&](Request* request) {
      // The kernel turns a signal that will kill into SIGKILL.
      const uint64_t ending = bit(SIGKILL) | (request->started < overdue ? kStopping : 0);
      if (!(pending_signals(request->thread) & ending)) return false;
      request->abandon();
      return true;
    });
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

Request::Request(fuse_req_t request, MountState& user)
    : mount(user),
      thread(fuse_req_ctx(request)->pid),
      group(fuse_req_ctx(request)->gid),
      unanswered_(request) {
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

void Request::abandon() {
  const fuse_req_t request = unanswered_.exchange(nullptr);
  if (!request) return;
  fuse_req_interrupt_func(request, nullptr, nullptr);
  fuse_reply_err(request, EINTR);
}

}  // namespace ahead::client::mount
