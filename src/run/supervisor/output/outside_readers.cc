#include "run/supervisor/output/outside_readers.h"

#include <sys/inotify.h>

#include <vector>

namespace ahead::run {

bool OutsideReaders::watch(Sink& file, int fd) {
  // The kernel joins equal events that follow each other. The last two kinds keep opens apart.
  constexpr uint32_t kEvents = IN_OPEN | IN_ACCESS | IN_CLOSE;
  const std::lock_guard lock(mutex_);
  if (!events_) events_ = Fd(::inotify_init1(IN_NONBLOCK | IN_CLOEXEC));
  events_fd_ = events_.get();
  const std::string path = "/proc/self/fd/" + std::to_string(fd);
  const int watch = ::inotify_add_watch(events_.get(), path.c_str(), kEvents);
  if (watch >= 0) by_watch_[file.readers.number = watch] = {&file, file.readers.own_opens_done};
  return watch >= 0;
}

void OutsideReaders::forget(const Sink& file, const Pause&) {
  if (file.readers.watch != Sink::Readers::Watch::on) return;
  by_watch_.erase(file.readers.number);
  ::inotify_rm_watch(events_.get(), file.readers.number);
}

void OutsideReaders::hear() {
  const std::lock_guard lock(mutex_);
  if (events_) read_events();
}

void OutsideReaders::read_events() {
  // An open that is over has had its event, though perhaps one that it shares with another.
  std::vector<uint32_t> done;
  for (const auto& [watch, one] : by_watch_) done.push_back(one.file->readers.own_opens_done);
  bool has_lost_events = false;
  alignas(inotify_event) char buffer[16 * kKiB];
  for (ssize_t got; (got = ::read(events_.get(), buffer, sizeof buffer)) > 0;) {
    for (const char* next = buffer; next < buffer + got;) {
      const auto& event = *reinterpret_cast<const inotify_event*>(next);
      next += sizeof event + event.len;
      has_lost_events |= (event.mask & IN_Q_OVERFLOW) != 0;
      const auto found = by_watch_.find(event.wd);
      if (found != by_watch_.end() && event.mask & IN_OPEN) found->second.new_events++;
    }
  }
  const Time now = read_clock(CLOCK_REALTIME);
  for (size_t i = 0; auto& [watch, one] : by_watch_) {
    const uint32_t events = std::exchange(one.new_events, 0);
    const uint32_t expected = one.file->readers.own_opens_begun - one.own_opens;
    if (events > expected || has_lost_events) one.opened_at = now;
    one.own_opens = std::max(one.own_opens + std::min(events, expected), done[i++]);
  }
}

OutsideReaders::Watched* OutsideReaders::find(FileId id) {
  const auto found =
      std::ranges::find_if(by_watch_, [&](const auto& one) { return one.second.file->id == id; });
  return found == by_watch_.end() ? nullptr : &found->second;
}

bool OutsideReaders::judge(const LocalChange& change) {
  constexpr size_t kMostRemoved = 4096;
  const Mutation& mutation = change.mutation;
  const std::lock_guard lock(mutex_);
  if (change.action != Output::Action::change_local || change.sink->readers.number < 0) return true;
  Watched* const subject = &by_watch_.at(change.sink->readers.number);
  // Who has read the file that a name led to has read the old content of the one that it gets.
  const auto name = [&] {
    return std::tuple(change.folder->id.device, change.folder->id.inode,
                      std::string(mutation.name));
  };
  if (mutation.verb == Verb::remove && subject->opened_at >= mutation.time) {
    if (removed_.size() == kMostRemoved) removed_.clear();
    removed_[name()] = subject->opened_at;
  }
  if (mutation.verb == Verb::create) {
    if (const auto before = removed_.extract(name())) subject->opened_at = before.mapped();
  }
  Sink::Readers& readers = change.sink->readers;
  if (const Watched* replaced = change.replaced != FileId{} ? find(change.replaced) : nullptr) {
    subject->opened_at = std::max(subject->opened_at, replaced->opened_at);
    // An editor's new file has been written already, so failing the rename would not help.
    if (readers.stamped_at != 0 && replaced->opened_at >= readers.stamp)
      readers.late_through = change.at;
  }
  if (!change.stamps_file() || subject->opened_at < mutation.time) return true;
  // A process notes that it has seen the time and then reads this, so one of us sees the other.
  readers.late_through = change.at;
  return readers.stamped_at != change.at || !readers.stamp_was_seen;
}

}  // namespace ahead::run
