// Bounds the memory that one user's large messages take in this server, over all that user's
// connections. A user may open a thousand of them and begin a 32 MiB message on each, or send a few
// compressed kilobytes that expand to as much.
//
// A message counts from its first frames until it has been answered. Over the budget the server
// stops reading large messages from that user, so TCP slows the senders and nothing is refused.
// If the whole budget is in half-received messages, waiting would free nothing. So then one
// connection at a time has an overdraft, until it has finished a message.
//
// It also counts the time that connection threads spend on a user's costly messages, since each of
// those threads serves many users. A user gets half of one thread.
//
// And it counts the answers that the user has yet to read, for ConnectionHandler to act on.
//
// One mutex guards everything else. `wake` is called without it.
#pragma once

#include <absl/container/node_hash_map.h>

#include <atomic>
#include <cstdint>
#include <functional>
#include <mutex>
#include <vector>

#include "base/clock.h"
#include "base/limits.h"

namespace ahead::server {

class MemoryBudget {
  struct User;

 public:
  // The folders that a user watches on all their connections, which the ChangeStream counts.
  struct Watches {
    std::atomic<size_t> all = 0;
    std::atomic<size_t> queued = 0;  // of those, the ones that it has yet to take in
  };

  // One connection's part of its user's budget. Safe on any thread.
  class Account {
   public:
    // After hold_partial() has said no, `wake` is called once it is worth asking again.
    Account(MemoryBudget& budget, uint32_t uid, std::function<void()> wake);
    Account(const Account&) = delete;
    ~Account();

    // Sets how much the connection holds of messages that are not yet whole. False, and nothing
    // changes, if that is more than before and there is no room.
    bool hold_partial(size_t bytes);
    // For whole messages, which are in memory already.
    void add_unanswered(ptrdiff_t bytes);

    void add_unsent(ptrdiff_t bytes);
    size_t unsent() const { return unsent_; }
    size_t unsent_to_user() const;

    void charge_time(Clock::time_point began, Clock::time_point ended);
    // The user's next costly message must wait until then.
    Clock::time_point rests_until() const;

    const std::shared_ptr<Watches>& watches() const;

    bool is_exhausted() const;
    bool has_overdraft() const;

   private:
    void wake_others(std::unique_lock<std::mutex>& lock);

    MemoryBudget& budget_;
    User& user_;
    const std::function<void()> wake_;
    size_t partial_ = 0, unanswered_ = 0;
    std::atomic<size_t> unsent_ = 0;
    bool waiting_ = false;
  };

  explicit MemoryBudget(size_t bytes_per_user = kUserMessageBytes) : limit_(bytes_per_user) {}

 private:
  struct User {
    size_t partial = 0, unanswered = 0;
    std::atomic<size_t> unsent = 0;
    const std::shared_ptr<Watches> watches = std::make_shared<Watches>();
    const Account* overdrawn = nullptr;
    std::vector<Account*> waiting;
    Clock::time_point paid_by;  // when the time that it has taken will have been made up for
  };

  User& user(uint32_t uid);

  const size_t limit_;
  std::mutex mutex_;
  absl::node_hash_map<uint32_t, User> users_;  // an administrator issues each, so they are few
};

}  // namespace ahead::server
