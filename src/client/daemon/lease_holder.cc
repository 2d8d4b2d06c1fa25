#include "client/daemon/lease_holder.h"

#include <asio/post.hpp>

namespace ahead::client {
namespace {

// With slack for a clock that runs slower than the server's.
constexpr Time kTrustedFor = kReadLeaseNanoseconds * 9 / 10;
constexpr Time kAskEvery = kReadLeaseNanoseconds / 4;
constexpr uint32_t kBusyCallsPerSecond = 100;
constexpr Time kIdleAfter = kSecond / 10;
// What has just changed is likely to change again, and its writer should not wait each time.
constexpr Time kSettledAfter = kSecond;
// But one change to what had been still, as to a tree's top folder, must not slow every path.
constexpr Time kSettledAgainAfter = 30 * kMillisecond;
constexpr size_t kMaxNeighbours = 1000, kMaxPerQuestion = 4000;
constexpr uint64_t kMaxListedNames = 10'000;

// Unlike the steady clock, it counts the time for which the machine was suspended.
Time time_since_boot() {
  timespec now;
  clock_gettime(CLOCK_BOOTTIME, &now);
  return now.tv_sec * kSecond + now.tv_nsec;
}

}  // namespace

bool LeaseHolder::covers(std::span<const Guess> guesses) {
  if (link_.timing().round_trip() > kReadLeaseNanoseconds / 2) return false;
  const auto is_elsewhere = [](const Guess& guess) { return volume_of(guess) != VolumeId::root; };
  if (std::ranges::any_of(guesses, is_elsewhere)) return false;
  const std::lock_guard lock(mutex_);
  const Time now = time_since_boot();
  if (!is_worth_asking(now)) return false;
  if (!std::exchange(asking_, true)) asio::post(io_, [this] { ask(); });
  bool all = true;
  for (const Guess& guess : guesses) {
    if (covers(guess)) continue;
    if (wanted_.size() < kMaxPerQuestion) wanted_.insert(guess.ino);
    all = false;
  }
  return all && now < until_;
}

bool LeaseHolder::covers(const Guess& guess) const {
  const CacheView cache = fetcher_.cache().view();
  const auto leased = leased_.find(guess.ino);
  Inode inode;
  if (leased == leased_.end() || !cache.find_inode(guess.ino, inode) ||
      inode.version != leased->second) {
    return false;
  }
  if (guess.aspect != Aspect::name) return version_of(inode, guess.aspect) == guess.value;
  if (guess.name == "..") return inode.parent == Ino{guess.value};
  // A listing that is exact before and after was so in between.
  const auto is_exact = [&] { return cache.listed_version(inode.ino) == inode.content_version; };
  return is_exact() && cache.find_name(inode.ino, guess.name) == Ino{guess.value} && is_exact();
}

bool LeaseHolder::is_worth_asking(Time now) {
  last_call_ = now;
  if (now - counted_since_ > kSecond) counted_since_ = now, calls_ = 0;
  return ++calls_ > kBusyCallsPerSecond || asking_;
}

void LeaseHolder::ask() {
  const Time now = time_since_boot();
  RenewLeases question;
  if (const std::lock_guard lock(mutex_); now - last_call_ > kIdleAfter) {
    asking_ = false;
    return;
  } else {
    for (const Ino ino : std::exchange(wanted_, {})) add_with_neighbours(ino, question);
  }
  link_.ask(question, Lane::urgent, [this, question, now](Reply reply) {
    if (reply.renewal) hear(question, *reply.renewal, now);
    timer_.expires_after(std::chrono::nanoseconds(now + kAskEvery - time_since_boot()));
    timer_.async_wait([this](std::error_code cancelled) {
      if (!cancelled) ask();
    });
  });
}

void LeaseHolder::add_with_neighbours(Ino ino, RenewLeases& question) {
  const Index& index = fetcher_.cache().index();
  Inode inode;
  if (!index.view().find_inode(ino, inode)) return;
  const size_t before = question.inodes.size();
  add(inode, question);
  if (inode.is_folder()) {
    const bool is_settled = leased_.contains(ino) || question.inodes.size() > before;
    if (!is_settled || inode.size > kMaxListedNames || index.view().listed_version(ino)) return;
    if (!listing_.insert(ino).second) return;
    // One that may not be listed is not asked for again.
    return fetcher_.fetch({FetchListing{ino}, Lane::bulk}, [this, ino](Fetcher::Outcome& outcome) {
      if (outcome.error != EACCES) listing_.erase(ino);
    });
  }
  const auto home = index.last_known(index.home_of(ino));
  if (question.inodes.size() == before || !home || home->size > kMaxNeighbours) return;
  index.for_each_name(home->ino, [&](const NameFact& name) {
    if (name.ino != ino && index.view().find_inode(name.ino, inode)) add(inode, question);
  });
}

void LeaseHolder::add(const Inode& inode, RenewLeases& question) {
  if (volume_of(inode.ino) != VolumeId::root) return;
  const Time age = wall_time().count() + link_.timing().clock_offset() - inode.ctime;
  const auto leased = leased_.find(inode.ino);
  const auto breach = breaches_.find(inode.ino);
  const bool was_still = breach != breaches_.end() && breach->second.is_isolated;
  if (std::abs(age) < (was_still ? kSettledAgainAfter : kSettledAfter) ||
      question.inodes.size() == kMaxPerQuestion)
    return;
  if (leased != leased_.end() && leased->second == inode.version) return;
  question.inodes.push_back({inode.ino, inode.version});
}

void LeaseHolder::hear(const RenewLeases& question, const LeaseRenewal& answer, Time asked_at) {
  const std::lock_guard lock(mutex_);
  if (answer.afresh) leased_.clear();
  if (breaches_.size() > kMaxLeasedInodes) breaches_.clear();
  for (const Ino ino : answer.broken) {
    if (!leased_.contains(ino)) continue;
    Breach& breach = breaches_[ino];
    breach.is_isolated = asked_at - breach.held_writer_at > 2 * kSettledAfter;
    if (asked_at < until_) breach.held_writer_at = asked_at;
  }
  for (const auto& [ino, version] : question.inodes) leased_[ino] = version;
  for (const Ino ino : answer.broken) leased_.erase(ino);
  until_ = asked_at + kTrustedFor;
}

}  // namespace ahead::client
