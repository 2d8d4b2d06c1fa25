#include "client/fuse/inotify/volume_watches.h"

namespace ahead::client::mount {
namespace {

using namespace std::chrono_literals;
using Kind = SavedChange::Kind;

constexpr auto kFirstPause = 100ms;
constexpr std::chrono::seconds kRest(kOpenFileRefreshSeconds);
constexpr auto kLatestClose = 2s;

bool is_busy(const Status& told) { return !told && told.error().code == EBUSY; }

bool is_new_close(const SavedChange& close, const Watch& watch, Watch::Entry& entry) {
  const Version content = close.versions.value_or(Versions{}).content;
  // If its content has yet to be told, the next check finds the close again.
  if (close.is_stored && (!entry.versions || entry.versions->content < content)) return false;
  if (entry.closed >= content) return false;
  entry.closed = content;
  // News of a close is slow, so a young watch could hear of one from before it was set.
  const bool may_be_old = close.is_stored || Clock::now() < watch.since + kLatestClose;
  return !may_be_old || entry.was_written || close.closed_at >= watch.set_at;
}

// Notes the change as told, and returns the events that it is to give.
std::vector<Kind> take(const SavedChange& change, Watch& watch, Watch::Entry& entry, bool is_owed) {
  if (change.kind == Kind::close)
    return is_new_close(change, watch, entry) ? std::vector{Kind::close} : std::vector<Kind>{};
  const Versions now = change.versions.value_or(Versions{});
  entry.was_written |= change.kind == Kind::content &&
                       (is_owed || !entry.versions || now.content > entry.versions->content);
  const std::optional<Versions> told = entry.versions;
  if (!told || now.all > told->all) entry.versions = now;
  if (!told || is_owed) return {change.kind};
  if (now.all <= told->all) return {};
  if (entry.is_folder || now.content == told->content)
    return now.has_new_attributes(*told) ? std::vector{Kind::attributes} : std::vector<Kind>{};
  if (now.access != told->access) return {Kind::content, Kind::attributes};
  return {Kind::content};
}

}  // namespace

VolumeWatches::VolumeWatches(const WatchedMount& mount)
    : mount_(mount),
      next_check_(Clock::now() + kRest),
      thread_([this](const std::stop_token& stop) { run(stop); }) {}

// The servers send a folder's changes once they have told of its names. They have had no need to
// for one that was empty, and they forget a client's folders if it has very many.
Result<Watch> VolumeWatches::prepare(const WatchedMount& mount, const Inode& inode,
                                     const Place& place) {
  Client& client = mount.share.client();
  const Time set_at = client.now();
  if (inode.is_folder()) client.follow(inode.ino);
  if (inode.is_folder() && inode.size == 0)
    AHEAD_TRY(client.want({.kind = Want::Kind::listing, .fresh = true, .ino = inode.ino}));
  Result<Watch> watch = Watch::on(mount.share, inode);
  AHEAD_TRY(watch);
  watch->set_at = set_at;
  watch->since = Clock::now();
  watch->place = place;
  Inode at{.parent = inode.is_folder() ? inode.parent : place.folder};
  while (at.ino != Ino::root && volume_of(at.parent) == volume_of(inode.ino) &&
         watch->above.size() < kMaxPath && mount.share.cache().find_inode(at.parent, at))
    watch->above.push_back(at.ino);
  if (inode.is_folder() || place.folder == Ino::none) return watch;
  if (const Result<std::string> path = mount.dentries.path_of(place.folder))
    watch->path = *path + "/" + place.name;
  return watch;
}

void VolumeWatches::add(Watch watch) {
  post([this, watch = std::move(watch)]() mutable { insert(std::move(watch)); });
}

void VolumeWatches::adopt(Ino ino, std::vector<SavedChange> missed) {
  post([this, ino, missed = std::move(missed)] {
    if (find(ino)) return;
    const Result<Inode> inode = mount_.share.inode(ino);
    if (!inode || inode->links == 0) return;
    Result<Watch> watch = prepare(mount_, *inode, {});
    if (!watch) return;
    watch->since = {};
    insert(std::move(*watch));
    // After a gap it is not known what its watchers have seen, so they are only told to look.
    const SavedChange look{.kind = Kind::attributes, .ino = ino, .versions = Versions::of(*inode)};
    for (const SavedChange& change : missed)
      pass_on(change.kind == Kind::gap ? look : change, true);
  });
}

void VolumeWatches::drop(Ino ino) {
  post([this, ino] { erase(ino); });
}

void VolumeWatches::hear(const SavedChange& change) {
  if (const MutexLock lock(mutex_);
      change.kind == Kind::gap || tasks_.size() > kMaxNewsForWatchers) {
    has_gap_ = true;
    return has_tasks_.notify_one();
  }
  post([this, change] { pass_on(change); });
}

void VolumeWatches::post(std::function<void()> task) {
  const MutexLock lock(mutex_);
  tasks_.push_back(std::move(task));
  has_tasks_.notify_one();
}

void VolumeWatches::run(const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    do_tasks();
    retry_postponed();
    tell_doubted();
    if (Clock::now() >= next_check_) check_some();
    const bool is_waiting = !postponed_.empty() || !doubts_.empty() || !stored_closes_.empty();
    MutexLock lock(mutex_);
    has_tasks_.wait_until(
        lock, stop, is_waiting ? std::min(next_check_, Clock::now() + kFirstPause) : next_check_,
        [this]() AHEAD_REQUIRES(mutex_) { return !tasks_.empty() || has_gap_; });
  }
}

