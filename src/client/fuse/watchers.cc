#include "client/fuse/watchers.h"

#include <dirent.h>

#include "client/fuse/operations.h"

namespace ahead::client::mount {
namespace {

using namespace std::chrono_literals;
using Kind = SavedChange::Kind;

constexpr size_t kMostNews = 100'000;  // beyond which they count as a gap
constexpr auto kPauseForFileInUse = 100ms;
constexpr auto kLatestClose = 2s;
constexpr int kTriesForFileInUse = 50;
// A look through /proc is followed by a rest of so many times its cost, with and without news.
constexpr int kLeastRest = 30, kLongestRest = 500;
constexpr auto kLeastIdleRest = 5s;

std::chrono::nanoseconds processor_time() {
  timespec used{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &used);
  return std::chrono::seconds(used.tv_sec) + std::chrono::nanoseconds(used.tv_nsec);
}

}  // namespace

void Watchers::begin() {
  if (mount_.host) return;
  latest_look_ = Clock::now() + kLeastIdleRest;
  thread_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
  mount_.share.client().hear_of_changes(std::bind_front(&Watchers::hear, this));
}

Watchers::~Watchers() { mount_.share.client().hear_of_changes({}); }

void Watchers::Watch::put(const std::string& name, const Entry& entry) {
  if (const auto old = entries.extract(name)) names.erase({old.mapped().ino, name});
  if (entry.ino == Ino::none) return;
  entries[name] = entry;
  names.emplace(entry.ino, name);
}

// The servers send a folder's changes once they have told of its names. They have had no need to
// for one that was empty, and they forget a client's folders if it has very many.
Result<Watchers::Watch> Watchers::watch_on(const Inode& inode) {
  Watch watch{.since = Clock::now(), .inode = inode};
  Client& client = mount_.share.client();
  if (inode.is_folder()) client.follow(inode.ino);
  if (inode.is_folder() && inode.size == 0)
    AHEAD_TRY(client.want({.kind = Want::Kind::listing, .fresh = true, .ino = inode.ino}));
  const auto listing = inode.is_folder() ? mount_.share.listing(inode) : std::vector<char>();
  AHEAD_TRY(listing);
  for (size_t at = 0; at < listing->size();) {
    const auto& name = reinterpret_cast<const ListedName&>((*listing)[at]);
    Inode file;
    const bool is_cached = mount_.share.cache().find_inode(name.ino, file);
    watch.put(std::string(name.name()),
              {name.ino, name.type == DT_DIR, is_cached ? file.version : 0});
    at += name.bytes();
  }
  return watch;
}

void Watchers::note_watch(const Inode& inode) {
  if (mount_.host) return;
  Result<Watch> watch = watch_on(inode);
  const std::lock_guard lock(mutex_);
  // If not, it is tried again once it has been found in /proc.
  if (watch) new_watches_.try_emplace(inode.ino, std::move(*watch));
}

void Watchers::hear(std::vector<SavedChange> changes) {
  if (changes.empty()) return;
  const std::lock_guard lock(mutex_);
  if (changes.front().is_by_mount && !has_watches_ && new_watches_.empty()) return;
  if (news_.size() > kMostNews) news_.clear(), changes = {{.kind = Kind::gap}};
  const Clock::time_point now = Clock::now();
  for (SavedChange& change : changes) news_.push_back({std::move(change), now});
  has_news_.notify_one();
}

void Watchers::take_news() {
  std::unique_lock lock(mutex_);
  std::vector<News> all = std::exchange(news_, {});
  for (auto& [ino, watch] : std::exchange(new_watches_, {}))
    watches_.try_emplace(ino, std::move(watch)).first->second.noted = Clock::now();
  has_watches_ = !watches_.empty();
  lock.unlock();

  if (Clock::now() >= next_try_) {
    for (News& news : std::exchange(postponed_, {})) announce_name(std::move(news));
    next_try_ = Clock::now() + kPauseForFileInUse;
  }
  for (News& news : all) {
    const SavedChange& change = news.change;
    const bool may_be_watched =
        change.kind == Kind::gap || (!change.is_by_mount && mount_.dentries.knows(change.folder));
    if (!pass_on(news) && may_be_watched && unclaimed_.size() < kMostNews)
      unclaimed_.push_back(std::move(news));
  }
}

void Watchers::run(const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    std::unique_lock lock(mutex_);
    const Clock::time_point look = unclaimed_.empty() ? latest_look_ : earliest_look_;
    has_news_.wait_until(lock, stop, postponed_.empty() ? look : std::min(look, next_try_),
                         [this] { return !news_.empty(); });
    lock.unlock();
    take_news();
    if (stop.stop_requested() ||
        Clock::now() < (unclaimed_.empty() ? latest_look_ : earliest_look_))
      continue;
    const Clock::time_point start = Clock::now();
    const std::set<Ino> found = look_for_watches(stop);
    for (const News& news : std::exchange(unclaimed_, {})) {
      if (found.contains(news.change.folder) || found.contains(news.change.ino)) {
        pass_on(news);
      } else if (news.at > start) {
        unclaimed_.push_back(news);  // the look may have passed its watcher too early
      }
      if (news.change.kind != Kind::gap) continue;
      // It is not known what their watchers have seen, so those are only told to look.
      for (const Ino ino : found) {
        const Inode& inode = watches_.at(ino).inode;
        pass_on({{.kind = Kind::attributes,
                  .ino = ino,
                  .is_folder = inode.is_folder(),
                  .version = inode.version}});
      }
    }
  }
}

