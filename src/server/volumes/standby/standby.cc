#include "server/volumes/standby/standby.h"

#include <fcntl.h>
#include <sys/file.h>

#include <asio/executor_work_guard.hpp>

#include "base/durable.h"
#include "base/program.h"
#include "base/units.h"
#include "server/cluster/checksum.h"
#include "server/frontend/monitor.h"
#include "server/volumes/own_volumes.h"
#include "server/volumes/reception.h"
#include "server/volumes/standby/collector.h"
#include "server/volumes/standby/drill.h"
#include "server/volumes/standby/former_site.h"
#include "server/volumes/standby/lost_writes.h"
#include "server/volumes/standby/mirror.h"
#include "server/volumes/standby/promotion.h"

namespace ahead::server::volumes::standby {
namespace {

using namespace std::chrono_literals;
using namespace cluster;

constexpr char kCompleteCutFile[] = "/complete-cut";
constexpr auto kUnwellAfter = 60s;  // of lag

struct Saved {
  std::optional<SiteCut> complete;
  bool is_frozen = false;  // see FreezeStandby

  AHEAD_FIELDS(complete, is_frozen)
};

Result<Saved> load(const std::string& path) {
  const auto bytes = read_file(path);
  if (!bytes && bytes.error().code == ENOENT) return Saved{};
  AHEAD_TRY(bytes);
  return decode_checksummed<Saved>(*bytes, path);
}

class Standby {
 public:
  Standby(const ServerConfig& config, std::shared_ptr<Tls> listening, std::shared_ptr<Tls> dialling,
          Saved saved)
      : premises_{config, std::nullopt, std::move(listening), no_volumes_},
        dialling_(std::move(dialling)),
        saved_(std::move(saved)),
        collector_(config_, dialling_, saved_.complete) {}

  Status run(const ClusterConfig& peers, std::stop_token stop);

 private:
  using Mirrors = std::map<VolumeId, std::shared_ptr<Mirror>>;

  Result<std::string> control(const std::string& name, const PeerCall& call);
  Result<TellCuts::Answer> hear(const TellCuts& news);
  Status freeze(const FreezeStandby& order);
  Status promote(const PromoteStandby& order);
  Status drill(const DrillStandby& order);
  SiteStatus status(bool wants_lost_paths = false) const;
  Monitor::Pages pages() const;
  Status remove_unwanted_mirrors();
  // These need `mutex_`.
  Status save(Saved saved);
  void steer();
  Mirror::Course course_for(const PlacedVolume& volume) const;
  bool is_wanted(VolumeId volume) const;

  const Directory no_volumes_;
  const Premises premises_;
  const ServerConfig& config_ = premises_.config;
  const std::shared_ptr<Tls> dialling_;

  mutable std::mutex mutex_;
  std::condition_variable_any changed_;
  Saved saved_;
  std::optional<SiteCut> newest_ = saved_.complete;
  std::vector<GroupEntry> sources_;
  std::optional<std::vector<std::string>> answering_;
  Clock::time_point heard_main_at_;
  Mirrors mirrors_;
  bool is_promoted_ = false, is_tidying_ = false;
  bool is_returning_ = is_of_former_site(config_);
  Status failure_;

