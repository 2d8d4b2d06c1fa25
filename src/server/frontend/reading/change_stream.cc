#include "server/frontend/reading/change_stream.h"

#include <algorithm>

namespace ahead::server {
namespace {

using namespace std::chrono_literals;

// What a message costs the budget, whatever it holds, and for each inode or name in it.
constexpr uint64_t kMessageCost = 1024, kItemCost = 100;
constexpr uint64_t kMostCost = 16 * kMiB;  // of one message to all its watchers
constexpr size_t kMostItems = 20'000;      // in one message

}  // namespace

ChangeStream::ChangeStream(Store& store, Log& log, Counters& counters)
    : store_(store), log_(log), counters_(counters), thread_([this] { run(); }) {}

void ChangeStream::publish(std::vector<std::string> changes) {
  std::lock_guard lock(mutex_);
  for (std::string& change : changes) {
    // Dropping all that follows keeps the versions of a folder's changes contiguous.
    inbox_.overflowed = (inbox_.bytes += change.size()) > kMaxQueuedChangeBytes;
    if (!inbox_.overflowed) inbox_.changes.push_back(std::move(change));
  }
  changed_.notify_one();
}

void ChangeStream::watch(std::shared_ptr<Watcher> watcher, std::vector<Ino> folders) {
  watcher->of_user->all += folders.size();
  watcher->of_user->queued += folders.size();
  std::lock_guard lock(mutex_);
  if (!stopping_) inbox_.watches.emplace_back(std::move(watcher), std::move(folders));
  changed_.notify_one();
}

void ChangeStream::stop() {
  {
    std::lock_guard lock(mutex_);
    stopping_ = true;
    inbox_ = {};
  }
  changed_.notify_one();
  answered_.notify_one();
  if (thread_.joinable()) thread_.join();
  watchers_.clear();
}

void ChangeStream::run() {
  pthread_setname_np(pthread_self(), "changes");
  for (Clock::time_point second = Clock::now();;) {
    Inbox inbox;
    {
      std::unique_lock lock(mutex_);
      changed_.wait_for(lock, news_.empty() ? 1s : 5ms,
                        [&] { return stopping_ || inbox_.bytes > 0 || !inbox_.watches.empty(); });
      if (stopping_) return;
      std::swap(inbox, inbox_);
    }
    const Clock::time_point start = Clock::now();
    if (start >= second + 1s) {
      second = start;
      spent_ = 0;
      absl::erase_if(resting_until_, [&](const auto& item) { return item.second < start; });
      tell_missed();
    }
    for (const auto& [watcher, folders] : inbox.watches) update_watches(watcher, folders);
    for (const std::string& bytes : inbox.changes) {
      if (watchers_.empty()) break;
      if (auto change = decode<Change>(bytes)) merge(*change);
    }
    const Clock::duration merging = Clock::now() - start;
    const bool may_announce = has_news_due(start) && catch_up();
    const Clock::time_point resumed = Clock::now();
    if (may_announce) announce_due(start);
    if (inbox.overflowed) {
      news_.clear();
      for (const auto& watcher : watchers_) note_missed(watcher.get());
    }
    // The busier it is, the more each round merges.
    std::this_thread::sleep_for(
        std::clamp<Clock::duration>(merging + (Clock::now() - resumed), 1ms, 100ms));
  }
}

void ChangeStream::update_watches(const std::shared_ptr<Watcher>& watcher,
                                  const std::vector<Ino>& folders) {
  if (!folders.empty()) {
    watchers_.insert(watcher);
    watcher->of_user->queued -= folders.size();
    for (const Ino folder : folders) {
      if (audiences_[folder].insert(watcher.get()).second) {
        watcher->folders.push_back(folder);
      } else {
        watcher->of_user->all--;
      }
    }
    return;
  }
  watcher->of_user->all -= watcher->folders.size();
  for (const Ino folder : std::exchange(watcher->folders, {})) {
    const auto audience = audiences_.find(folder);
    audience->second.erase(watcher.get());
    if (!audience->second.empty()) continue;
    audiences_.erase(audience);
    news_.erase(folder);
  }
  missed_.erase(watcher.get());
  watchers_.erase(watcher);
}

void ChangeStream::merge(Change& change) {
  const auto news_of = [&](Ino folder) -> News* {
    if (!audiences_.contains(folder)) return nullptr;
    const auto [at, added] = news_.try_emplace(folder, News{change.author});
    if (at->second.sole_author != change.author) at->second.sole_author.reset();
    return at->second.items() > kMostItems ? nullptr : &at->second;
  };
  for (Names& names : change.names) {
    News* const news = news_of(names.folder);
    if (!news) continue;
    // A batch too large to be announced leaves a gap, which no list of changes may span.
    if (news->names.names.empty() || news->names.version != names.previous) {
      news->names = std::move(names);
    } else {
      news->names.version = names.version;
      std::ranges::move(names.names, std::back_inserter(news->names.names));
    }
  }
  for (const Change::Touched& touched : change.inodes) {
    if (News* const news = news_of(touched.folder)) news->inodes[touched.ino] |= touched.content;
  }
  for (const ClosedFile& file : change.closed) {
    if (News* const news = news_of(file.folder)) news->closed[file.ino] = file;
  }
}

bool ChangeStream::has_news_due(Clock::time_point now) {
  // Most news is of a folder that only its author watches.
  absl::erase_if(news_, [this](const auto& item) {
    const auto is_author = [&](Watcher* one) { return one->session == item.second.sole_author; };
    return std::ranges::all_of(audiences_.at(item.first), is_author);
  });
  return std::ranges::any_of(news_,
                             [&](const auto& item) { return resting_until_[item.first] <= now; });
}

bool ChangeStream::catch_up() {
  std::unique_lock lock(mutex_);
  const uint64_t round = ++rounds_;
  caught_up_.reset();
  lock.unlock();
  log_.catch_up([this, round](bool current) {
    const std::lock_guard lock(mutex_);
    if (round == rounds_) caught_up_ = current;
    answered_.notify_one();
  });
  lock.lock();
  answered_.wait_for(lock, 1s, [this] { return stopping_ || caught_up_; });
  return caught_up_.value_or(false);
}

void ChangeStream::announce_due(Clock::time_point now) {
  std::shared_ptr<const State> state;
  absl::erase_if(news_, [&](auto& item) {
    auto& [folder, news] = item;
    Clock::time_point& until = resting_until_[folder];
    if (until > now) return false;
    if (!state) state = store_.snapshot();
    until =
        now + Clock::duration(1s) * announce(*state, folder, news) / kFolderChangeBytesPerSecond;
    return true;
  });
}

uint64_t ChangeStream::announce(const State& state, Ino folder, News& news) {
  // Anybody can ask to watch any number. Those who may not hear the news must not even be told that
  // they have missed some.
  Notification notification(state, folder, store_.point());
  std::vector<Watcher*> audience;
  for (Watcher* const watcher : audiences_.at(folder)) {
    if (watcher->session != news.sole_author &&
        notification.may_hear(watcher->user, *watcher->handles)) {
      audience.push_back(watcher);
    }
  }
  if (audience.empty()) return 0;

  const uint64_t left = kChangeBytesPerSecond - std::min(spent_, kChangeBytesPerSecond);
  const uint64_t allowed = std::min(left, kMostCost) / audience.size();
  const uint64_t least = kMessageCost + news.items() * kItemCost;
  if (least > allowed || news.items() > kMostItems) {
    for (Watcher* const watcher : audience) note_missed(watcher);
    // Resting as long as if it had been sent keeps a folder that is this hot from sending scraps.
    return std::min(least * audience.size(), kFolderChangeBytesPerSecond);
  }
  notification.fill(std::move(news.names), news.inodes,
                    std::min<uint64_t>(allowed - least, kReplyTargetBytes));
  notification.add_closes(news.closed);
  uint64_t cost = 0;
  for (Watcher* const watcher : audience) {
    const Message* const message = notification.for_user(watcher->user, *watcher->handles);
    if (!message) continue;
    if (watcher->connection->queued_bytes() >= 2 * kSendBacklogBytes || !watcher->offer(*message)) {
      note_missed(watcher);
      continue;
    }
    cost += kMessageCost + message->payload().size();
    counters_.changes_sent++;
  }
  spent_ += cost;
  return cost;
}

void ChangeStream::note_missed(Watcher* watcher) {
  missed_.insert(watcher);
  counters_.changes_dropped++;
}

void ChangeStream::tell_missed() {
  const Message notice(encode(ToClient{Changes{.missed = true}}));
  absl::erase_if(missed_, [&](Watcher* watcher) {
    return !watcher->connection->backlogged() && watcher->offer(notice);
  });
}

}  // namespace ahead::server
