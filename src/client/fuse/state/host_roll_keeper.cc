#include "client/fuse/state/host_roll_keeper.h"

#include <unistd.h>

#include <cstring>

#include "base/durable.h"
#include "base/log.h"
#include "fs/content/chunk.h"
#include "wire/trust/credentials.h"

namespace ahead::client::mount {
namespace {

using namespace std::chrono_literals;

// The roll is told again and again, since the servers may have lost it or have been upgraded. Each
// further `ahead user revoke` of a barred user waits for a round, so those then come sooner.
constexpr auto kBetweenRounds = 5000ms, kBetweenRoundsWithBarred = 500ms;

TellHostRoll empty_roll(const std::string& folder) {
  std::array<char, kMaxName> name{};
  ::gethostname(name.data(), name.size() - 1);
  TellHostRoll roll{.machine = name.data()};
  const Result<std::string> machine_id = read_file("/etc/machine-id");
  const Hash hash = hash_chunk(concat(machine_id ? *machine_id : "", roll.machine, ":", folder));
  std::memcpy(&roll.daemon, hash.bytes.data(), sizeof roll.daemon);
  return roll;
}

}  // namespace

void HostRollKeeper::begin(Client& client, const std::string& folder, Host host) {
  thread_ = std::jthread(
      [this, &client, roll = empty_roll(folder), host = std::move(host)](std::stop_token stop) {
        pthread_setname_np(pthread_self(), "ahead-roll");
        run(stop, client, roll, host);
      });
}

void HostRollKeeper::leave() {
  std::unique_lock lock(mutex_);
  is_leaving_ = is_due_ = true;
  changed_.notify_all();
  if (users_.empty() || !thread_.joinable()) return;
  changed_.wait_for(lock, 1s, [this, begun = rounds_begun_] { return rounds_ended_ > begun; });
}

void HostRollKeeper::end() { thread_ = {}; }

void HostRollKeeper::enrol(uint32_t uid) {
  const std::lock_guard lock(mutex_);
  users_[uid].enrolled_after = rounds_begun_;
  is_due_ = true;
  changed_.notify_all();
}

Status HostRollKeeper::await_enrolment(uint32_t uid) {
  std::unique_lock lock(mutex_);
  const User& user = users_.at(uid);
  changed_.wait(lock, [&] { return is_leaving_ || rounds_ended_ > user.enrolled_after; });
  if (is_leaving_) return Error{EIO, "the client daemon is stopping"};
  if (user.barred_by != 0) return Error{EACCES, "this user has been revoked"};
  return outcome_;
}

void HostRollKeeper::wake() {
  const std::lock_guard lock(mutex_);
  is_due_ = true;
  changed_.notify_all();
}

void HostRollKeeper::run(const std::stop_token& stop, Client& client, TellHostRoll roll,
                         const Host& host) {
  std::unique_lock lock(mutex_);
  while (!stop.stop_requested()) {
    const bool has_barred =
        std::ranges::any_of(users_, [](const auto& one) { return one.second.barred_by != 0; });
    const bool is_due =
        changed_.wait_for(lock, stop, has_barred ? kBetweenRoundsWithBarred : kBetweenRounds,
                          [this] { return std::exchange(is_due_, false); });
    if (stop.stop_requested() || (!is_due && users_.empty() && outcome_)) continue;
    roll.users.clear();
    for (const auto& [uid, user] : users_) {
      if (!is_leaving_) roll.users.push_back({uid, user.ended_for});
    }
    rounds_begun_++;
    lock.unlock();
    Status outcome = tell(client, roll, host);
    lock.lock();
    outcome_ = std::move(outcome);
    rounds_ended_++;
    changed_.notify_all();
  }
}

Status HostRollKeeper::tell(Client& client, const TellHostRoll& roll, const Host& host) {
  if (client.version_of(VolumeId::root) < kHostRollsVersion) return {};
  const Result<std::vector<Revoke>> bars = client.tell_host_roll(roll);
  AHEAD_TRY(bars);
  heed(roll, *bars, host);
  return {};
}

void HostRollKeeper::heed(const TellHostRoll& roll, const std::vector<Revoke>& bars,
                          const Host& host) {
  std::vector<HostUser> to_end;
  for (const HostUser& user : roll.users) {
    const auto bar = std::ranges::find(bars, name_of_uid(user.uid), &Revoke::name);
    const uint32_t generation = bar == bars.end() ? 0 : bar->generation;
    std::unique_lock lock(mutex_);
    const uint32_t before = std::exchange(users_.at(user.uid).barred_by, generation);
    lock.unlock();
    if (generation != 0 || before != 0) host.set_barred(user.uid, generation != 0);
    if (generation != 0 && generation != user.ended_for) to_end.push_back({user.uid, generation});
  }
  if (to_end.empty()) return;
  host.end_holders();
  const std::lock_guard lock(mutex_);
  for (const HostUser& user : to_end) users_.at(user.uid).ended_for = user.ended_for;
  is_due_ = true;
}

}  // namespace ahead::client::mount