void VolumeWatches::do_tasks() {
  MutexLock lock(mutex_);
  const auto tasks = std::exchange(tasks_, {});
  const bool has_gap = std::exchange(has_gap_, false);
  lock.unlock();
  for (const auto& task : tasks) task();
  if (!has_gap) return;
  urgent_checks_ = watches_.size();
  next_check_ = Clock::now();
}

void VolumeWatches::insert(Watch watch) {
  const Ino ino = watch.own.ino;
  if (find(ino)) return;
  for (const auto& [name, entry] : watch.entries) names_.emplace(entry.ino, Place{ino, name});
  watches_[ino] = std::move(watch);
}

void VolumeWatches::erase(Ino ino) {
  const auto watch = watches_.extract(ino);
  if (!watch) return;
  for (const auto& [name, entry] : watch.mapped().entries) names_.erase({entry.ino, {ino, name}});
}

void VolumeWatches::put(Watch& folder, const std::string& name, const Watch::Entry& entry) {
  const Place place{folder.own.ino, name};
  if (const auto old = folder.entries.extract(name)) names_.erase({old.mapped().ino, place});
  if (entry.ino == Ino::none) return;
  folder.entries[name] = entry;
  names_.emplace(entry.ino, place);
}

Watch* VolumeWatches::find(Ino ino) {
  const auto found = watches_.find(ino);
  return found == watches_.end() ? nullptr : &found->second;
}

void VolumeWatches::pass_on(const SavedChange& change, bool is_owed) {
  change.kind == Kind::name ? pass_on_name(change) : pass_on_change(change, is_owed);
}

// An echo fails only if what it tells of has changed again, which is further news.
void VolumeWatches::pass_on_name(SavedChange change) {
  Watch* const folder = find(change.folder);
  if (folder) {
    if (change.names_version != 0 && change.names_version <= folder->names_compared) return;
    const auto told = folder->entries.find(change.name);
    if (told != folder->entries.end() && told->second.ino != change.ino) {
      change.was_last_name &= change.before == told->second.ino;
      change.before = told->second.ino;
      change.was_folder = told->second.is_folder;
    }
    Watch::Entry entry{change.ino, change.is_folder, change.versions};
    if (const auto name = names_.lower_bound({change.ino, {}});
        name != names_.end() && name->first == change.ino)
      entry.closed = watches_.at(name->second.folder).entries.at(name->second.name).closed;
    put(*folder, change.former_name, {});
    put(*folder, change.name, entry);
  }
  const Ino left = change.before != change.ino ? change.before.value_or(Ino::none) : Ino::none;
  if (Watch* const named = find(change.ino)) {
    named->place = {change.folder, change.name};
    if (change.is_by_mount && change.versions) named->own.versions = change.versions;
  }
  if (change.is_by_mount) return erase(change.was_last_name ? left : Ino::none);
  if (Watch* const own = find(left); own && change.was_last_name) {
    own->place = {change.folder, change.name};
    end(*own);
  }
  const bool has_gone = change.ino == Ino::none
                            ? change.before != Ino::none
                            : left != Ino::none && (change.was_folder || change.is_folder);
  if (folder && has_gone) {
    if (change.was_folder && !change.was_last_name) mount_.dentries.correct_now(left);
    std::ignore = echo_in(change.folder, [&](const EchoPlayer::Folder& at) {
      return mount_.echoes.removed_name(at, change.name, change.was_folder);
    });
  }
  if (folder && change.ino != Ino::none) announce_name(change);
}

