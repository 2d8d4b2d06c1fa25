#include "server/frontend/user_directory.h"

#include <condition_variable>
#include <deque>
#include <map>
#include <mutex>
#include <thread>

#include "base/log.h"
#include "base/threads.h"

namespace ahead::server {
namespace {

struct Follower {
  Principal holder;
  UserDirectory::Hear hear;
  std::optional<Identity> told;
};

struct Entry {
  std::optional<Account> account;
  Clock::time_point confirmed;   // when the look-up that gave the account began
  std::optional<Error> failure;  // of the latest look-up
  Clock::time_point asked;
  bool is_being_asked = false;
  std::vector<std::weak_ptr<Follower>> followers;
};

}  // namespace

class UserDirectory::State : public std::enable_shared_from_this<State> {
 public:
  State(Clock::duration refresh, LookUp look_up)
      : refresh_(refresh),
        lifetime_(refresh * 5 / 2),
        look_up_(std::move(look_up)),
        reviewer_([this](std::stop_token stop) { review_all(stop); }) {}

  void add(const std::shared_ptr<Follower>& follower) {
    const std::lock_guard lock(mutex_);
    if (is_stopped_) return;
    const uint32_t uid = follower->holder.user.uid;
    Entry& entry = entries_[uid];
    entry.followers.push_back(follower);
    review(uid, entry);
  }

  void stop() {
    std::unique_lock lock(mutex_);
    is_stopped_ = true;
    entries_.clear();
    queue_.clear();
    lock.unlock();
    reviewer_ = {};
  }

 private:
  void review_all(std::stop_token stop) {
    std::condition_variable_any never;
    std::unique_lock lock(mutex_);
    while (!never.wait_for(lock, stop, refresh_ / 20, [&] { return stop.stop_requested(); })) {
      for (auto& [uid, entry] : entries_) review(uid, entry);
      if (threads_ == 0 && !queue_.empty()) add_thread();
      std::erase_if(entries_, [this](const auto& it) {
        return it.second.followers.empty() && !it.second.is_being_asked && !is_current(it.second);
      });
    }
  }

  bool is_current(const Entry& entry) const {
    return entry.account && Clock::now() < entry.confirmed + lifetime_;
  }

  void review(uint32_t uid, Entry& entry) {
    std::erase_if(entry.followers, [](const auto& follower) { return follower.expired(); });
    if (entry.followers.empty()) return;
    const Clock::duration interval = entry.failure ? refresh_ / 10 : refresh_;
    if (!entry.is_being_asked &&
        (entry.asked == Clock::time_point() || Clock::now() >= entry.asked + interval)) {
      ask(uid, entry);
    }
    std::erase_if(entry.followers, [&](const auto& weak) {
      const std::shared_ptr<Follower> follower = weak.lock();
      return !follower || !tell(*follower, entry);
    });
  }

  // False if it has been refused, which is the last that it hears.
  bool tell(Follower& follower, const Entry& entry) const {
    const std::optional<Result<Identity>> identity = identity_of(follower, entry);
    if (!identity || (*identity && **identity == follower.told)) return true;
    if (*identity) follower.told = **identity;
    follower.hear(*identity);
    return bool(*identity);
  }

  // Empty while it is too early to say.
  std::optional<Result<Identity>> identity_of(const Follower& follower, const Entry& entry) const {
    const Principal& holder = follower.holder;
    if (is_current(entry)) {
      // A uid that has been given to somebody else must not lend the old holder their groups.
      if (holder.host || entry.account->name == holder.name) return entry.account->user;
      return Error{EACCES, concat("the directory says that uid ", holder.user.uid, " is ",
                                  entry.account->name, ", and not ", holder.name)};
    }
    const bool is_unknown = entry.failure && entry.failure->code == ENOENT;
    if (is_unknown && holder.host && holder.host->has_local_users) return holder.user;
    if (entry.failure) return *entry.failure;
    if (!follower.told && Clock::now() < entry.asked + refresh_ / 2) return std::nullopt;
    return Error{ETIMEDOUT, "the directory of users does not answer"};
  }

  void ask(uint32_t uid, Entry& entry) {
    entry.is_being_asked = true;
    entry.asked = Clock::now();
    queue_.push_back(uid);
    if (threads_ < kMaxDirectoryLookUps) add_thread();
  }

  // The caller serves other connections too, so it cannot wait out a shortage of threads.
  void add_thread() {
    threads_ += try_to_start_thread([self = shared_from_this()] { self->answer_queue(); });
  }

  void answer_queue() {
    std::unique_lock lock(mutex_);
    while (!queue_.empty()) {
      const uint32_t uid = queue_.front();
      queue_.pop_front();
      lock.unlock();
      const Clock::time_point began = Clock::now();
      Result<Account> account = look_up_(uid);
      lock.lock();
      const auto found = entries_.find(uid);
      if (found == entries_.end()) continue;
      Entry& entry = found->second;
      entry.is_being_asked = false;
      entry.failure = account ? std::nullopt : std::optional(account.error());
      if (account) entry.account = std::move(*account), entry.confirmed = began;
      review(uid, entry);
    }
    threads_--;
  }

  const Clock::duration refresh_, lifetime_;
  const LookUp look_up_;
  std::mutex mutex_;
  std::map<uint32_t, Entry> entries_;  // by uid
  std::deque<uint32_t> queue_;
  unsigned threads_ = 0;
  bool is_stopped_ = false;
  std::jthread reviewer_;
};

UserDirectory::UserDirectory(Clock::duration refresh, LookUp look_up)
    : state_(std::make_shared<State>(refresh, std::move(look_up))) {}

void UserDirectory::stop() { state_->stop(); }

std::shared_ptr<void> UserDirectory::follow(const Principal& holder, Hear hear) {
  const auto follower = std::make_shared<Follower>(Follower{holder, std::move(hear)});
  state_->add(follower);
  return follower;
}

}  // namespace ahead::server
