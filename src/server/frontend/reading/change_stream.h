#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <condition_variable>
#include <mutex>
#include <thread>

#include "base/clock.h"
#include "server/frontend/memory_budget.h"
#include "server/frontend/reading/notification.h"
#include "server/sequencer/change.h"
#include "server/sequencer/counters.h"
#include "server/store/handles.h"
#include "server/store/store.h"
#include "wire/net/connection.h"

namespace ahead::server {

// Tells those who watch a folder what changed in it, on a thread of its own. A folder's changes
// are merged into one message, which its watchers share; the more that cost, the longer the folder
// then rests. Nobody waits for it, and what does not fit a watcher's backlog or a budget is
// dropped.
class ChangeStream {
 public:
  struct Watcher {
    std::shared_ptr<Connection> connection;
    SessionId session{};
    std::shared_ptr<Handles> handles;
    Identity user;
    std::shared_ptr<MemoryBudget::Watches> of_user;
    std::function<bool(const Message&)> offer;  // sends it, unless its user has too much unread
    // The stream's own.
    std::vector<Ino> folders;
  };

  ChangeStream(Store& store, Log& log, Counters& counters);
  ~ChangeStream() { stop(); }

  // Safe on any thread, and quick.
  void publish(std::vector<std::string> changes);  // each an encoded Change, which the store has
  void watch(std::shared_ptr<Watcher> watcher, std::vector<Ino> folders);
  void forget(std::shared_ptr<Watcher> watcher) { watch(std::move(watcher), {}); }
  void stop();

 private:
  struct Inbox {
    std::vector<std::pair<std::shared_ptr<Watcher>, std::vector<Ino>>> watches;
    std::vector<std::string> changes;
    size_t bytes = 0;
    bool overflowed = false;
  };
  // One folder's changes since its last message.
  struct News {
    size_t items() const { return names.names.size() + inodes.size() + closed.size(); }

    std::optional<SessionId> sole_author;
    Names names;                        // in order, so the last of a name holds
    absl::btree_map<Ino, bool> inodes;  // and whether the content changed
    absl::btree_map<Ino, ClosedFile> closed;
  };

  void run();
  void update_watches(const std::shared_ptr<Watcher>& watcher, const std::vector<Ino>& folders);
  void merge(Change& change);
  bool has_news_due(Clock::time_point now);
  // False if this server is too far behind to know who may still be told.
  bool catch_up();
  void announce_due(Clock::time_point now);
  // Returns what it cost.
  uint64_t announce(const State& state, Ino folder, News& news);
  void note_missed(Watcher* watcher);
  void tell_missed();

  Store& store_;
  Log& log_;
  Counters& counters_;

  std::mutex mutex_;
  std::condition_variable changed_, answered_;
  Inbox inbox_;
  bool stopping_ = false;
  uint64_t rounds_ = 0;            // of catch_up()
  std::optional<bool> caught_up_;  // in the latest

  // The thread's.
  absl::flat_hash_set<std::shared_ptr<Watcher>> watchers_;
  absl::flat_hash_map<Ino, absl::flat_hash_set<Watcher*>> audiences_;
  absl::flat_hash_set<Watcher*> missed_;
  absl::flat_hash_map<Ino, News> news_;
  absl::flat_hash_map<Ino, Clock::time_point> resting_until_;
  uint64_t spent_ = 0;  // in this second
  std::thread thread_;
};

}  // namespace ahead::server
