#include "client/fuse/inotify/watchers.h"

#include "base/log.h"
#include "client/fuse/kernel/traits.h"

namespace ahead::client::mount {
namespace {

using namespace std::chrono_literals;
using Kind = SavedChange::Kind;

// A look through /proc is followed by a rest of so many times its cost, with and without news.
constexpr int kLeastRest = 30, kLongestRest = 500;
constexpr auto kLeastIdleRest = 5s;

std::chrono::nanoseconds processor_time() {
  timespec used{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &used);
  return std::chrono::seconds(used.tv_sec) + std::chrono::nanoseconds(used.tv_nsec);
}

}  // namespace

bool Watchers::can_tell() const {
  return !MountTraits::does_kernel_check && !MountTraits::is_exported &&
         !mount_.share.client().is_read_only();
}

void Watchers::begin() {
  if (can_tell()) start(geteuid());
}

void Watchers::start(uid_t user) {
  const std::lock_guard starting(starting_);
  if (const MutexLock lock(mutex_); has_ended_ || thread_.joinable()) return;
  user_ = user;
  latest_look_ = Clock::now() + kLeastIdleRest;
  thread_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
  mount_.share.client().hear_of_changes(std::bind_front(&Watchers::hear, this));
}

// The volumes' threads may be waiting for the client's, and that for our lock.
void Watchers::end() {
  const std::lock_guard starting(starting_);
  thread_ = {};
  MutexLock lock(mutex_);
  has_ended_ = true;
  const auto ending = std::exchange(volumes_, {});
  lock.unlock();
}

Watchers::~Watchers() { mount_.share.client().hear_of_changes({}); }

VolumeWatches* Watchers::watches_for(Ino ino) {
  try {
    return has_ended_ ? nullptr : &volumes_.try_emplace(volume_of(ino), mount_).first->second;
  } catch (const std::system_error&) {
    return nullptr;
  }
}

Status Watchers::note_watch(const Inode& inode, const Place& place) {
  if (mount_.share.client().is_read_only()) {
    if (!has_refused_.test_and_set())
      log_warning("a read-only mount cannot be watched, so programs that try get ENOMEM");
    return Error{
        ENOMEM};  // for any other, the kernel would drop the name and what is mounted on it
  }
  if (can_tell()) std::ignore = add(inode, place);  // it is tried again once it is found in /proc
  return {};
}

Status Watchers::note_mirror(const Inode& inode, uid_t user) {
  if (!mount_.echoes.plays_on_mirrors() || mount_.share.client().is_read_only())
    return Error{EOPNOTSUPP};
  try {
    start(user);
  } catch (const std::system_error&) {
    return Error{ENOMEM};
  }
  return add(inode, {});
}

Status Watchers::add(const Inode& inode, const Place& place) {
  Result<Watch> watch = VolumeWatches::prepare(mount_, inode, place);
  AHEAD_TRY(watch);
  const MutexLock lock(mutex_);
  VolumeWatches* const volume = watches_for(inode.ino);
  if (!volume) return Error{ENOMEM};
  known_[inode.ino] = Clock::now();
  volume->add(std::move(*watch));
  return {};
}

void Watchers::hear(const std::vector<SavedChange>& changes) {
  const MutexLock lock(mutex_);
  const bool has_mirrors = mount_.echoes.plays_on_mirrors();
  for (SavedChange change : changes) {
    change.is_by_mount &= !has_mirrors;
    const bool is_gap = change.kind == Kind::gap;
    for (auto& [id, volume] : volumes_) {
      if (is_gap || id == volume_of(change.folder) || id == volume_of(change.ino))
        volume.hear(change);
    }
    const bool may_be_watched = is_gap || (!change.is_by_mount && !known_.contains(change.folder) &&
                                           mount_.dentries.knows(change.folder));
    // Every mirror has had a look-up.
    if (has_mirrors || !may_be_watched || unclaimed_.size() > kMaxNewsForWatchers) continue;
    const bool is_full = unclaimed_.size() == kMaxNewsForWatchers;
    unclaimed_.push_back(is_full ? SavedChange{.kind = Kind::gap} : change);
    if (unclaimed_.size() == 1) has_unclaimed_.notify_one();
  }
}

void Watchers::run(const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    MutexLock lock(mutex_);
    has_unclaimed_.wait_until(lock, stop, earliest_look_, [] { return false; });
    has_unclaimed_.wait_until(lock, stop, latest_look_,
                              [this]() AHEAD_REQUIRES(mutex_) { return !unclaimed_.empty(); });
    lock.unlock();
    look_for_watches(stop);
  }
}

void Watchers::look_for_watches(const std::stop_token& stop) {
  const std::chrono::nanoseconds before = processor_time();
  const Clock::time_point start = Clock::now();
  const auto earlier_news = [&] {
    const MutexLock lock(mutex_);
    return std::ssize(unclaimed_);
  }();
  std::map<Ino, std::vector<SavedChange>> found;
  for (const Ino ino :
       watched_inodes(mount_.self_access.device(), user_, [&] { return !stop.stop_requested(); })) {
    if (ino != kByInodeIno) found.try_emplace(ino);
  }
  const std::chrono::nanoseconds cost = processor_time() - before;
  earliest_look_ = start + kLeastRest * cost;
  latest_look_ = start + kLeastIdleRest + kLongestRest * cost;

  const MutexLock lock(mutex_);
  for (const SavedChange& change : unclaimed_) {
    const auto watch = found.find(found.contains(change.folder) ? change.folder : change.ino);
    if (watch != found.end()) watch->second.push_back(change);
  }
  const bool has_gap = std::ranges::count(unclaimed_, Kind::gap, &SavedChange::kind) > 0;
  // The look may have passed the watchers of later news too early.
  unclaimed_.erase(unclaimed_.begin(), unclaimed_.begin() + earlier_news);
  for (auto& [ino, missed] : found) {
    if (mount_.echoes.plays_on_mirrors()) break;
    if (has_gap) missed.push_back({.kind = Kind::gap});
    known_.try_emplace(ino);
    if (VolumeWatches* const volume = watches_for(ino)) volume->adopt(ino, std::move(missed));
  }
  // The kernel adds a watch only after its look-up has been answered.
  std::erase_if(known_, [&](const auto& watch) AHEAD_REQUIRES(mutex_) {
    if (found.contains(watch.first) || watch.second + 1min > start) return false;
    if (VolumeWatches* const volume = watches_for(watch.first)) volume->drop(watch.first);
    return true;
  });
}

}  // namespace ahead::client::mount
