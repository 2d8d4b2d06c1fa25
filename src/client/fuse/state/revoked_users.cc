#include "client/fuse/state/revoked_users.h"

#include <signal.h>

#include <algorithm>

#include "base/log.h"
#include "client/fuse/caller/holders.h"

namespace ahead::client::mount {
namespace {

using namespace std::chrono_literals;

// Those through which a program of that user's could use the file's pages.
std::vector<std::shared_ptr<Handle>> mappable_handles(MountState& user, Ino file) {
  if (!user.handles.open_inode(file)) return {};
  auto handles = user.handles.handles_of(file);
  std::erase_if(handles, [](const auto& handle) { return !handle->reads; });
  return handles;
}

bool can_store(const std::shared_ptr<Handle>& handle) { return handle->writes; }

// Returns once the servers have answered each of these users, or have said that they are revoked.
// They tell of that in the handshake. So one who has heard neither, long after another has been
// answered, is refused for some other reason, such as having left the directory. EIO if the servers
// answer nobody.
Status ask_about(const std::vector<MountState*>& users, Ino file) {
  std::map<MountState*, std::future<Result<Verdict>>> questions;
  for (MountState* user : users) {
    if (user->is_revoked()) continue;
    Inode known;
    if (!user->share.cache().find_inode(file, known)) known = {.ino = file};
    StepWriter steps;
    steps.add(guess_about(known, Aspect::attributes));
    questions[user] = user->share.submit(std::move(steps));
  }
  std::optional<Clock::time_point> give_up_at;
  bool has_failed = false;
  for (auto at = questions.begin(); !questions.empty();
       at = at == questions.end() ? questions.begin() : at) {
    auto& [user, answer] = *at;
    const bool has_ended = answer.wait_for(1ms) == std::future_status::ready;
    if (has_ended && !answer.get()) {
      has_failed = true;
    } else if (has_ended && !give_up_at) {
      give_up_at =
          Clock::now() + 5s + 8 * std::chrono::nanoseconds(user->share.client().round_trip());
    }
    const bool is_left_out =
        give_up_at && Clock::now() > *give_up_at && user->share.client().is_cut_off(file);
    at = has_ended || user->is_revoked() || is_left_out ? questions.erase(at) : std::next(at);
  }
  return has_failed && !give_up_at ? Error{EIO} : Status();
}

bool is_open_to_admitted_user(MountState& mount, Ino file) {
  return std::ranges::any_of(mount.all_users(), [&](MountState* user) {
    return !user->is_revoked() && user->handles.open_inode(file);
  });
}

}  // namespace

void RevokedUsers::begin(MountState& first) {
  sweeper_ = std::jthread([this, &first](const std::stop_token& stop) {
    MutexLock lock(mutex_);
    while (woken_.wait(lock, stop,
                       [this]() AHEAD_REQUIRES(mutex_) { return std::exchange(is_due_, false); })) {
      lock.unlock();
      sweep(first);
      lock.lock();
    }
  });
}

void RevokedUsers::end() { sweeper_ = {}; }

void RevokedUsers::wake() {
  const MutexLock lock(mutex_);
  is_due_ = true;
  woken_.notify_all();
}

void RevokedUsers::sweep_now(MountState& first) {
  const std::lock_guard sweeping(sweeping_);
  for (MountState* user : first.all_users()) {
    if (!user->is_revoked()) continue;
    end_listeners(*user);
    for (const auto& open : user->handles.open_inodes()) {
      if (is_open_to_admitted_user(first, open->ino())) end_holders(*user, open->ino());
    }
  }
}

Status RevokedUsers::admit_listener(Request& request, mode_t type) {
  const std::optional<SystemCall> call =
      request.walk().call() ? request.walk().call() : Caller(request.thread).system_call(true);
  const bool is_channel = S_ISFIFO(type) || S_ISSOCK(type);
  if (call && !call->watches && (!is_channel || call->only_looks())) return {};
  // Under the lock, a sweep either finds this thread or has been preceded by the revocation.
  const MutexLock lock(mutex_);
  if (request.mount.is_revoked()) return Error{EIO};
  Listeners& listeners = listeners_[&request.mount];
  listeners.latest_calls[request.thread] = {call, call || is_channel};
  if (listeners.latest_calls.size() < listeners.sweep_at) return {};
  std::erase_if(listeners.latest_calls, [](const auto& one) { return ::kill(one.first, 0) != 0; });
  listeners.sweep_at = 2 * listeners.latest_calls.size() + 64;
  return {};
}

void RevokedUsers::end_listeners(MountState& user) {
  // Root can see all that happens on the host anyway, and systemd watches directories.
  if (user.local_uid == 0) return;
  MutexLock lock(mutex_);
  const bool has_listened = listeners_.contains(&user);
  const Listeners listeners = has_listened ? std::exchange(listeners_[&user], {}) : Listeners();
  lock.unlock();
  // The kernel adds a watch after its check, and the open of a FIFO waits for its other end.
  std::set<std::string> beginners;
  for (const auto& [thread, latest] : listeners.latest_calls) {
    const bool has_had_turn = await_turn_of(thread, [&] { return user.self_access.has_ended(); });
    if (latest.may_wait && (!has_had_turn || Caller(thread).system_call() == latest.call))
      beginners.insert(std::to_string(thread));
  }
  ListenerSearch search(user.self_access.device(), has_listened);
  const auto listens = [&](const std::string& thread) {
    return beginners.contains(thread.substr(thread.rfind('/') + 1)) || search.is_listener(thread);
  };
  kill_holders(user.local_uid, listens, "it may have a watch, a FIFO or a socket on the share");
}

void RevokedUsers::sweep(MountState& first) {
  sweep_now(first);
  MutexLock lock(mutex_);
  const std::set<Ino> files(tainted_.begin(), tainted_.end());
  lock.unlock();
  for (const Ino file : files) drop_stores(first, file);
}

void RevokedUsers::end_holders(MountState& user, Ino file) {
  auto handles = mappable_handles(user, file);
  std::erase_if(handles, [](const auto& handle) { return handle->is_disowned.load(); });
  if (handles.empty()) return;
  const dev_t device = user.self_access.device();
  kill_holders(
      user.local_uid,
      [&](const std::string& thread) { return can_use_pages(thread, device, file); },
      concat("it shares the pages of inode ", uint64_t(file), " with another user"));
  last_kill_ = Clock::now();
  // Until the handles are disowned, admit_pages() finds them by itself.
  if (std::ranges::any_of(handles, can_store)) {
    const MutexLock lock(mutex_);
    tainted_.insert(file);
  }
  for (const auto& handle : handles) handle->is_disowned = true;
  wake();
}

// A killed process may wait some seconds in its close, for writes that will be refused.
bool RevokedUsers::await_last_close(MountState& user, Ino file, bool only_if_writable) {
  for (;; std::this_thread::sleep_for(1ms)) {
    const auto handles = mappable_handles(user, file);
    if (only_if_writable ? std::ranges::none_of(handles, can_store) : handles.empty()) return true;
    if (Clock::now() > last_kill_.load() + 10s || user.self_access.has_ended()) return false;
  }
}

// The kernel sends the dirty pages, which are refused, and forgets all.
void RevokedUsers::drop_stores(MountState& first, Ino file) {
  const std::lock_guard dropping(dropping_);
  MutexLock lock(mutex_);
  const size_t taints = tainted_.count(file);
  lock.unlock();
  if (taints == 0) return;
  const bool are_all_closed = std::ranges::all_of(first.all_users(), [&](MountState* user) {
    return !user->is_revoked() || await_last_close(*user, file, true);
  });
  const bool are_dropped = std::ranges::any_of(first.all_users(), [&](MountState* user) {
    if (Inode known; user->is_revoked() || !user->share.cache().find_inode(file, known))
      return false;
    std::ignore = user->page_keeper.write_back(file);  // the drop waits for each page by itself
    return bool(user->self_access.drop_pages(file, SelfAccess::kAtOnce));
  });
  first.kernel_files.forget_pages(file);
  // The next open tries again.
  if (!are_all_closed || (!are_dropped && first.kernel_files.has_writers(file))) return;
  lock.lock();
  for (size_t taint = 0; taint < taints; taint++) tainted_.erase(tainted_.find(file));
}

void RevokedUsers::admit_opener(MountState& mount, Ino file) {
  if (mount.is_revoked()) return;
  for (MountState* user : mount.all_users()) {
    if (user->is_revoked()) end_holders(*user, file);
  }
  if (const MutexLock lock(mutex_); !tainted_.contains(file)) return;
  drop_stores(mount, file);
}

Status RevokedUsers::admit_fill(MountState& mount, OpenInode& file) {
  const Ino ino = file.ino();
  if (file.kernel->openers().size() < 2 || mount.is_revoked()) return {};
  const bool has_unsaved = file.has_unsaved();
  Inode own{.content_version = UINT64_MAX};
  mount.share.cache().find_inode(ino, own);
  std::vector<MountState*> holders, doubtful;
  for (MountState* user : mount.all_users()) {
    if (user == &mount || mappable_handles(*user, ino).empty()) continue;
    holders.push_back(user);
    // A user whom the servers have told of this version was allowed to read it.
    if (Inode theirs; has_unsaved || !user->share.cache().find_inode(ino, theirs) ||
                      theirs.content_version < own.content_version)
      doubtful.push_back(user);
  }
  if (!doubtful.empty()) doubtful.push_back(&mount);
  AHEAD_TRY(ask_about(doubtful, ino));
  for (MountState* user : holders) {
    if (!user->is_revoked()) continue;
    end_holders(*user, ino);
    if (std::ranges::count(doubtful, user) > 0 && !await_last_close(*user, ino, false))
      return Error{EIO};
  }
  return {};
}

Status RevokedUsers::admit_pages(MountState& mount, Ino file) {
  std::vector<MountState*> storers = mount.all_users();
  std::erase_if(storers, [&](MountState* user) {
    return std::ranges::none_of(mappable_handles(*user, file), can_store);
  });
  // The servers judge a user's own pages, but would take seconds to refuse them.
  if (storers == std::vector{&mount} && mount.is_revoked()) return Error{EIO};
  if (storers != std::vector{&mount}) {
    AHEAD_TRY(ask_about(storers, file));
    for (MountState* user : storers) {
      if (user->is_revoked() && is_open_to_admitted_user(mount, file)) end_holders(*user, file);
    }
  }
  const MutexLock lock(mutex_);
  return tainted_.contains(file) ? Error{EIO} : Status();
}

}  // namespace ahead::client::mount