  Drill drill_{config_};
  Collector collector_;
};

Status Standby::run(const ClusterConfig& peers, std::stop_token stop) {
  Reception reception(premises_, {.control = std::bind_front(&Standby::control, this),
                                  .is_served = [](VolumeId) { return false; },
                                  .main_site = config_.standby->main});
  AHEAD_TRY(reception.open());
  asio::io_context io{1};
  std::unique_ptr<Monitor> monitor;
  if (!config_.metrics.empty())
    AHEAD_TRY(assign(monitor, Monitor::open(io, config_.metrics, pages())));
  const std::jthread monitoring([&io](std::stop_token ending) {
    const std::stop_callback on_stop(ending, [&io] { io.stop(); });
    io.run();
  });
  log_info("standing by, as server ", config_.standby->id, " of group ", config_.group);
  announce_ready();
  if (is_of_former_site(config_)) {
    const Status left = leave_former_site(config_, peers, dialling_, stop);
    if (!left) return stop.stop_requested() ? Status() : left;
  }
  // A promotion would fail to move the root volume's store there.
  if (const std::string store = config_.data + "/store";
      ::rmdir(store.c_str()) != 0 && errno != ENOENT)
    return Error{errno, store + " must not exist at a standby, nor be a disk of its own"};
  std::unique_lock lock(mutex_);
  is_returning_ = false;
  steer();
  while (!changed_.wait_for(lock, stop, 1s, [this] { return is_promoted_ || !failure_; }) &&
         !stop.stop_requested()) {
    lock.unlock();
    if (const Status removed = remove_unwanted_mirrors(); !removed)
      log_warning(removed.error().message);
    drill_.watch();
    lock.lock();
  }
  is_tidying_ = true;  // for good
  Mirrors ending = std::exchange(mirrors_, {});
  Status outcome = failure_;
  lock.unlock();
  for (const auto& [id, mirror] : ending) mirror->stop();
  drill_.end();
  return outcome;
}

Result<std::string> Standby::control(const std::string& name, const PeerCall& call) {
  const PeerRequest& request = call.request;
  if (std::holds_alternative<ExchangeTables>(request)) return encode(VolumeTable{});
  if (const auto* news = std::get_if<TellCuts>(&request)) {
    const auto holdings = hear(*news);
    AHEAD_TRY(holdings);
    return encode(*holdings);
  }
  if (const auto* order = std::get_if<FreezeStandby>(&request)) {
    AHEAD_TRY(freeze(*order));
  } else if (const auto* promotion = std::get_if<PromoteStandby>(&request)) {
    AHEAD_TRY(promote(*promotion));
  } else if (const auto* step = std::get_if<DrillStandby>(&request)) {
    AHEAD_TRY(drill(*step));
  } else if (const auto* ask = std::get_if<AskSite>(&request)) {
    return encode(status(ask->wants_lost_paths));
  } else if (!std::holds_alternative<HaltSite>(request)) {
    std::shared_ptr<Mirror> asked;
    {
      const std::lock_guard lock(mutex_);
      for (const auto& [id, mirror] : mirrors_) asked = name == feed_of(id) ? mirror : asked;
    }
    if (asked) return asked->feed(request);
    // It hears of a new volume at about the same time as its peers do.
    return Error{name.empty() ? EINVAL : EAGAIN, "it is a standby, and has no such copy"};
  }
  return encode(status());
}

Result<TellCuts::Answer> Standby::hear(const TellCuts& news) {
  const std::lock_guard lock(mutex_);
  const SiteCut* const newest = !news.open.empty() ? &news.open.back()
                                : news.complete    ? &*news.complete
                                                   : nullptr;
  if (newest && newest_ && (newest->share != newest_->share || newest->site != newest_->site))
    return Error{ESTALE, "it follows another share"};
  collector_.hear(news);
  // One that cannot reach the main site must not take the others' sources away.
  if (news.hears_main_site) sources_ = news.sources, heard_main_at_ = Clock::now();
  if (news.hears_main_site || Clock::now() > heard_main_at_ + 5s) answering_ = news.answering;
  if (newest && newest->is_after(newest_)) newest_ = *newest;
  if (news.complete && news.complete->is_after(saved_.complete) && !saved_.is_frozen)
    AHEAD_TRY(save({news.complete}));
  steer();
  Holding holdings{.has_noted = news.complete && !news.complete->is_after(saved_.complete)};
  for (const SiteCut& cut : news.open) {
    holdings.open.push_back(
        !saved_.is_frozen && std::ranges::all_of(cut.volumes, [&](const PlacedVolume& one) {
          return one.group != config_.group ||
                 (mirrors_.contains(one.id) && mirrors_.at(one.id)->holds(one.point));
        }));
  }
  return holdings;
}

Status Standby::freeze(const FreezeStandby& order) {
  const std::lock_guard lock(mutex_);
  if (is_promoted_) return {};
  if (is_returning_ && order.is_frozen)
    return Error{EBUSY, concat(kIsReturning, ": wait for that, or stop it")};
  const bool is_later = order.cut && order.cut->is_after(saved_.complete);
  if (is_later && order.cut->is_after(newest_)) newest_ = order.cut;
  if (is_later || order.is_frozen != saved_.is_frozen)
    AHEAD_TRY(save({is_later ? order.cut : saved_.complete, order.is_frozen}));
  steer();
  return {};
}

Status Standby::promote(const PromoteStandby& order) {
  const std::lock_guard lock(mutex_);
  if (is_promoted_) return {};
  if (is_returning_) return Error{EBUSY, kIsReturning};
  if (saved_.complete && saved_.complete->reach() > order.cut.reach())
    return Error{ESTALE, "its stores have gone past that cut"};
  AHEAD_TRY(save({order.cut, true}));
  AHEAD_TRY(save_order(config_, order));
  is_promoted_ = true;
  changed_.notify_all();
  return {};
}

Status Standby::drill(const DrillStandby& order) {
  if (order.step == DrillStandby::Step::end) return drill_.end(), Status();
  if (order.step == DrillStandby::Step::start) return drill_.start(order);
  std::unique_lock lock(mutex_);
  if (!saved_.complete) return Error{EAGAIN, "it has no complete cut"};
  Drill::Copies copies;
  for (const PlacedVolume& volume : saved_.complete->volumes) {
    if (volume.group != config_.group) continue;
    if (!mirrors_.contains(volume.id) ||
        !(copies[volume.id] = mirrors_.at(volume.id)->copy_with(volume.point)))
      return Error{EAGAIN, concat("it lacks volume /", volume.path, " at the complete cut")};
  }
  lock.unlock();
  return drill_.prepare(copies);
}

// A store may be applied up to a cut only once a restart would find that cut.
Status Standby::save(Saved saved) {
  Status written = replace_file(config_.data + kCompleteCutFile, encode_checksummed(saved));
  if (written) saved_ = std::move(saved);
  if (!written) failure_ = written, changed_.notify_all();
  return written;
}

bool Standby::is_wanted(VolumeId volume) const {
  const auto wants = [&](const std::optional<SiteCut>& cut) {
    const PlacedVolume* const placed = cut ? cut->find(volume) : nullptr;
    return placed && (placed->group == config_.group || placed->moving_to == config_.group);
  };
  return wants(newest_) || wants(saved_.complete);
}

void Standby::steer() {
  if (!newest_ || is_tidying_ || is_returning_) return;
  for (const PlacedVolume& volume : newest_->volumes) {
    if (!is_wanted(volume.id)) continue;
    std::shared_ptr<Mirror>& mirror = mirrors_[volume.id];
    if (mirror) mirror->steer(course_for(volume));
    if (!mirror)
      mirror = std::make_shared<Mirror>(config_, dialling_, volume.id, course_for(volume));
  }
}

Mirror::Course Standby::course_for(const PlacedVolume& volume) const {
  Mirror::Course course{.newest = volume.point.position};
  if (const PlacedVolume* const complete =
          saved_.complete ? saved_.complete->find(volume.id) : nullptr)
    course.complete = complete->point;
  // The volumes of a group are spread over its servers, at both ends of the long link.
  const auto in_turn = [&](size_t index, size_t count) {
    return (index + size_t(volume.id)) % count;
  };
  for (const GroupEntry& group : sources_) {
    for (size_t i = 0; i < group.servers.size() && group.id == volume.group; i++)
      course.main.push_back(group.servers[in_turn(i + 1, group.servers.size())]);
  }
  for (const GroupEntry& group : newest_->standby) {
    // While a volume moves, the standby's group that has it is nearer than the main site.
    if (group.id != config_.group && group.id != volume.group) continue;
    std::vector<std::string>* peers = &course.earlier_peers;
    for (size_t i = 0; i < group.servers.size(); i++) {
      const size_t at = in_turn(i, group.servers.size());
      if (group.numbers.at(at) == config_.standby->id) {
        peers = &course.later_peers;
      } else if (!answering_ || std::ranges::count(*answering_, group.servers[at]) > 0) {
        peers->push_back(group.servers[at]);
      }
    }
  }
  return course;
}

// Those of volumes that both the newest and the complete cut have elsewhere.
Status Standby::remove_unwanted_mirrors() {
  std::vector<VolumeId> unwanted;
  Mirrors ending;
  const auto present = volumes_with(config_.data, kMirror);
  AHEAD_TRY(present);
  {
    const std::lock_guard lock(mutex_);
    for (const VolumeId volume : *present) {
      if (!saved_.complete || is_wanted(volume)) continue;
      unwanted.push_back(volume);
      if (mirrors_.contains(volume)) ending.insert(mirrors_.extract(volume));
    }
    is_tidying_ = !unwanted.empty();
  }
  ending.clear();
  Status outcome;
  for (const VolumeId volume : unwanted) {
    log_info("removing its copy of volume ", uint32_t(volume),
             ", which is on another group now, or left out");
    if (Status removed = remove_tree(folder_for(config_.data, kMirror, volume)); !removed)
      outcome = removed;
  }
  const std::lock_guard lock(mutex_);
  is_tidying_ = false;
  return outcome;
}

SiteStatus Standby::status(bool wants_lost_paths) const {
  SiteStatus status{.group = config_.group, .is_standby = true, .trouble = collector_.trouble()};
  status.drill = drill_.address();
  const std::lock_guard lock(mutex_);
  if (is_returning_) status.trouble = kIsReturning;
  if (auto lost = wants_lost_paths && newest_ ? LostWrites::load(config_.data, newest_->site)
                                              : Error{ENOENT}) {
    status.lost_paths = std::move(lost->paths);
    status.exported_to = LostWrites::folder_of(config_.data, newest_->site);
  }
  status.is_closed = saved_.is_frozen;
  status.complete = saved_.complete;
  for (const auto& [id, mirror] : mirrors_) status.mirrors.push_back(mirror->status());
  if (!newest_) return status;
  for (const PlacedVolume& volume : newest_->volumes) {
    if (std::ranges::count(newest_->standby, volume.group, &GroupEntry::id) == 0)
      status.trouble = concat("the standby has no group ", volume.group);
  }
  return status;
}

Monitor::Pages Standby::pages() const {
  const auto cut_at = [this] {
    const std::lock_guard lock(mutex_);
    return saved_.complete ? saved_.complete->taken_at : 0;
  };
  const auto metrics = [this, cut_at] {
    const std::vector<MirrorStatus> mirrors = status().mirrors;
    const auto is_troubled = [](const MirrorStatus& one) { return !one.trouble.empty(); };
    return concat(
        Monitor::describe_standby(cut_at()),
        "# HELP ahead_standby_volumes_in_trouble Those that this server is not following.\n"
        "# TYPE ahead_standby_volumes_in_trouble gauge\nahead_standby_volumes_in_trouble ",
        std::ranges::count_if(mirrors, is_troubled),
        "\n# HELP ahead_disk_free_bytes Room on the store's disk.\n"
        "# TYPE ahead_disk_free_bytes gauge\nahead_disk_free_bytes ",
        DiskRoom::at(config_.data).free, "\n");
  };
  const auto health = [cut_at]() -> Monitor::Health {
    if (cut_at() == 0) return {false, "standby, with no complete cut yet"};
    const auto lag = std::max(wall_time() - std::chrono::nanoseconds(cut_at()), 0ns);
    return {lag < kUnwellAfter, "standby, " + format_duration(lag) + " behind"};
  };
  return {metrics, health};
}

}  // namespace

Status stand_by(const ServerConfig& config, const ClusterConfig& peers, std::stop_token stop) {
  AHEAD_TRY(make_folder(config.data));
  const auto folder = open_file(config.data, O_RDONLY | O_DIRECTORY);
  AHEAD_TRY(folder);
  if (::flock(folder->get(), LOCK_EX | LOCK_NB) != 0)
    return Error{EBUSY, "another server is using " + config.data};
  if (!has_order(config)) {
    // A promotion would put its own stores there, and the old site's may have what no other has.
    for (const char* const part : {"/store/CURRENT", "/cluster/memory", "/volumes/table"}) {
      if (exists(config.data + part) && !is_of_former_site(config))
        return Error{EEXIST, config.data +
                                 " is a serving server's, which has heard of no promotion: move "
                                 "it away, and give the standby an empty one"};
    }
    // From an earlier time as a standby.
    if (is_of_former_site(config)) AHEAD_TRY(remove_tree(config.data + kCompleteCutFile));
    AHEAD_TRY(claim_volumes_folder(config.data));
    const auto listening = Tls::load(config.credentials);
    AHEAD_TRY(listening);
    const auto dialling = Tls::load(config.credentials + "/follower");
    AHEAD_TRY(dialling);
    auto saved = load(config.data + kCompleteCutFile);
    AHEAD_TRY(saved);
    AHEAD_TRY(Standby(config, *listening, *dialling, std::move(*saved)).run(peers, stop));
  }
  return has_order(config) && !stop.stop_requested() ? carry_out_order(config) : Status();
}

}  // namespace ahead::server::volumes::standby
