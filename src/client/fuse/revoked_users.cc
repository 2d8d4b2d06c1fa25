#include "client/fuse/revoked_users.h"

#include <signal.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <cinttypes>
#include <sstream>

#include "base/durable.h"
#include "base/log.h"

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

bool has_uid(const std::string& thread, uid_t uid) {
  const Result<std::string> status = read_file(thread + "/status");
  const size_t at = status ? status->find("\nUid:") : std::string::npos;
  std::array<uid_t, 4> uids{};  // real, effective, saved, and for files
  return at != std::string::npos &&
         std::sscanf(&(*status)[at], "\nUid: %u %u %u %u", &uids[0], &uids[1], &uids[2],
                     &uids[3]) == 4 &&
         std::ranges::count(uids, uid) > 0;
}

bool maps(const std::string& thread, dev_t device, Ino file) {
  const Result<std::string> text = read_file(thread + "/maps");
  std::istringstream lines(text ? *text : "");
  for (std::string line; std::getline(lines, line);) {
    unsigned high = 0, low = 0;
    uint64_t ino = 0;
    if (std::sscanf(line.c_str(), "%*s %*s %*s %x:%x %" SCNu64, &high, &low, &ino) == 3 &&
        makedev(high, low) == device && Ino{ino} == file)
      return true;
  }
  return false;
}

std::vector<std::string> paths_in(const std::string& folder) {
  const auto names = list_folder(folder);  // a process may end at any time
  std::vector<std::string> paths;
  for (const std::string& name : names ? *names : std::vector<std::string>())
    paths.push_back(concat(folder, "/", name));
  return paths;
}

bool can_map(const std::string& thread, dev_t device, Ino file) {
  return std::ranges::any_of(paths_in(thread + "/fd"), [&](const std::string& descriptor) {
    const std::optional<KernelInode> open = kernel_inode(descriptor);
    struct stat link;  // whose own mode says whether the descriptor reads
    return open && open->device == device && open->ino == file &&
           ::lstat(descriptor.c_str(), &link) == 0 && (link.st_mode & S_IRUSR);
  });
}

// By its folder in /proc, which no later process with that id can have.
void kill_process(pid_t process, const Fd& folder) {
  constexpr long kPidfdSendSignal = 424;  // from Linux 5.1 on
  if (syscall(kPidfdSendSignal, folder.get(), SIGKILL, nullptr, 0) != 0 && errno != ESRCH)
    ::kill(process, SIGKILL);
}

// A holder may fork meanwhile, so this goes on until it finds no new one.
void kill_holders(uid_t uid, dev_t device, Ino file) {
  std::set<pid_t> killed;
  for (bool has_found = true; std::exchange(has_found, false);) {
    for (const pid_t process : all_processes()) {
      const std::string path = concat("/proc/", process);
      if (process == ::getpid() || killed.contains(process) || !has_uid(path, uid)) continue;
      const Fd folder(::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
      // One that maps the file and then closes it is found by the second look.
      const auto holds = [&](const std::string& thread) {
        return can_map(thread, device, file) || maps(thread, device, file);
      };
      if (!folder || std::ranges::none_of(paths_in(path + "/task"), holds)) continue;
      log_warning("killing process ", process, " of uid ", uid,
                  ", who has been revoked: it shares the pages of inode ", uint64_t(file),
                  " with another user");
      kill_process(process, folder);
      has_found = killed.insert(process).second;
    }
  }
}

bool is_open_to_admitted_user(MountState& mount, Ino file) {
  return std::ranges::any_of(mount.all_users(), [&](MountState* user) {
    return !user->is_revoked() && user->handles.open_inode(file);
  });
}

}  // namespace

void RevokedUsers::begin(MountState& first) {
  sweeper_ = std::jthread([this, &first](const std::stop_token& stop) {
    std::unique_lock lock(mutex_);
    while (woken_.wait(lock, stop, [this] { return std::exchange(is_due_, false); })) {
      lock.unlock();
      sweep(first);
      lock.lock();
    }
  });
}

void RevokedUsers::end() { sweeper_ = {}; }

void RevokedUsers::wake() {
  const std::lock_guard lock(mutex_);
  is_due_ = true;
  woken_.notify_all();
}

void RevokedUsers::sweep(MountState& first) {
  for (MountState* user : first.all_users()) {
    if (!user->is_revoked()) continue;
    for (const auto& open : user->handles.open_inodes()) {
      if (is_open_to_admitted_user(first, open->ino())) end_holders(*user, open->ino());
    }
  }
  std::unique_lock lock(mutex_);
  const std::set<Ino> files(tainted_.begin(), tainted_.end());
  lock.unlock();
  for (const Ino file : files) drop_stores(first, file);
}

void RevokedUsers::end_holders(MountState& user, Ino file) {
  auto handles = mappable_handles(user, file);
  std::erase_if(handles, [](const auto& handle) { return handle->is_disowned.load(); });
  if (handles.empty()) return;
  kill_holders(user.local_uid, user.self_access.device(), file);
  last_kill_ = Clock::now();
  // Until the handles are disowned, admit_pages() finds them by itself.
  if (std::ranges::any_of(handles, can_store)) {
    const std::lock_guard lock(mutex_);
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
  std::unique_lock lock(mutex_);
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
  if (const std::lock_guard lock(mutex_); !tainted_.contains(file)) return;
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
  const std::lock_guard lock(mutex_);
  return tainted_.contains(file) ? Error{EIO} : Status();
}

}  // namespace ahead::client::mount