void VolumeWatches::announce_name(const SavedChange& change) {
  const Place place{change.folder, change.name};
  attempt(place, Kind::name, change.is_folder, [=, this, is_first = true]() mutable -> Status {
    if (!names_.contains({change.ino, place})) return {};
    if (change.is_folder) mount_.dentries.correct_now(change.ino);
    const bool was_first = std::exchange(is_first, false);
    const std::string former_name = was_first ? change.former_name : "";
    return echo_in(change.folder, [&](const EchoPlayer::Folder& at) {
      Status named = mount_.echoes.new_name(at, change.name, change.is_folder, former_name);
      if (!is_busy(named) || !was_first) return named;
      // Most watchers look at a name whatever they hear of it.
      if (!former_name.empty())
        std::ignore = mount_.echoes.removed_name(at, former_name, change.is_folder);
      std::ignore = mount_.echoes.change(at, change.name, change.ino, Kind::attributes);
      return named;
    });
  });
}

// A close comes once for each folder that the file has a name in. Other news names only one.
void VolumeWatches::pass_on_change(const SavedChange& change, bool is_owed) {
  bool is_told = change.is_by_mount;
  for (auto name = names_.lower_bound({change.ino, {}});
       name != names_.end() && name->first == change.ino; ++name) {
    const Place& place = name->second;
    if (change.is_for_one_folder && place.folder != change.folder) continue;
    Watch& folder = watches_.at(place.folder);
    for (const Kind kind : take(change, folder, folder.entries.at(place.name), is_owed))
      is_told |= change.is_by_mount || tell(place, change, kind);
  }
  Watch* const watch = find(change.ino);
  if (!watch) return;
  for (const Kind kind : take(change, *watch, watch->own, is_owed)) {
    // The watchers of a real inode hear what those of its folder have been told.
    if (!is_told || mount_.echoes.plays_on_mirrors())
      tell(watch->own.is_folder ? Place{change.ino, "."} : Place{}, change, kind);
  }
}

// An empty place stands for the file's number.
bool VolumeWatches::tell(const Place& place, const SavedChange& change, Kind kind) {
  const Ino ino = change.ino;
  const Version content = change.versions.value_or(Versions{}).content;
  const auto is_told = std::make_shared<bool>();
  attempt(place, kind, false, [=, this]() -> Status {
    if (Inode now; kind == Kind::close && mount_.share.cache().find_inode(ino, now) &&
                   now.content_version > content)
      return {};  // somebody is writing it again
    // The news of a growing file may have been kept from the cache: see CacheFiller::note_follower.
    if (Inode now; mount_.handles.open_inode(ino) && mount_.share.cache().find_inode(ino, now) &&
                   now.is_file() && now.content_version < content)
      std::ignore = mount_.share.inode(ino, true);
    const auto by_name = [&](const EchoPlayer::Folder& at) {
      return mount_.echoes.change(at, place.name, ino, kind);
    };
    Status told =
        place == Place{} ? mount_.echoes.change(ino, kind) : echo_in(place.folder, by_name);
    *is_told = bool(told);
    return told;
  });
  return *is_told;
}

void VolumeWatches::end(Watch& watch) {
  const Ino ino = watch.own.ino;
  const bool is_folder = watch.own.is_folder;
  std::map<std::string, bool> names;
  for (const auto& [name, entry] : watch.entries) names[name] = entry.is_folder;
  if (!is_folder) {
    std::ignore = mount_.echoes.change(ino, Kind::attributes);
    // The kernel tells of an inode's end only once it has no entry left, and drops those that fail.
    if (watch.path) std::ignore = mount_.echoes.look_up(*watch.path);
    if (watch.place.folder != Ino::none) {
      if (const Result<std::string> path = mount_.dentries.path_of(watch.place.folder))
        std::ignore = mount_.echoes.look_up(*path + "/" + watch.place.name);
    }
  }
  erase(ino);
  attempt({ino, ""}, Kind::name, is_folder, [this, ino, is_folder, names = std::move(names)] {
    return mount_.echoes.end(ino, is_folder, names);
  });
}

// To learn whether a folder is in use takes a look through /proc, so that is tried less often.
void VolumeWatches::attempt(const Place& place, Kind kind, bool is_folder,
                            std::function<Status()> echo) {
  postponed_.erase({place, kind});
  if (!is_busy(echo())) return;
  postponed_[{place, kind}] = {std::move(echo), kFirstPause, is_folder ? 10s : 1s,
                               Clock::now() + kFirstPause};
}

void VolumeWatches::retry_postponed() {
  for (auto next = postponed_.begin(); next != postponed_.end();) {
    const auto at = next++;
    Postponed& one = at->second;
    if (Clock::now() < one.due) continue;
    one.pause = std::min(2 * one.pause, one.longest_pause);
    one.due = Clock::now() + one.pause;
    if (!is_busy(one.echo())) postponed_.erase(at);
  }
}

