// A server's part in cuts, and the thread that takes scheduled snapshots at them: see cutter.h.
#include <set>

#include "server/volumes/cut_links.h"
#include "server/volumes/host.h"

namespace ahead::server::volumes {
namespace {

using namespace std::chrono_literals;

uint64_t random_number() {
  std::random_device random;
  return uint64_t{random()} << 32 | random() | 1;
}

// Collects what several sequencers say, each on a thread of its own.
class Answers {
 public:
  // It is waited for until it has been called, or all its copies have been dropped.
  Server::OnCut expect_one() {
    const std::lock_guard lock(state_->mutex);
    const size_t index = state_->next++;
    state_->open.insert(index);
    const auto close = [state = state_, index](const VolumeAtCut* answer) {
      const std::lock_guard closing(state->mutex);
      if (state->open.erase(index) > 0 && answer) state->all.push_back(*answer);
      if (state->open.empty()) state->done.notify_one();
    };
    const std::shared_ptr<const VolumeAtCut> on_drop(nullptr, close);
    return [close, on_drop](VolumeAtCut answer) { close(&answer); };
  }

  std::vector<VolumeAtCut> wait(Clock::duration patience, std::stop_token stop) {
    std::unique_lock lock(state_->mutex);
    state_->done.wait_for(lock, std::move(stop), patience, [this] { return state_->open.empty(); });
    return state_->all;
  }

 private:
  struct State {
    std::mutex mutex;
    std::condition_variable_any done;
    size_t next = 0;
    std::set<size_t> open;
    std::vector<VolumeAtCut> all;
  };

  const std::shared_ptr<State> state_ = std::make_shared<State>();
};

}  // namespace

void Host::each_server(const std::function<void(VolumeId, Server&)>& visit) const {
  Residents all = residents();
  std::unique_lock lock(mutex_);
  if (base_ && premises_.config.group == kFirstGroup) all[""] = base_;
  lock.unlock();
  for (const auto& [name, resident] : all) {
    std::ignore = resident->with_server([&, id = resident->volume()](Server& server, Store&) {
      return visit(id, server), Status();
    });
  }
}

std::vector<VolumeAtCut> Host::pause(const cluster::PauseVolumes& order) {
  const std::set wanted(order.volumes.begin(), order.volumes.end());
  Answers answers;
  each_server([&](VolumeId volume, Server& server) {
    if (wanted.contains(volume)) server.pause(order.pause, answers.expect_one());
  });
  return answers.wait(std::chrono::nanoseconds(std::min(order.within, kLongestPause)), stop_);
}

std::vector<VolumeAtCut> Host::release(const cluster::ReleaseVolumes& order) {
  const std::set in_cut(order.in_cut.begin(), order.in_cut.end());
  const std::set others(order.others.begin(), order.others.end());
  Answers answers;
  each_server([&](VolumeId volume, Server& server) {
    if (in_cut.contains(volume)) server.release(order.pause, order.snapshots, answers.expect_one());
    if (others.contains(volume)) server.release(order.pause, {}, nullptr);
  });
  return answers.wait(Cutter::kSaveWithin, stop_);
}

// One at a time, since each keeps a thread of the control address, and needs others.
Result<Cut> Host::take_cut(const cluster::TakeCut& wish) {
  const std::unique_lock lock(cutting_, std::try_to_lock);
  if (!lock) return Error{EBUSY, "it is taking another cut"};
  CutLinks links(*this, premises_.tls, stop_);
  // A volume wakes by itself for its own schedules.
  if (wish.snapshots.due_at == 0) links.wake_sleepers();
  return Cutter(links, random_number()).take(wish);
}

// Whichever server first sees a snapshot fall due takes all that are due, in every volume. So the
// schedules of one group need no other.
void Host::keep_schedules(std::stop_token stop) {
  constexpr int kRounds = 3;
  pthread_setname_np(pthread_self(), "schedules");
  while (cluster::rest(stop, 50ms + random_number() % 100 * 1ms)) {
    const auto known = table();
    if (known->volumes.size() < 2) continue;
    cluster::TakeCut wish;
    each_server([&](VolumeId, Server& server) {
      wish.snapshots.due_at = std::max(wish.snapshots.due_at, server.awaits_cut());
    });
    if (wish.snapshots.due_at == 0) continue;
    for (const VolumeEntry& entry : known->volumes) {
      if (!entry.is_vacant()) wish.volumes.push_back(entry.id);
    }
    // Those that are down are left out at once, and those that are slow only in the end. A volume
    // that is missed still waits, and gets a later cut.
    for (int round = 1; round <= kRounds; round++) {
      wish.accepts_gaps = round == kRounds;
      wish.snapshots.token = random_number();
      const auto cut = take_cut(wish);
      if (!cut || std::ranges::count(*cut, 0, &VolumeAtCut::error) > 0) break;
      for (const VolumeAtCut& one : *cut) {
        if (one.error != EAGAIN && one.error != EBUSY) std::erase(wish.volumes, one.volume);
      }
    }
  }
}

}  // namespace ahead::server::volumes
