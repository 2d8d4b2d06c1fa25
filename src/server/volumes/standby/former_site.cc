#include "server/volumes/standby/former_site.h"

#include "base/fd.h"
#include "server/cluster/checksum.h"
#include "server/cluster/log_links.h"
#include "server/cluster/own_log.h"
#include "server/cluster/serve.h"
#include "server/store/history.h"
#include "server/store/rewind.h"
#include "server/volumes/main_site.h"
#include "server/volumes/standby/lost_writes.h"
#include "server/volumes/standby/mirror.h"

namespace ahead::server::volumes::standby {
namespace {

using namespace std::chrono_literals;
using namespace cluster;

constexpr char kReturningFile[] = "/returning", kWayBackFile[] = "/store/way-back";
constexpr size_t kKeysAtOnce = 8192;
constexpr auto kForSilentServers = 60s;

struct WayBack {
  bool is_of_use = false;  // if not, the store is only to be removed
  VolumePoint cut;
  std::vector<std::string> keys;

  AHEAD_FIELDS(is_of_use, cut, keys)
};

class FormerSite {
 public:
  FormerSite(const ServerConfig& config, std::shared_ptr<Tls> tls, std::stop_token stop)
      : config_(config), caller_(std::move(tls)), stop_(std::move(stop)) {}

  Status leave(const ClusterConfig& peers);

 private:
  Status await_table();
  Status read_out_stores(const ClusterConfig& peers);
  Result<WayBack> read_out(const Store& store, const ReadOldLog& log, LostWrites& lost) const;
  Status hand_over(const std::string& folder);
  Result<GetRowsAtCut::Answer> rows_at(const VolumePoint& cut, std::span<const std::string> keys);
  Status set_aside(const std::string& path) const;

