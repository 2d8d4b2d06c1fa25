#include "run/supervisor/output/name_watch.h"

#include <sys/inotify.h>

#include "run/supervisor/start/region.h"

namespace ahead::run {
namespace {

struct Place {
  const Sink* sink;
  Ino folder;
  std::string_view name;
};

// The name that a change takes, if it guesses that this is free.
std::optional<Place> name_taken_by(const LocalChange& change) {
  const Mutation& mutation = change.mutation;
  if (change.action != Output::Action::change_local || !change.group) return std::nullopt;
  if (mutation.verb == Verb::create || mutation.verb == Verb::link)
    return Place{change.folder, mutation.folder, mutation.name};
  if (mutation.verb == Verb::rename && change.replaced == FileId{})
    return Place{change.to_folder, mutation.to_folder, mutation.to_name};
  return std::nullopt;
}

bool frees_name(const Mutation& mutation) {
  return mutation.verb == Verb::remove || mutation.verb == Verb::rename;
}

}  // namespace

void NameWatch::watch(const BatchRange& batch) {
  // The kernel joins equal events that follow each other. The last two kinds keep removals apart.
  constexpr uint32_t kEvents = IN_DELETE | IN_MOVED_FROM | IN_CREATE | IN_MOVED_TO;
  const std::lock_guard lock(mutex_);
  read_events();
  forget_confirmed();
  for_each_record(*batch.after, *batch.boundary, [&](Record& record) {
    Output* const output = record.as<Output>();
    const LocalChange* change = output ? as_local_change(*output) : nullptr;
    const std::optional<Place> place = change ? name_taken_by(*change) : std::nullopt;
    if (!place) return;
    if (!events_) events_ = Fd(::inotify_init1(IN_NONBLOCK | IN_CLOEXEC));
    Folder& folder = folders_[place->folder];
    if (folder.watch < 0) {
      const std::string path = "/proc/self/fd/" + std::to_string(place->sink->fd);
      folder.watch = ::inotify_add_watch(events_.get(), path.c_str(), kEvents);
      if (folder.watch >= 0) by_watch_[folder.watch] = &folder;
    }
    folder.last_creation = std::max(folder.last_creation, change->at);
    if (folder.watch >= 0) sent_at_[change->at] = events_heard_;
  });
}

void NameWatch::forget_confirmed() {
  const Position confirmed = job().journal.confirmed;
  sent_at_.erase(sent_at_.begin(), sent_at_.upper_bound(confirmed));
  uint64_t oldest = events_heard_;
  for (const auto& [creation, sent_at] : sent_at_) oldest = std::min(oldest, sent_at);
  for (auto next = folders_.begin(); next != folders_.end();) {
    Folder& folder = next->second;
    std::erase_if(folder.names, [&](const auto& name) {
      return name.second.freed_at <= oldest && name.second.own_removals == 0;
    });
    if (folder.last_creation > confirmed) {
      ++next;
      continue;
    }
    if (by_watch_.erase(folder.watch)) ::inotify_rm_watch(events_.get(), folder.watch);
    next = folders_.erase(next);
  }
}

void NameWatch::read_events() {
  alignas(inotify_event) char buffer[16 * kKiB];
  for (ssize_t got; events_ && (got = ::read(events_.get(), buffer, sizeof buffer)) > 0;) {
    for (const char* next = buffer; next < buffer + got;) {
      const auto& event = *reinterpret_cast<const inotify_event*>(next);
      next += sizeof event + event.len;
      events_heard_++;
      if (event.mask & IN_Q_OVERFLOW) events_lost_at_ = events_heard_;
      const auto folder = by_watch_.find(event.wd);
      if (folder == by_watch_.end()) continue;
      // The folder is gone, and a new one may get its inode number.
      if (event.mask & IN_IGNORED) {
        folder->second->watch = -1;
        by_watch_.erase(folder);
      } else if (event.mask & (IN_DELETE | IN_MOVED_FROM)) {
        Name& name = folder->second->names[event.name];
        name.own_removals > 0 ? void(name.own_removals--) : void(name.freed_at = events_heard_);
      }
    }
  }
}

// Our own removal is counted before it is made, since the main thread may read its event at once.
bool NameWatch::was_freed_by_outsider(const LocalChange& change) {
  const Mutation& mutation = change.mutation;
  const std::optional<Place> place = name_taken_by(change);
  const std::lock_guard lock(mutex_);
  is_removal_counted_ = false;
  if (place) {
    read_events();
    const auto sent_at = sent_at_.find(change.at);
    if (sent_at == sent_at_.end() || events_lost_at_ > sent_at->second) return true;
    const auto& names = folders_.at(place->folder).names;
    const auto name = names.find(place->name);
    if (name != names.end() && name->second.freed_at > sent_at->second) return true;
  }
  const auto folder = frees_name(mutation) ? folders_.find(mutation.folder) : folders_.end();
  is_removal_counted_ = folder != folders_.end() && folder->second.watch >= 0;
  if (is_removal_counted_) folder->second.names[std::string(mutation.name)].own_removals++;
  return false;
}

void NameWatch::note_failed(const LocalChange& change) {
  const std::lock_guard lock(mutex_);
  const auto folder = folders_.find(change.mutation.folder);
  if (!std::exchange(is_removal_counted_, false) || folder == folders_.end()) return;
  int& count = folder->second.names[std::string(change.mutation.name)].own_removals;
  count -= count > 0;
}

}  // namespace ahead::run
