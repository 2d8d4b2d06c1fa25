#include "server/volumes/standby/collector.h"

#include <set>

#include "server/cluster/peers.h"

namespace ahead::server::volumes::standby {
namespace {

using namespace std::chrono_literals;
using namespace cluster;

constexpr auto kBetweenCuts = 1000ms, kAfterFailedCut = 250ms, kCutPatience = 3000ms;
constexpr auto kWhileOpen = 50ms, kWhileAllComplete = 400ms;  // between rounds of telling
constexpr auto kTakeOverAfter = 1500ms;
constexpr auto kMainIsSilentAfter = 4s;

std::vector<std::string> servers_in(const std::vector<GroupEntry>& groups) {
  std::vector<std::string> all;
  for (const GroupEntry& group : groups) std::ranges::copy(group.servers, std::back_inserter(all));
  return all;
}

// Asks all of them, but waits only for those that answered the last time. So a server that is
// silent holds up one round, and not each.
template <class R>
class Poll {
 public:
  std::map<std::string, typename R::Answer> ask(Caller& caller,
                                                const std::vector<std::string>& servers,
                                                const R& request,
                                                std::chrono::milliseconds patience) {
    std::map<std::string, Pending<R>> asked;
    for (const std::string& server : servers) {
      const auto late = late_.find(server);
      if (late != late_.end() && !late->second.first.ready_within(0ms)) {
        if (Clock::now() > late->second.second)
          caller.link_to(control_address_of(server))->hang_up();
        continue;
      }
      const bool is_back = late == late_.end() || late->second.first.wait({});
      late_.erase(server);
      Pending<R> pending = caller.ask(control_address_of(server), request);
      if (is_back) {
        asked.emplace(server, std::move(pending));
      } else {
        late_.try_emplace(server, std::move(pending), Clock::now() + kHangUpAfter);
      }
    }
    std::map<std::string, typename R::Answer> answers;
    const auto end = Clock::now() + patience;
    for (auto& [server, pending] : asked) {
      if (!pending.ready_within(duration_cast<decltype(patience)>(end - Clock::now()))) {
        late_.try_emplace(server, std::move(pending), Clock::now() + kHangUpAfter);
      } else if (auto answer = pending.wait({})) {
        answers.emplace(server, std::move(*answer));
      }
    }
    return answers;
  }

 private:
  static constexpr auto kHangUpAfter = 5s;