  const ServerConfig& config_;
  const std::string& data_ = config_.data;
  Caller caller_;
  const std::stop_token stop_;
  std::vector<std::string> servers_;  // of the new site
  std::vector<std::string> folders_;  // that may have a store
  VolumeTable old_, new_;
};

Status FormerSite::leave(const ClusterConfig& peers) {
  AHEAD_TRY(await_table());
  const auto names = list_folder(data_ + "/volumes");
  AHEAD_TRY(names);
  folders_ = {data_};
  for (const std::string& name : *names) {
    if (name.starts_with("volume-")) folders_.push_back(concat(data_, "/volumes/", name));
  }
  if (!exists(data_ + kReturningFile)) {
    AHEAD_TRY(read_out_stores(peers));
    AHEAD_TRY(replace_file(data_ + kReturningFile, ""));
  }
  AHEAD_TRY(AtPromotion::remove_all(data_));
  for (const std::string& folder : folders_) {
    for (const char* const part : {"/log", "/cluster", "/lent", "/incoming", "/outdated"}) {
      AHEAD_TRY(empty_folder(folder + part));
      ::rmdir((folder + part).c_str());  // unless it is a disk of its own
    }
    AHEAD_TRY(remove_tree(log_links(folder)));
    AHEAD_TRY(remove_tree(concat(folder, "/", kSleepNoteFile)));
    if (exists(folder + "/store/CURRENT")) AHEAD_TRY(hand_over(folder));
    AHEAD_TRY(forget_log(folder));
    if (folder != data_ && ::rmdir(folder.c_str()) != 0) AHEAD_TRY(set_aside(folder));
  }
  for (const char* const file : {kClosedFile, kAtStandbyFile, kLostPathsFile, "/volumes/table"})
    AHEAD_TRY(remove_tree(data_ + file));
  AHEAD_TRY(sync_path(data_ + "/volumes"));
  for (const char* const file : {kReturningFile, kSupersededFile}) {
    AHEAD_TRY(sync_path(data_));
    AHEAD_TRY(remove_tree(data_ + file));
  }
  return sync_path(data_);
}

Status FormerSite::await_table() {
  const std::string path = data_ + "/volumes/table";
  if (const auto bytes = read_file(path); bytes || bytes.error().code != ENOENT) {
    AHEAD_TRY(bytes);
    AHEAD_TRY(assign(old_, decode_checksummed<VolumeTable>(*bytes, path)));
  }
  servers_ = control_addresses(config_.standby->main);
  while (!caller_.ask_until(servers_, ExchangeTables{}, 2s, [this](const VolumeTable& table) {
    return (new_ = table).has_standby();
  })) {
    if (!rest(stop_, 200ms)) return Error{ECANCELED, "the server is stopping"};
  }
  if (old_.sites && (old_.sites->share != new_.sites->share || old_.site() >= new_.site()))
    return Error{EEXIST, data_ + " is not of an earlier site of this share: move it away"};
  return {};
}

Status FormerSite::read_out_stores(const ClusterConfig& peers) {
  LostWrites lost(data_, new_.site());
  std::map<std::string, std::optional<WayBack>> ways;  // by store
  const VisitOldLog visit = [&](const Store& store, const ReadOldLog& log) {
    auto way = read_out(store, log, lost);
    if (!way) log_warning(store.folder(), " will be set aside: ", way.error().message);
    ways[store.folder()] = way ? std::optional(std::move(*way)) : std::nullopt;
  };
  Status played = exists(data_ + "/cluster/etcd") ? play_old_logs(data_, peers, visit) : Status();
  for (const std::string& folder : folders_) {
    if (!played || ways.contains(folder + "/store") || !exists(folder + "/store/CURRENT")) continue;
    if (exists(folder + "/log/saved")) {
      played = replay_local_log(folder, visit);
    } else if (const auto store = Store::open(folder + "/store")) {
      visit(**store, [](Position) { return Error{ESTALE, "it has no log"}; });
    }
  }
  if (!played) {
    return Error{
        played.error().code,
        concat("cannot read what it had as a server of the old site (", played.error().message,
               "): move ", data_, " away, and give it an empty one")};
  }
  AHEAD_TRY(lost.finish());
  for (const std::string& folder : folders_) {
    const std::optional<WayBack>& way = ways[folder + "/store"];
    AHEAD_TRY(way ? replace_file(folder + kWayBackFile, encode_checksummed(*way))
                  : remove_tree(folder + kWayBackFile));
  }
  return {};
}

Result<WayBack> FormerSite::read_out(const Store& store, const ReadOldLog& log,
                                     LostWrites& lost) const {
  const State& state = store.latest();
  const VolumeId volume = state.get(share_key()).value_or(ShareRow{}).volume;
  // The group's own store, in any group but the first.
  const bool is_empty = volume == VolumeId::root && !state.get(volume_table_key());
  const LineageRow lineage = state.get(lineage_key()).value_or(LineageRow{});
  if (!state.sound()) return Error{EIO, "it is damaged"};
  if (is_empty) return WayBack{};
  const Promotion& promotion = *new_.sites->promotion;
  const auto own = std::ranges::find(promotion.points, volume, &VolumePoint::volume);
  WayBack way{.is_of_use = own != promotion.points.end(), .cut = {volume}};
  if (way.is_of_use) way.cut = *own;
  const Position cut = way.cut.point.position;
  const std::string top = old_.find(volume) ? old_.find(volume)->path : store.folder();
  const auto entries = [&]() -> Result<LostEntries> {
    if (std::ranges::count(promotion.emptied, volume) > 0) return Error{ENOENT, "it is scratch"};
    // If this one is behind the cut, a server that feeds it will say whether it is of that history.
    if (promotion.site != old_.site() + 1 ||
        (way.is_of_use && store.applied() >= cut && lineage.point_at(cut) != way.cut.point))
      return Error{ESTALE, "it is not of the history from which the new site began"};
    return LostEntries::read(log, cut, store.applied());
  }();
  if (const Status added = entries ? lost.add(state, top, *entries) : entries.error(); !added) {
    lost.add_unknown(top, concat(store.folder(), " has been set aside: ", added.error().message));
    return added.error();
  }
  Status may_go_back;
  for (const VolumeSnapshot& one : list_snapshots(state).snapshots) {
    if (one.taken < promotion.cut_at || store.applied() <= cut) continue;
    if (!promotion.is_whole) lost.add_snapshot(top, one.name);
    if (one.is_locked())
      may_go_back = Error{EPERM, "the new site may lack its locked snapshot " + one.name};
  }
  AHEAD_TRY(may_go_back);
  way.is_of_use &= !entries->has_deleted_snapshot;
  if (store.applied() > cut) way.keys.assign(entries->keys.begin(), entries->keys.end());
  if (store.applied() > cut) way.keys.emplace_back(lineage_key());
  return way;
}

Status FormerSite::hand_over(const std::string& folder) {
  const std::string store = folder + "/store";
  const auto bytes = read_file(folder + kWayBackFile);
  const auto way = bytes ? decode_checksummed<WayBack>(*bytes, store) : bytes.error();
  if (!way) return set_aside(store);
  Status taken;
  if (way->is_of_use && !way->keys.empty())
    taken = rewind_store(store, way->keys, std::bind_front(&FormerSite::rows_at, this, way->cut));
  if (stop_.stop_requested()) return Error{ECANCELED, "the server is stopping"};
  if (way->is_of_use && taken) {
    AHEAD_TRY(forget_log(folder));
    taken = install_copy(folder_for(data_, kMirror, way->cut.volume), store);
    if (taken) return log_info("it keeps its store of volume ", uint32_t(way->cut.volume)), taken;
  }
  if (!taken) log_warning("it cannot go on from ", store, ": ", taken.error().message);
  return supersede_store(store, folder + "/outdated", "");
}

Result<GetRowsAtCut::Answer> FormerSite::rows_at(const VolumePoint& cut,
                                                 std::span<const std::string> keys) {
  keys = keys.first(std::min(keys.size(), kKeysAtOnce));
  const GetRowsAtCut ask{cut, {keys.begin(), keys.end()}};
  for (const auto end = Clock::now() + kForSilentServers;;) {
    size_t refusals = 0;
    for (std::string& server : servers_) {
      auto rows = std::move(caller_.ask_all({server}, ask, 5s)[0]);
      if (rows) return std::swap(server, servers_.front()), rows;
      refusals += rows.error().code == ENOENT;
    }
    if (refusals == servers_.size() || (refusals > 0 && Clock::now() > end) || !rest(stop_, 200ms))
      return Error{ENOENT, "the new site has not kept the promotion's cut"};
  }
}

Status FormerSite::set_aside(const std::string& path) const {
  const size_t slash = path.rfind('/');
  const std::string aside =
      concat(path.substr(0, slash), "/set-aside-", path.substr(slash + 1), "-", wall_time() / 1ms);
  if (!path.ends_with("/store") || path == data_ + "/store")
    log_warning("what it had in ", path, " is now in ", aside, ": delete that when you like");
  return rename_path(path, aside);
}

}  // namespace

bool is_of_former_site(const ServerConfig& config) { return exists(config.data + kSupersededFile); }

Status leave_former_site(const ServerConfig& config, const ClusterConfig& peers,
                         std::shared_ptr<Tls> tls, std::stop_token stop) {
  return FormerSite(config, std::move(tls), std::move(stop)).leave(peers);
}

}  // namespace ahead::server::volumes::standby
