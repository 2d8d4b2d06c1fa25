#include "client/fuse/lookup/dentry_tracker.h"

#include "client/fuse/caller/system_call.h"

namespace ahead::client::mount {
namespace {

using namespace std::chrono_literals;

// The kernel refuses to move a folder while a rename, or a change to the old parent, is under way.
constexpr int kTries = 400;
constexpr auto kPause = 5ms;

}  // namespace

DentryTracker::DentryTracker(Share& share, SelfAccess& self_access)
    : share_(share),
      self_access_(self_access),
      starter_([this](std::stop_token stop) { start_correctors(stop); }) {
  share_.client().hear_of_names([this](const Names& names) {
    for (const Name& name : names.names) saw({names.folder, name.name}, name.ino);
  });
  share_.client().hear_of_gaps([this] {
    const MutexLock lock(mutex_);
    news_lost_ = true;
    changed_.notify_all();
  });
}

DentryTracker::~DentryTracker() {
  share_.client().hear_of_names({});
  share_.client().hear_of_gaps({});
}

void DentryTracker::told(Ino folder, const Place& place) {
  const MutexLock lock(mutex_);
  Known& known = folders_[folder];
  if (known.times++ == 0) put(folder, place);
  if (known.place == place) return;
  put(folder, {});
  known.moved_at = Clock::now();
}

void DentryTracker::forgot(Ino folder, uint64_t times) {
  const MutexLock lock(mutex_);
  const auto found = folders_.find(folder);
  if (found == folders_.end()) return;
  // On a shared host the kernel's count includes what other users have told it.
  if ((found->second.times -= std::min(times, found->second.times)) > 0) return;
  put(folder, {});
  folders_.erase(found);
  changed_.notify_all();
}

void DentryTracker::renamed(const Place& from, const Place& to, bool exchanged) {
  const MutexLock lock(mutex_);
  renames_++;
  const Ino moved = take(from), displaced = take(to);
  if (moved != Ino::none) put(moved, to);
  if (displaced != Ino::none && exchanged) put(displaced, from);
  if (displaced != Ino::none && !exchanged) folders_.at(displaced).removed_from = to.folder;
}

void DentryTracker::removed(const Place& place) {
  const MutexLock lock(mutex_);
  if (const auto occupant = occupants_.find(place); occupant != occupants_.end())
    folders_.at(occupant->second).removed_from = place.folder;
}

bool DentryTracker::saw(const Place& place, Ino found) {
  const MutexLock lock(mutex_);
  const auto occupant = occupants_.find(place);
  if (occupant != occupants_.end() && occupant->second != found) doubt(take(place));
  const auto known = folders_.find(found);
  if (known == folders_.end()) return false;
  known->second.last_seen = place;
  if (known->second.place == place) return false;
  doubt(found);
  return true;
}

void DentryTracker::refused(const Place& place) {
  const MutexLock lock(mutex_);
  if (const auto occupant = occupants_.find(place); occupant != occupants_.end())
    doubt(occupant->second);
}

void DentryTracker::correct_now(Ino folder) {
  const auto patience = 1s + 8 * std::chrono::nanoseconds(share_.client().round_trip());
  MutexLock lock(mutex_);
  if (!folders_.contains(folder)) return;
  doubt(folder);
  std::deque<Ino>& doubtful = correctors_[volume_of(folder)].doubtful;
  std::erase(doubtful, folder);
  doubtful.push_front(folder);
  changed_.wait_for(lock, patience, [&, before = folders_[folder].tries]() AHEAD_REQUIRES(mutex_) {
    return !folders_.contains(folder) || folders_[folder].tries > before;
  });
}

bool DentryTracker::has_just_moved(Ino folder) {
  const MutexLock lock(mutex_);
  const auto known = folders_.find(folder);
  return known != folders_.end() && known->second.moved_at > Clock::now() - 1min;
}

Ino DentryTracker::removed_from(Ino folder) {
  const MutexLock lock(mutex_);
  const auto known = folders_.find(folder);
  return known == folders_.end() ? Ino::none : known->second.removed_from;
}

void DentryTracker::doubt(Ino folder) {
  if (std::exchange(folders_.at(folder).tries_left, kTries) > 0) return;
  correctors_[volume_of(folder)].doubtful.push_back(folder);
  changed_.notify_all();
}

// An empty place stands for one that is not known.
void DentryTracker::put(Ino folder, const Place& place) {
  Known& known = folders_.at(folder);
  take(known.place);
  if (place == Place{}) return;
  if (const Ino displaced = take(place); displaced != Ino::none) doubt(displaced);
  occupants_[known.last_seen = known.place = place] = folder;
}

Ino DentryTracker::take(const Place& place) {
  const auto occupant = occupants_.extract(place);
  if (!occupant) return Ino::none;
  folders_.at(occupant.mapped()).place = {};
  return occupant.mapped();
}

void DentryTracker::note_working_folders() {
  const std::set<Ino> working = working_folders(self_access_.device());
  std::map<Ino, Place> places;
  MutexLock lock(mutex_);
  for (Ino at : working) {
    while (folders_.contains(at) && places.emplace(at, folders_[at].place).second) {
      at = places[at].folder;
    }
  }
  for (const auto& [folder, place] : places) {
    if (place == Place{}) {
      doubt(folder);
    } else {
      correctors_[volume_of(place.folder)].unchecked[folder] = place;
    }
  }
}

void DentryTracker::check_places(const std::map<Ino, Place>& places) {
  StepWriter steps;
  for (const auto& [folder, place] : places)
    steps.add(Guess{Aspect::name, place.folder, place.name, uint64_t(folder)});
  std::ignore =
      share_.submit(std::move(steps)).get();  // if it fails, its verdict corrects the cache
  const MutexLock lock(mutex_);
  for (const auto& [folder, place] : places) {
    const bool stays = share_.cache().find_name(place.folder, place.name) == folder;
    if (!stays && folders_.contains(folder)) doubt(folder);
  }
}

void DentryTracker::start_correctors(std::stop_token stop) {
  const auto is_due = [](const auto& one) {
    return one.second.has_work() && !one.second.is_running;
  };
  MutexLock lock(mutex_);
  while (changed_.wait(lock, stop, [&]() AHEAD_REQUIRES(mutex_) {
    return news_lost_ || std::ranges::any_of(correctors_, is_due);
  }) && !stop.stop_requested()) {
    if (std::exchange(news_lost_, false)) {
      lock.unlock();
      note_working_folders();
      lock.lock();
      continue;
    }
    Corrector& corrector = std::ranges::find_if(correctors_, is_due)->second;
    try {
      corrector.thread =
          std::jthread([this, &corrector, stop] { correct_doubtful(corrector, stop); });
      corrector.is_running = true;
    } catch (const std::system_error&) {
      changed_.wait_for(lock, stop, kPause, [] { return false; });  // until a thread has ended
    }
  }
}

void DentryTracker::correct_doubtful(Corrector& corrector, std::stop_token stop) {
  MutexLock lock(mutex_);
  while ((corrector.is_running = corrector.has_work() && !stop.stop_requested())) {
    if (corrector.doubtful.empty()) {
      const std::map<Ino, Place> places = std::exchange(corrector.unchecked, {});
      lock.unlock();
      check_places(places);
      lock.lock();
      continue;
    }
    const Ino folder = corrector.doubtful.front();
    corrector.doubtful.pop_front();
    if (!folders_.contains(folder)) continue;
    // A doubt that arises meanwhile queues it again.
    const int tries_left = std::exchange(folders_[folder].tries_left, 0) - 1;
    const uint64_t renames = renames_;
    lock.unlock();
    Result<Place> place = correct(folder, tries_left == kTries - 1);
    lock.lock();
    if (place && renames != renames_) place = Error{EAGAIN};
    if (!folders_.contains(folder)) continue;
    Known& known = folders_[folder];
    known.tries++;
    if (Inode last; share_.cache().find_inode(folder, last) && last.links == 0)
      known.removed_from = last.parent;
    changed_.notify_all();
    if (place) {
      put(folder, *place);
    } else if (place.error().code == EAGAIN && tries_left > 0 && known.tries_left == 0) {
      doubt(folder);
      known.tries_left = tries_left;
      changed_.wait_for(lock, stop, kPause, [] { return false; });
    }
  }
}

bool DentryTracker::knows(Ino folder) {
  const MutexLock lock(mutex_);
  return folder == Ino::root || folders_.contains(folder);
}

Result<std::string> DentryTracker::path_of(Ino ino, bool fresh, Place* own) {
  Inode cached;
  if (share_.cache().find_inode(ino, cached) && cached.links == 0) return Error{ENOENT};
  Result<Inode> folder = share_.inode(ino, fresh);
  std::string path;
  while (folder && folder->ino != Ino::root && path.size() < kMaxPath) {
    if (folder->links == 0) return Error{path.empty() ? ENOENT : EAGAIN};
    const Result<Place> place = place_of(*folder);
    AHEAD_TRY(place);
    if (own && path.empty()) *own = *place;
    path.insert(0, "/" + place->name);
    folder = share_.inode(place->folder);
  }
  AHEAD_TRY(folder);
  return path;
}

// EAGAIN if another try may do better.
Result<Place> DentryTracker::correct(Ino ino, bool fresh) {
  Place own;
  const Result<std::string> path = path_of(ino, fresh, &own);
  AHEAD_TRY(path);
  const Result<Ino> found = self_access_.look_up(*path);
  if (!found || *found != ino) return Error{EAGAIN};
  return own;
}

Result<Place> DentryTracker::place_of(const Inode& folder) {
  for (const bool fresh : {false, true}) {
    const Result<Inode> parent = share_.inode(folder.parent, fresh);
    AHEAD_TRY(parent);
    const Result<std::vector<char>> names = share_.listing(*parent);
    if (!names && names.error().code == EACCES) return recall_place_of(folder);
    AHEAD_TRY(names);
    for (size_t at = 0; at < names->size();) {
      const auto& name = reinterpret_cast<const ListedName&>((*names)[at]);
      if (name.ino == folder.ino) return Place{folder.parent, std::string(name.name())};
      at += name.bytes();
    }
  }
  AHEAD_TRY(share_.inode(folder.ino, true));
  return Error{EAGAIN};
}

// Its parent cannot be listed, as is usual for the folder that holds everybody's homes. Then the
// user can reach it only by a name that they have given.
Result<Place> DentryTracker::recall_place_of(const Inode& folder) {
  MutexLock lock(mutex_);
  const auto known = folders_.find(folder.ino);
  if (known == folders_.end()) return Error{EACCES};
  Place place{folder.parent, known->second.last_seen.name};
  lock.unlock();
  const Result<Inode> found = share_.name(place.folder, place.name);
  AHEAD_TRY(found);
  if (found->ino != folder.ino) return Error{EACCES};
  return place;
}

}  // namespace ahead::client::mount
