#include "server/volumes/main_site.h"

#include <set>

#include "base/durable.h"
#include "base/fd.h"
#include "server/cluster/checksum.h"
#include "wire/net/own_revocation.h"
#include "wire/protocol/scratch.h"
#include "wire/trust/authority.h"

namespace ahead::server::volumes {
namespace {

using namespace std::chrono_literals;
using namespace cluster;

constexpr auto kBetweenNotes = 5s;
// However often it is asked, since each cut pauses every sequencer.
constexpr auto kLeastBetweenCuts = 200ms;

Result<bool> has_file(const std::string& path) {
  const auto text = read_file(path);
  return text || text.error().code == ENOENT ? Result(bool(text)) : text.error();
}

template <class T>
Result<std::string> encoded(const Result<T>& answer) {
  AHEAD_TRY(answer);
  return encode(*answer);
}

}  // namespace

Status MainSite::open() {
  const auto is_superseded = has_file(premises_.config.data + kSupersededFile);
  AHEAD_TRY(is_superseded);
  if (*is_superseded) return superseded();
  const auto is_closed = has_file(premises_.config.data + kClosedFile);
  AHEAD_TRY(is_closed);
  is_closed_ = *is_closed;
  // Without it, the standby may have to copy again.
  if (const auto bytes = read_file(premises_.config.data + kAtStandbyFile)) {
    if (auto cut = decode_checksummed<SiteCut>(*bytes, "")) complete_ = noted_ = std::move(*cut);
  }
  return {};
}

// A promotion retires this server's certificate, so a promoted server says no more than that.
Status MainSite::check_is_not_superseded() {
  const auto table = premises_.directory.table();
  if (!table->has_standby()) return {};
  std::vector<std::string> servers;
  for (const GroupEntry& group : table->sites->standby)
    std::ranges::copy(group.servers, std::back_inserter(servers));
  const auto tls = Tls::load(premises_.config.credentials);
  AHEAD_TRY(tls);
  std::atomic<bool> is_refused = false;
  const OwnRevocation refusal((*tls)->context(), [&] { is_refused = true; });
  const auto answers = Caller(*tls).ask_all(control_addresses(servers), AskSite{}, 500ms);
  const bool hears_of_later = std::ranges::any_of(answers, [&](const auto& answer) {
    return answer && !answer->is_standby && answer->site > table->site();
  });
  if (!is_refused && !hears_of_later) return {};
  AHEAD_TRY(replace_file(premises_.config.data + kSupersededFile, ""));
  return superseded();
}

Error MainSite::superseded() const {
  return {ESTALE, concat("the standby has been promoted, so this server serves no more. ",
                         premises_.config.data,
                         " may have changes that the new site lacks: see docs/operate/standby.md")};
}

std::optional<Directory::AtStandby> MainSite::at_standby(VolumeId volume) const {
  const auto table = premises_.directory.table();
  if (!table->has_standby()) return std::nullopt;
  const std::lock_guard lock(mutex_);
  if (!complete_ || complete_->standby != table->sites->standby) return Directory::AtStandby{};
  if (is_left_out(*table, volume)) return Directory::AtStandby{UINT64_MAX, complete_->taken_at};
  const PlacedVolume* const placed = complete_->find(volume);
  Directory::AtStandby standby{placed ? placed->point.position : 0, complete_->taken_at};
  if (noted_ && noted_->standby == complete_->standby && noted_->find(volume))
    standby.noted = noted_->find(volume)->point.position;
  return standby;
}

std::optional<Result<std::string>> MainSite::answer(const PeerRequest& request) {
  if (const auto* ask = std::get_if<AskSite>(&request)) return encoded(status(*ask));
  if (std::holds_alternative<AskCut>(request)) return encoded(take_cut());
  if (const auto* ask = std::get_if<GetRowsAtCut>(&request))
    return encoded(at_promotion_.rows(*ask));
  Status done;
  if (const auto* order = std::get_if<CloseSite>(&request)) {
    done = close(order->is_closed);
  } else if (const auto* later = std::get_if<HaltSite>(&request)) {
    done = halt(later->writ);
  } else if (!std::holds_alternative<PromoteStandby>(request) &&
             !std::holds_alternative<FreezeStandby>(request)) {
    return std::nullopt;  // those two come again to a server that has been promoted
  }
  return done ? encoded(status({})) : done.error();
}

Result<SiteStatus> MainSite::status(const AskSite& ask) {
  if (ask.complete) note_complete(*ask.complete);
  SiteStatus status{.group = premises_.config.group,
                    .site = premises_.directory.table()->site(),
                    .is_closed = is_closed_};
  if (ask.wants_lost_paths) {
    const std::string path = premises_.config.data + kLostPathsFile;
    const auto bytes = read_file(path);
    if (!bytes && bytes.error().code != ENOENT) return bytes.error();
    if (bytes)
      AHEAD_TRY(
          assign(status.lost_paths, decode_checksummed<std::vector<std::string>>(*bytes, path)));
  }
  const auto table = premises_.directory.table();
  const std::lock_guard lock(mutex_);
  if (ask.wants_cut && complete_ && table->sites && complete_->standby == table->sites->standby)
    status.complete = complete_;
  return status;
}

void MainSite::note_complete(const SiteCut& cut) {
  const auto table = premises_.directory.table();
  if (!table->has_standby() || cut.standby != table->sites->standby) return;
  // A disk that hangs must not take every thread of the control address.
  const std::unique_lock noting(noting_, std::try_to_lock);
  std::unique_lock lock(mutex_);
  if (complete_ && complete_->standby != cut.standby) complete_.reset(), noted_.reset();
  if (!noting || !cut.is_after(complete_)) return;
  complete_ = cut;
  const bool is_due = !noted_ || (Clock::now() > next_note_ && noted_->reach() != cut.reach());
  lock.unlock();
  if (is_due && replace_file(premises_.config.data + kAtStandbyFile, encode_checksummed(cut))) {
    const std::lock_guard again(mutex_);
    noted_ = cut;
    next_note_ = Clock::now() + kBetweenNotes;
  }
  each_server_([](VolumeId, Server& server) { server.note_standby(); });
}

Result<SiteCut> MainSite::take_cut() {
  // Each caller keeps a thread of the control address, and a cut needs others.
  const std::unique_lock lock(cutting_, kLeastBetweenCuts);
  if (!lock) return Error{EBUSY, "it is taking another cut"};
  std::this_thread::sleep_until(next_cut_);
  next_cut_ = Clock::now() + kLeastBetweenCuts;
  const auto table = premises_.directory.table();
  if (!table->has_standby()) return Error{ENOENT, "the share has no standby"};
  SiteCut cut{.site = table->site(),
              .share = table->sites->share,
              .taken_at = wall_time().count(),
              .main = table->groups,
              .standby = table->sites->standby};
  TakeCut wish;
  for (const VolumeEntry& entry : table->volumes) {
    if (entry.is_vacant() || !table->find_group(entry.group) || is_left_out(*table, entry.id))
      continue;
    wish.volumes.push_back(entry.id);
    cut.volumes.push_back({entry.id, entry.path, entry.group, entry.moving_to, entry.generation});
  }
  if (!links_) links_.emplace(premises_.directory, premises_.tls, stop_);
  std::random_device random;
  const Cut points = Cutter(*links_, uint64_t{random()} << 32 | random()).take(wish);
  // A volume that is down keeps the others from being tried at all, so it is named first.
  for (const bool only_down : {true, false}) {
    for (const VolumeAtCut& one : points) {
      if (one.error == 0 || (only_down && one.error != EHOSTDOWN)) continue;
      return Error{EAGAIN, concat("volume /", table->find(one.volume)->path,
                                  only_down ? " has no sequencer" : " did not pause for it")};
    }
  }
  for (const VolumeAtCut& one : points) {
    if (one.volume == VolumeId::root && one.table_version != table->version)
      return Error{EAGAIN, "the volumes have changed meanwhile"};
    std::ranges::find(cut.volumes, one.volume, &PlacedVolume::id)->point = one.point;
  }
  return cut;
}

Status MainSite::close(bool is_closed) {
  const std::lock_guard lock(closing_);
  if (is_halted_) return {};
  const std::string path = premises_.config.data + kClosedFile;
  AHEAD_TRY(is_closed ? replace_file(path, "") : remove_tree(path));
  is_closed_ = is_closed;
  if (is_closed) each_server_([](VolumeId, Server& server) { server.hang_up_on_users(); });
  return {};
}

Status MainSite::halt(const std::string& writ) {
  const auto table = premises_.directory.table();
  if (!table->sites) return Error{EAGAIN, "it knows of no other site"};
  const auto own = Credentials::load(premises_.config.credentials);
  AHEAD_TRY(own);
  const auto site = site_of_writ(*own, writ, table->sites->share);
  AHEAD_TRY(site);
  if (*site <= table->site()) return {};
  const std::lock_guard lock(closing_);
  is_halted_ = is_closed_ = true;
  const Status noted = replace_file(premises_.config.data + kSupersededFile, writ);
  premises_.failed(superseded());
  return noted;
}

// With a Tls of its own, since the server's refuses those whom the promotion has retired.
void MainSite::keep_halting_former_site(std::stop_token stop) {
  pthread_setname_np(pthread_self(), "fence");
  const std::jthread tidying([&] { at_promotion_.tidy(stop); });
  while (premises_.directory.table()->site() == 0) {
    if (!rest(stop, 100ms)) return;
  }
  const Promotion promotion = *premises_.directory.table()->sites->promotion;
  const ServerConfig::Standby& config = *premises_.config.standby;
  std::set<std::string> unheard(config.main.begin(), config.main.end());
  if (config.discovers)
    unheard.insert(promotion.former_servers.begin(), promotion.former_servers.end());
  const auto tls = Tls::load(premises_.config.credentials);
  if (!tls) return premises_.failed(tls.error());
  Caller caller(*tls);
  do {
    const std::vector servers(unheard.begin(), unheard.end());
    const auto answers = caller.ask_all(control_addresses(servers), HaltSite{promotion.writ}, 1s);
    for (size_t i = 0; i < servers.size(); i++) {
      if (answers[i]) unheard.erase(servers[i]);
    }
  } while (!unheard.empty() && rest(stop, 500ms));
}

}  // namespace ahead::server::volumes