std::set<Ino> Watchers::look_for_watches(const std::stop_token& stop) {
  const std::chrono::nanoseconds before = processor_time();
  const Clock::time_point start = Clock::now();
  // With a million descriptors that takes many seconds, in which known watches must still hear.
  std::set<Ino> found = watched_inodes(mount_.self_access.device(), geteuid(), [&] {
    take_news();
    return !stop.stop_requested();
  });
  const std::chrono::nanoseconds cost = processor_time() - before;
  earliest_look_ = start + kLeastRest * cost;
  latest_look_ = start + kLeastIdleRest + kLongestRest * cost;
  // The kernel adds a watch only after its look-up has been answered.
  std::erase_if(watches_, [&](const auto& watch) {
    return !found.contains(watch.first) && watch.second.noted < start - 1min;
  });
  std::erase_if(found, [&](Ino ino) {
    if (watches_.contains(ino) || ino == kByInodeIno) return true;
    const Result<Inode> inode = mount_.share.inode(ino);
    Result<Watch> watch = inode ? watch_on(*inode) : inode.error();
    if (watch) (watches_[ino] = std::move(*watch)).since = {};
    return !watch;
  });
  const std::lock_guard lock(mutex_);
  has_watches_ = !watches_.empty();
  return found;
}

Watchers::Watch* Watchers::watch_for(const News& news, Ino ino) {
  const auto found = watches_.find(ino);
  return found != watches_.end() && found->second.since <= news.at ? &found->second : nullptr;
}

bool Watchers::pass_on(const News& news) {
  const SavedChange& change = news.change;
  Watch* const folder = watch_for(news, change.folder);
  if (change.kind == Kind::gap) {
    catch_up();
  } else if (change.kind == Kind::name) {
    pass_on_name(news, folder);
  } else {
    // News of a close is slow, so a young watch could hear of one from before it was set.
    const auto if_concerned = [&](Watch* watch) -> Watch* {
      if (!watch || news.at > watch->since + kLatestClose) return watch;
      if (change.kind == Kind::content) watch->written_early.insert(change.ino);
      return change.kind != Kind::close || watch->written_early.contains(change.ino) ? watch
                                                                                     : nullptr;
    };
    pass_on_change(change, if_concerned(folder), if_concerned(watch_for(news, change.ino)));
  }
  return watches_.contains(change.folder);
}

// An echo fails only if what it tells of has changed again, which is further news.
void Watchers::pass_on_name(News news, Watch* folder) {
  SavedChange& change = news.change;
  if (folder) {
    const auto told = folder->entries.find(change.name);
    if (told != folder->entries.end() && told->second.ino != change.ino) {
      change.was_last_name &= change.before == told->second.ino;
      change.before = told->second.ino;
      change.was_folder = told->second.is_folder;
    }
    folder->put(change.former_name, {});
    folder->put(change.name, {change.ino, change.is_folder, change.version});
  }
  if (change.is_by_mount) return;
  const Ino left = change.before != change.ino ? change.before.value_or(Ino::none) : Ino::none;
  const bool was_watched = watch_for(news, left), has_ended = was_watched && change.was_last_name;
  if (was_watched && !change.was_folder) std::ignore = mount_.echoes.change(left, Kind::attributes);
  const bool has_gone = change.ino == Ino::none
                            ? change.before != Ino::none
                            : left != Ino::none && (change.was_folder || change.is_folder);
  if (has_ended || (folder && has_gone)) {
    if (change.was_folder && !change.was_last_name) mount_.dentries.correct_now(left);
    std::ignore = echo_in(change.folder, [&](const Echoes::Folder& at) {
      return mount_.echoes.removed_name(at, change.name, change.was_folder,
                                        has_ended ? left : Ino::none);
    });
  }
  if (folder && change.ino != Ino::none) announce_name(std::move(news));
}