  std::map<std::string, std::pair<Pending<R>, Clock::time_point>> late_;
};

}  // namespace

Collector::Collector(const ServerConfig& config, std::shared_ptr<Tls> tls,
                     std::optional<SiteCut> complete)
    : config_(config),
      tls_(std::move(tls)),
      complete_(complete),
      newest_(std::move(complete)),
      asking_(std::bind_front(&Collector::keep_asking, this)),
      telling_(std::bind_front(&Collector::keep_telling, this)) {}

void Collector::hear(const TellCuts& news) {
  if (news.complete) note_complete(*news.complete);
  const std::lock_guard lock(mutex_);
  if (news.from == config_.standby->id || !news.hears_main_site) return;
  if (news.from < config_.standby->id) rests_until_ = Clock::now() + kTakeOverAfter;
  // So that it can go on where that one has left off.
  for (const SiteCut& cut : news.open) {
    if (cut.is_after(complete_)) open_.add(cut);
  }
}

std::string Collector::trouble() const {
  const std::lock_guard lock(mutex_);
  return Clock::now() < rests_until_ ? "" : trouble_;
}

bool Collector::is_in_charge() const {
  const std::lock_guard lock(mutex_);
  return Clock::now() >= rests_until_;
}

void Collector::keep_asking(std::stop_token stop) {
  pthread_setname_np(pthread_self(), "cuts");
  Caller caller(tls_);
  Poll<AskSite> poll;
  size_t turn = 0;
  for (Clock::time_point due;
       rest(stop, std::max(duration_cast<std::chrono::milliseconds>(due - Clock::now()), 1ms));) {
    due = Clock::now() + kAfterFailedCut;
    if (!is_in_charge()) continue;
    std::unique_lock lock(mutex_);
    std::set<std::string> servers(config_.standby->main.begin(), config_.standby->main.end());
    if (newest_ && config_.standby->discovers) {
      for (const std::string& server : servers_in(newest_->main)) servers.insert(server);
    }
    const AskSite news{.complete = sure_};
    lock.unlock();
    std::map<GroupId, GroupEntry> groups;
    for (const auto& [server, status] :
         poll.ask(caller, {servers.begin(), servers.end()}, news, 1s)) {
      if (!status.is_standby)
        groups.try_emplace(status.group, status.group).first->second.servers.push_back(server);
    }
    // Only a server of the first group is sure to have the newest table.
    const std::vector<std::string>& first = groups[kFirstGroup].servers;
    const Clock::time_point asked_at = Clock::now();
    Result<SiteCut> cut = Error{EHOSTDOWN, "no server of its first group answers"};
    if (!first.empty()) {
      const std::string server = control_address_of(first[turn % first.size()]);
      cut = std::move(caller.ask_all({server}, AskCut{}, kCutPatience)[0]);
    }
    lock.lock();
    sources_.clear();
    for (const auto& [id, group] : groups) sources_.push_back(group);
    const Status added = cut ? add(std::move(*cut)) : cut.error();
    trouble_ = added ? "" : "the main site gives no cut: " + added.error().message;
    if (!added) turn++;
    if (added) due += kBetweenCuts - kAfterFailedCut, heard_main_at_ = asked_at;
    has_news_ = true;
    changed_.notify_all();
  }
}

// Needs `mutex_`.
Status Collector::add(SiteCut cut) {
  if (complete_ && (cut.share != complete_->share || cut.site != complete_->site))
    return Error{ESTALE, "it now serves another share, or is another site"};
  const auto has_self = [this](const GroupEntry& group) {
    return std::ranges::count(group.numbers, config_.standby->id) > 0;
  };
  if (std::ranges::none_of(cut.standby, has_self))
    return Error{ENOENT, "this server is not in its standby"};
  // The standby may have the only copy of what that has lost.
  if (complete_ && cut.reach() < complete_->reach())
    return Error{ESTALE, "it has lost changes that the standby has"};
  if (cut.is_after(newest_)) newest_ = cut;
  if (cut.is_after(complete_)) open_.add(std::move(cut));
  return {};
}

void Collector::keep_telling(std::stop_token stop) {
  pthread_setname_np(pthread_self(), "tell-cuts");
  Caller caller(tls_);
  Poll<TellCuts> poll;
  std::vector<std::string> answering;
  while (!stop.stop_requested()) {
    std::unique_lock lock(mutex_);
    const bool hears_main_site = Clock::now() < heard_main_at_ + kMainIsSilentAfter;
    changed_.wait_for(lock, stop,
                      open_.all().empty() || !hears_main_site ? kWhileAllComplete : kWhileOpen,
                      [this] { return has_news_; });
    has_news_ = false;
    if (!newest_ || Clock::now() < rests_until_) continue;
    const std::vector<std::string> servers = servers_in(newest_->standby);
    const TellCuts news{.from = config_.standby->id,
                        .hears_main_site = Clock::now() < heard_main_at_ + kMainIsSilentAfter,
                        .open = open_.all(),
                        .complete = complete_,
                        .sources = sources_,
                        .answering = answering.empty() ? servers : answering};
    lock.unlock();
    const Holdings holdings = poll.ask(caller, servers, news, 500ms);
    answering.clear();
    for (const auto& [server, holds] : holdings) answering.push_back(server);
    if (const SiteCut* const cut = newest_complete(news.open, holdings)) note_complete(*cut);
    lock.lock();
    if (news.complete && is_sure_to_be_found(*news.complete, holdings)) sure_ = news.complete;
  }
}

void Collector::note_complete(const SiteCut& cut) {
  const std::lock_guard lock(mutex_);
  if (!cut.is_after(complete_)) return;
  complete_ = cut;
  if (cut.is_after(newest_)) newest_ = cut;
  open_.drop_through(cut);
  has_news_ = true;
  changed_.notify_all();
}

}  // namespace ahead::server::volumes::standby
