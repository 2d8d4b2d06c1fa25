#include "server/volumes/cut_links.h"

#include <condition_variable>
#include <deque>
#include <set>

#include "server/cluster/peers.h"

namespace ahead::server::volumes {
namespace {

using namespace std::chrono_literals;

constexpr auto kSurveyWithin = 2s;
constexpr auto kHangUpAfter = 10s;  // so that questions do not pile up for a silent server

struct Inbox {
  std::mutex mutex;
  std::condition_variable_any filled;
  std::deque<std::pair<std::string, Result<std::string>>> bodies;  // with their servers
};

}  // namespace

template <class R>
CutServers::ByServer<typename R::Answer> CutLinks::ask_each(const ByServer<R>& requests,
                                                            Clock::duration patience,
                                                            const auto& is_enough) {
  const Clock::time_point deadline = Clock::now() + patience;
  const auto inbox = std::make_shared<Inbox>();
  for (const auto& [server, request] : requests) {
    silent_since_.try_emplace(server, Clock::now());
    const auto deliver = [inbox, from = server](Result<std::string> body) {
      const std::lock_guard lock(inbox->mutex);
      inbox->bodies.emplace_back(from, std::move(body));
      inbox->filled.notify_one();
    };
    caller_.link_to(control_address_of(server))->call(cluster::Question(request), deliver);
  }
  ByServer<typename R::Answer> answers;
  std::unique_lock lock(inbox->mutex);
  for (size_t open = requests.size(); open > 0; open--) {
    if (!inbox->filled.wait_until(lock, stop_, deadline, [&] { return !inbox->bodies.empty(); }))
      break;
    const auto [server, body] = std::move(inbox->bodies.front());
    inbox->bodies.pop_front();
    silent_since_.erase(server);
    const auto answer = body ? decode<typename R::Answer>(*body) : std::nullopt;
    if (is_enough(server, answer ? &(answers[server] = *answer) : nullptr)) break;
  }
  return answers;
}

CutServers::ByServer<std::vector<VolumeStatus>> CutLinks::survey(
    const std::vector<VolumeId>& volumes) {
  std::erase_if(silent_since_, [this](const auto& one) {
    if (Clock::now() - one.second < kHangUpAfter) return false;
    caller_.link_to(control_address_of(one.first))->hang_up();
    return true;
  });
  ByServer<cluster::AskVolumes> questions;
  const auto table = directory_.table();
  for (const GroupEntry& group : table->groups) {
    for (const std::string& server : group.servers)
      questions[server].to_wake = wakes_ ? volumes : std::vector<VolumeId>();
  }
  std::set<VolumeId> unclaimed(volumes.begin(), volumes.end());
  return ask_each(questions, kSurveyWithin,
                  [&](const std::string&, const std::vector<VolumeStatus>* statuses) {
                    if (!statuses) return false;
                    for (const VolumeStatus& status : *statuses) {
                      if (status.is_sequencer) unclaimed.erase(status.id);
                    }
                    return unclaimed.empty();
                  });
}

CutServers::ByServer<std::vector<VolumeAtCut>> CutLinks::pause(
    const ByServer<cluster::PauseVolumes>& orders, Clock::duration patience) {
  return ask_each(orders, patience, [](const std::string&, const auto&) { return false; });
}

// A server that never paused may be silent, and has nothing to tell.
CutServers::ByServer<std::vector<VolumeAtCut>> CutLinks::release(
    const ByServer<cluster::ReleaseVolumes>& orders, Clock::duration patience) {
  std::set<std::string> awaited;
  for (const auto& [server, order] : orders) {
    if (!order.in_cut.empty()) awaited.insert(server);
  }
  return ask_each(orders, patience, [&](const std::string& server, const auto&) {
    return awaited.erase(server) > 0 && awaited.empty();
  });
}

void CutLinks::rest(Clock::duration time) {
  cluster::rest(stop_, std::chrono::ceil<std::chrono::milliseconds>(time));
}

}  // namespace ahead::server::volumes
