#include "client/fuse/state/request.h"

#include "base/check.h"
#include "base/clock.h"
#include "client/fuse/caller/nfs_server.h"
#include "client/fuse/kernel/nodes.h"
#include "client/fuse/state/shared_host.h"
#include "client/fuse/threads/workers.h"
#include "fs/snapshot.h"

namespace ahead::client::mount {

using namespace std::chrono_literals;

namespace {

// A folder to which the thread's rename has walked. Ino::none if that is on another file system.
Ino place_of_rename(MountState& mount, pid_t thread) {
  const std::optional<SystemCall> call = Caller(thread).system_call();
  for (MountState* const user : mount.all_users()) {
    if (const Ino reached = user->walks.reached_by(thread, call); reached != Ino::none)
      return reached;
  }
  // It has looked up no name here.
  if (call && (call->paths.empty() || call->paths[0].text.starts_with('/'))) return Ino::none;
  const auto start = kernel_inode(link_to_start(thread, call ? call->paths[0].start : AT_FDCWD));
  return start && start->device == mount.self_access.device() ? start->ino : Ino::none;
}

}  // namespace

Interrupts::Interrupts() : watcher_([this](std::stop_token stop) { watch(stop); }) {}

void Interrupts::add(Request& request) {
  const MutexLock lock(mutex_);
  requests_.insert(&request);
  added_.notify_one();
}

void Interrupts::remove(Request& request) {
  const std::lock_guard looking(looking_);
  const MutexLock lock(mutex_);
  requests_.erase(&request);
}

void Interrupts::watch(std::stop_token stop) {
  MutexLock lock(mutex_);
  while (added_.wait(lock, stop, [this]() AHEAD_REQUIRES(mutex_) { return !requests_.empty(); })) {
    added_.wait_for(lock, stop, 50ms, [] { return false; });
    lock.unlock();
    const std::lock_guard looking(looking_);
    lock.lock();
    for (Request* const request : std::set(requests_)) {
      lock.unlock();
      const bool is_answered = request->try_to_abandon();
      lock.lock();
      if (is_answered) requests_.erase(request);
    }
    if (stop.stop_requested()) return;
  }
}

std::vector<MountState*> MountState::all_users() {
  return host ? host->users() : std::vector{this};
}

Result<MountState*> user_of(fuse_req_t request, uint64_t handle) {
  auto* const own = static_cast<MountState*>(fuse_req_userdata(request));
  // A descriptor may be handed to anybody.
  if (own->only_user && handle == 0 && fuse_req_ctx(request)->uid != own->only_user)
    return Error{EACCES};
  return own->host ? own->host->find(*fuse_req_ctx(request), handle) : own;
}

Request::Request(fuse_req_t request, MountState& served, Interruptible interruptible)
    : mount(served),
      thread(fuse_req_ctx(request)->pid),
      user(fuse_req_ctx(request)->uid),
      group(fuse_req_ctx(request)->gid),
      umask(fuse_req_ctx(request)->umask),
      unanswered_(request),
      interruptible_(interruptible) {
  const auto on_interrupt = [](fuse_req_t, void* data) {
    Request& self = *static_cast<Request*>(data);
    if (!self.interrupted_.exchange(true)) self.mount.interrupts.add(self);
  };
  fuse_req_interrupt_func(request, on_interrupt, this);
}

Request::~Request() {
  if (interrupted_ || is_repeatable_ || moves_in_ != Ino::none || holds_file_lock_)
    mount.interrupts.remove(*this);
}

Walk& Request::walk(const Place& looked_up) {
  if (!walk_) {
    // An NFS server's thread makes no system call, and its requests are unrelated.
    walk_ = mount.walks.take(MountTraits::is_exported ? 0 : thread);
    walk_->resume(looked_up);
  }
  return *walk_;
}

Status Request::set_interruptible(Interruptible interruptible) {
  const MutexLock lock(mutex_);
  if (interruptible_ == Interruptible::too_late) return Error{EINTR};
  interruptible_ = interruptible;
  return {};
}

void Request::note_move_lock(Ino folder) {
  moves_in_ = folder;
  mount.interrupts.add(*this);
}

void Request::note_file_lock() {
  holds_file_lock_ = true;
  mount.interrupts.add(*this);
}

bool Request::holds_up_killed_writer() {
  if (!holds_file_lock_ || Clock::now() < next_look_for_waiters_ ||
      !mount.share.client().is_cut_off(ino_of(node)))
    return false;
  next_look_for_waiters_ = Clock::now() + 1s;
  return is_awaited_by_killed_writer(mount.self_access.device(), ino_of(node), thread);
}

Status Request::note_repeatable() {
  is_repeatable_ = true;
  if (holds_up_nfs_server()) return Error{ETIMEDOUT};
  mount.interrupts.add(*this);
  return {};
}

bool Request::holds_up_nfs_server() const {
  return is_repeatable_ && mount.share.client().down_alone_for(ino_of(node)) > 0s &&
         is_nfs_thread(thread);
}

bool Request::holds_up_other_moves() {
  constexpr auto kLongerThanAnElection = 6s;  // beyond the seconds before an outage is known
  const Ino folder = is_repeatable_ ? ino_of(node) : moves_in_.load();
  if (folder == Ino::none || Clock::now() < next_look_for_waiters_ ||
      mount.share.client().down_alone_for(folder) < kLongerThanAnElection)
    return false;
  // On a gateway the kernel also asks for attributes under that lock.
  if (const auto call = is_repeatable_ ? Caller(thread).system_call() : std::nullopt;
      is_repeatable_ &&
      (!call || call->paths.empty() || call->paths[0].goal != Goal::rename_source)) {
    next_look_for_waiters_ = Clock::time_point::max();
    return false;
  }
  // One that would then wait for the same servers gains nothing.
  const bool is_awaited = std::ranges::any_of(blocked_renamers(), [this](pid_t renamer) {
    if (MountTraits::is_exported) return true;  // nothing tells where an NFS server's move is
    const Ino place = place_of_rename(mount, renamer);
    return place != Ino::none && mount.share.client().down_alone_for(place) == 0s;
  });
  if (!is_awaited) next_look_for_waiters_ = Clock::now() + 1s;
  return is_awaited;
}

Status Request::await_servers(Ino ino) {
  if (!mount.share.client().is_cut_off(ino)) return {};
  const Result<Inode> answer = mount.share.inode(ino, true);
  if (!answer && answer.error().code == EIO) return answer.error();
  return {};
}

Result<Verdict> Request::deliver(Ino ino, const SendChange& send) {
  for (std::chrono::nanoseconds life = mount.share.first_life();;) {
    AHEAD_TRY(set_interruptible(Interruptible::no));
    const Deadline deadline = mount.share.deadline(ino, life);
    const Clock::time_point sent = Clock::now();
    MutexLock lock(mutex_);
    may_be_changing_until_ = deadline.passed_by;
    interruptible_ = Interruptible::when_cut_off;
    lock.unlock();
    Result<Verdict> verdict = send(deadline.expires);
    if (!has_expired(verdict)) return verdict;
    // However slow the servers are, it gets there in the end.
    life = 2 * std::max<std::chrono::nanoseconds>(life, Clock::now() - sent);
  }
}

Status Request::change(std::vector<Mutation> mutations) {
  AHEAD_CHECK(!is_self_access());  // see echoes.h
  const Mutation& first = mutations.front();
  const Ino changed = first.folder == Ino::none ? first.ino : first.folder;
  AHEAD_TRY(await_servers(changed));
  return walk().change(std::move(mutations), std::bind_front(&Request::deliver, this, changed));
}

void Request::note_unsaved(std::optional<HandleId> id) {
  std::shared_ptr<Handle> handle;  // the former must not end under the lock
  if (const auto found = id ? mount.handles.find(uint64_t(*id)) : Error{EBADF}) handle = *found;
  const MutexLock lock(mutex_);
  unsaved_.swap(handle);
  jobs_waiting_.reset();
}

bool Request::give_way() {
  if (!Workers::is_wanted_elsewhere()) return false;
  const fuse_req_t request = unanswered_.exchange(nullptr);
  if (!request) return false;
  fuse_req_interrupt_func(request, nullptr, nullptr);
  fuse_reply_none(request);
  Workers::put_back();
  return true;
}

bool Request::is_in_deleted_snapshot() const {
  const uint32_t id = snapshot_id_at(node);
  Inode now;
  return id != 0 && mount.share.cache().find_inode(ino_of(node), now) && snapshot_id_of(now) > id;
}

bool Request::try_to_abandon() {
  Client& client = mount.share.client();
  const uint64_t signals = interrupted_ ? pending_signals(thread) : 0;
  const bool is_in_the_way = holds_up_other_moves();
  const bool is_to_be_repeated = holds_up_nfs_server();
  const bool keeps_the_dead = holds_up_killed_writer();
  MutexLock lock(mutex_);
  const Interruptible now = interruptible_;
  // Writes that their own volume is taking are not left behind. Others may wait for any volume.
  const bool is_cut_off =
      unsaved_ ? client.is_cut_off(unsaved_->inode->ino()) : client.is_cut_off();
  if (now == Interruptible::no || (now == Interruptible::when_cut_off && !is_cut_off) ||
      Clock::now() < may_be_changing_until_)
    return false;
  const bool may_stop =
      now != Interruptible::if_killed &&
      Clock::now() - started > 2s + 4 * std::chrono::nanoseconds(client.round_trip());
  if (!is_in_the_way && !is_to_be_repeated && !keeps_the_dead && !ends_wait(signals, may_stop))
    return false;
  if (unsaved_) {
    OpenInode& file = *unsaved_->inode;
    if (!unsaved_batches_) unsaved_batches_ = file.send_now();
    if (!file.abandon(unsaved_->id, *unsaved_batches_)) return false;
    jobs_waiting_ = client.keep_jobs_from(file.ino());
  }
  interruptible_ = Interruptible::too_late;
  lock.unlock();
  if (const fuse_req_t request = unanswered_.exchange(nullptr)) {
    fuse_req_interrupt_func(request, nullptr, nullptr);
    // Programs take EINTR from close for success.
    const int error = is_in_the_way || now == Interruptible::when_cut_off ? EIO : EINTR;
    fuse_reply_err(request, is_to_be_repeated ? ETIMEDOUT : error);
  }
  return true;
}

}  // namespace ahead::client::mount