void Watchers::announce_name(News news) {
  const SavedChange& change = news.change;
  if (news.tries > 0 && mount_.share.cache().find_name(change.folder, change.name) != change.ino)
    return;
  if (change.is_folder) mount_.dentries.correct_now(change.ino);
  const Status told = echo_in(change.folder, [&](const Echoes::Folder& at) {
    Status named = mount_.echoes.new_name(at, change.name, change.is_folder, change.former_name);
    if (named || named.error().code != EBUSY || news.tries > 0) return named;
    // Most watchers look at a name whatever they hear of it.
    if (!change.former_name.empty())
      std::ignore = mount_.echoes.removed_name(at, change.former_name, change.is_folder);
    std::ignore = mount_.echoes.change(at, change.name, change.ino, Kind::attributes);
    return named;
  });
  news.change.former_name.clear();
  if (!told && told.error().code == EBUSY && !change.is_folder && ++news.tries < kTriesForFileInUse)
    postponed_.push_back(std::move(news));
}

void Watchers::pass_on_change(const SavedChange& change, Watch* folder, Watch* own) {
  const bool is_close = change.kind == Kind::close;
  if (Inode now; is_close && mount_.share.cache().find_inode(change.ino, now) &&
                 now.content_version > change.version)
    return;  // somebody is writing it again
  const auto tell = [&](Ino in, const std::string& name) {
    return change.is_by_mount || echo_in(in, [&](const Echoes::Folder& at) {
             return mount_.echoes.change(at, name, change.ino, change.kind);
           });
  };
  bool is_told = change.is_by_mount;
  if (folder) {
    for (auto name = folder->names.lower_bound({change.ino, ""});
         name != folder->names.end() && name->first == change.ino; ++name) {
      if (!is_close) folder->entries.at(name->second).version = change.version;
      is_told |= tell(change.folder, name->second);
    }
  }
  if (!own) return;
  if (!is_close) own->inode.version = change.version;
  if (!is_told && change.is_folder) tell(change.ino, ".");
  if (!is_told && !change.is_folder) std::ignore = mount_.echoes.change(change.ino, change.kind);
}

// An IDE watches thousands of folders, so many are asked for at once.
void Watchers::catch_up() {
  constexpr size_t kAtOnce = 32;
  for (auto next = watches_.begin(); next != watches_.end();) {
    std::vector<std::pair<Watch*, std::future<Status>>> asked;
    for (; next != watches_.end() && asked.size() < kAtOnce; ++next) {
      const Want want{
          .kind = next->second.inode.is_folder() ? Want::Kind::listing : Want::Kind::inode,
          .fresh = true,
          .ino = next->first};
      asked.emplace_back(&next->second, std::async(&Client::want, &mount_.share.client(), want));
    }
    for (auto& [watch, answer] : asked) {
      Inode inode;
      if (!answer.get() || !mount_.share.cache().find_inode(watch->inode.ino, inode)) continue;
      if (const Result<Watch> now = watch_on(inode)) compare(*watch, *now);
    }
  }
}

void Watchers::compare(const Watch& told, const Watch& now) {
  const Ino ino = now.inode.ino;
  std::vector<SavedChange> changes;
  if (!now.inode.is_folder() && now.inode.version != told.inode.version)
    changes.push_back({.kind = Kind::content, .ino = ino, .version = now.inode.version});
  for (const auto& [name, entry] : told.entries) {
    if (!now.entries.contains(name))
      changes.push_back({.kind = Kind::name, .folder = ino, .name = name});
  }
  for (const auto& [name, entry] : now.entries) {
    const auto old = told.entries.find(name);
    const bool is_new = old == told.entries.end() || old->second.ino != entry.ino;
    if (is_new)
      changes.push_back({.kind = Kind::name,
                         .folder = ino,
                         .ino = entry.ino,
                         .is_folder = entry.is_folder,
                         .name = name});
    if (!entry.is_folder && (is_new || old->second.version != entry.version))
      changes.push_back(
          {.kind = Kind::content, .folder = ino, .ino = entry.ino, .version = entry.version});
  }
  for (SavedChange& change : changes) pass_on({std::move(change), Clock::now()});
}

Status Watchers::echo_in(Ino folder, const std::function<Status(const Echoes::Folder&)>& echo) {
  std::optional<std::string> unkept;
  std::optional<std::string>& path = watches_.contains(folder) ? watches_.at(folder).path : unkept;
  if (Status told = path ? echo({folder, *path}) : Error{ESTALE};
      told || told.error().code != ESTALE)
    return told;
  const Result<std::string> found = mount_.dentries.path_of(folder);
  AHEAD_TRY(found);
  return echo({folder, path.emplace(*found)});
}

}  // namespace ahead::client::mount