Status VolumeWatches::echo_in(Ino folder,
                              const std::function<Status(const EchoPlayer::Folder&)>& echo) {
  if (mount_.echoes.plays_on_mirrors()) return echo({folder});
  std::optional<std::string> unkept;
  std::optional<std::string>& path = watches_.contains(folder) ? watches_.at(folder).path : unkept;
  if (Status told = path ? echo({folder, *path}) : Error{ESTALE};
      told || told.error().code != ESTALE)
    return told;
  const Result<std::string> found = mount_.dentries.path_of(folder);
  AHEAD_TRY(found);
  return echo({folder, path.emplace(*found)});
}

void VolumeWatches::check_some() {
  std::vector<Ino> checked;
  std::set<Ino> asked;
  for (auto next = watches_.upper_bound(last_checked_);
       checked.size() < watches_.size() && asked.size() < kWatchedInodesPerSecond; ++next) {
    if (next == watches_.end()) next = watches_.begin();
    const auto& [ino, watch] = *next;
    checked.push_back(ino);
    asked.insert(ino);
    asked.insert(watch.above.begin(), watch.above.end());
    for (const auto& [name, entry] : watch.entries) {
      if (volume_of(entry.ino) == volume_of(ino)) asked.insert(entry.ino);
    }
    if (const Ino folder = watch.own.is_folder ? ino : watch.place.folder; folder != Ino::none)
      mount_.share.client().follow(folder);
  }
  Result<Refreshed> found = mount_.share.refresh({asked.begin(), asked.end()}, true);
  next_check_ = Clock::now() + kRest;
  if (!found) return;
  const std::set<Ino> gone(found->gone.begin(), found->gone.end());
  for (const Ino ino : checked) {
    Watch& watch = watches_.at(last_checked_ = ino);
    if (has_ended(watch, gone)) {
      // The echoes go by the cache.
      std::ignore = mount_.share.inode(ino, true);
      if (watch.place.folder != Ino::none)
        std::ignore = mount_.share.fresh_name(watch.place.folder, watch.place.name);
      end(watch);
    } else if (!gone.contains(ino) && watch.doubted.empty()) {
      for (const SavedChange& change : differences(watch)) watch.doubted.insert(change.name);
      if (!watch.doubted.empty()) doubts_.emplace_back(Clock::now() + kRest, ino);
    }
  }
  for (SavedChange& close : found->closes) {
    close.is_stored = true;
    stored_closes_.emplace_back(Clock::now() + kRest, std::move(close));
  }
  urgent_checks_ = std::min(urgent_checks_, watches_.size() + checked.size());
  urgent_checks_ -= std::min(urgent_checks_, checked.size());
  const size_t rests = std::max<size_t>(1, asked.size() / kWatchedInodesPerSecond);
  next_check_ = Clock::now() + kRest * static_cast<int>(urgent_checks_ > 0 ? 0 : rests);
}

// The servers say the same of what has been removed as of what lies behind a closed folder.
bool VolumeWatches::has_ended(const Watch& watch, const std::set<Ino>& gone) const {
  const CacheView& cache = mount_.share.cache();
  Inode inode;
  if (!gone.contains(watch.own.ino))
    return cache.find_inode(watch.own.ino, inode) && inode.links == 0;
  for (const Ino folder : watch.above) {
    if (gone.contains(folder)) continue;
    return cache.find_inode(folder, inode) && mount_.share.user().may(R_OK | X_OK, inode);
  }
  return false;
}

std::vector<SavedChange> VolumeWatches::differences(Watch& watch) {
  const Result<Inode> inode = mount_.share.inode(watch.own.ino);
  if (!inode || inode->links == 0 ||
      (inode->is_folder() && !mount_.share.user().may(R_OK | X_OK, *inode)))
    return {};
  const Result<Watch> now = Watch::on(mount_.share, *inode);
  if (!now) return {};
  std::vector<SavedChange> changes = watch.changes_until(*now);
  if (changes.empty() || changes.front().kind != Kind::name)
    watch.names_compared = inode->content_version;
  for (auto& [name, entry] : watch.entries) {
    if (entry.is_folder && !entry.versions && now->entries.contains(name))
      entry.versions = now->entries.at(name).versions;
  }
  return changes;
}

void VolumeWatches::tell_doubted() {
  const Clock::time_point start = Clock::now();
  for (; !doubts_.empty() && doubts_.front().first <= Clock::now(); doubts_.pop_front()) {
    do_tasks();
    Watch* const watch = find(doubts_.front().second);
    if (!watch) continue;
    const std::set<std::string> doubted = std::exchange(watch->doubted, {});
    for (const SavedChange& change : differences(*watch)) {
      if (doubted.contains(change.name)) pass_on(change);
    }
  }
  for (; !stored_closes_.empty() && stored_closes_[0].first <= start; stored_closes_.pop_front()) {
    do_tasks();
    pass_on(stored_closes_[0].second);
  }
}

}  // namespace ahead::client::mount
