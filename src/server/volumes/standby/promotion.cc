#include "server/volumes/standby/promotion.h"

#include <set>

#include "base/durable.h"
#include "server/cluster/checksum.h"
#include "server/sequencer/number_leases.h"
#include "server/volumes/main_site.h"
#include "server/volumes/standby/lost_paths.h"
#include "server/volumes/standby/mirror.h"
#include "wire/protocol/scratch.h"

namespace ahead::server::volumes::standby {
namespace {

using namespace cluster;

constexpr char kOrderFile[] = "/promotion", kPromotedFolder[] = "/promoted";
constexpr char kFoundersFile[] = "/founders";

// In the promoted credentials: who took part.
struct Founders {
  std::vector<GroupEntry> groups;
  std::vector<ServerId> left_out;

  AHEAD_FIELDS(groups, left_out)
};

VolumeTable promoted_table(VolumeTable table, const PromoteStandby& order) {
  table.groups = order.cut.standby;
  for (GroupEntry& group : table.groups) {
    if (group.id == kFirstGroup) group.identity = 0;  // no server.toml of that group has one
    for (size_t i = group.servers.size(); i-- > 0;) {
      if (std::ranges::count(order.left_out, group.numbers[i]) > 0)
        group.servers.erase(group.servers.begin() + static_cast<ptrdiff_t>(i));
    }
  }
  // As when a move is given up.
  for (VolumeEntry& volume : table.volumes) {
    if (std::exchange(volume.moving_to, 0) != 0) volume.freeze++;
  }
  for (const Revoke& revocation : order.revocations) {
    if (std::ranges::count(table.revocations, revocation) == 0)
      table.revocations.push_back(revocation);
  }
  Sites sites{.share = order.cut.share,
              .promotion = order.promotion,
              .scratch = table.sites.value_or(Sites{}).scratch};
  // As when a group is written off. The command gives each a root.
  for (VolumeEntry& volume : table.volumes) {
    if (order.cut.find(volume.id) || !is_left_out(table, volume.id)) continue;
    volume.generation = ++volume.next_generation;
    volume.first_position = 0;
    sites.promotion->emptied.push_back(volume.id);
  }
  table.sites = std::move(sites);
  table.version++;
  table.advance_to(order.promotion.promoted_at);
  return table;
}

Status add_lost_paths(const ServerConfig& config, std::vector<std::string> paths) {
  const std::string file = config.data + kLostPathsFile;
  if (const auto bytes = read_file(file)) {
    const auto known = decode_checksummed<std::vector<std::string>>(*bytes, file);
    if (known) paths.insert(paths.end(), known->begin(), known->end());
  }
  Losses losses{.paths = std::move(paths)};
  tidy(losses);
  return replace_file(file, encode_checksummed(losses.paths));
}

// False if this copy is not of that point. Otherwise its store is durably ready to be served.
Result<bool> bring_to_cut(const ServerConfig& config, const std::string& folder,
                          const PlacedVolume& volume, const PromoteStandby& order) {
  const auto copy = Copy::open(folder, config);
  if (!copy && copy.error().code != ENOENT && copy.error().code != EIO) return copy.error();
  if (!copy) return false;
  Store& store = (*copy)->store();
  const Position position = volume.point.position;
  if (store.point() == LogPoint{order.term, position + 1}) return true;
  if (!(*copy)->holds(volume.point)) return false;
  while (store.applied() < position) {
    const auto applied = (*copy)->apply_towards(position);
    // Its peers have the volume too, and it will copy theirs.
    if (!applied) return log_warning(folder, ": ", applied.error().message), false;
  }
  AHEAD_TRY(add_lost_paths(config, paths_changed_after(store, (*copy)->inbox(), volume.path)));
  std::string entry;
  if (volume.id == VolumeId::root)
    AHEAD_TRY(assign(entry, entry_of_promotion(store.latest(), order)));
  if (const Status kept = AtPromotion::keep(config.data, volume.id, store, entry); !kept)
    log_warning("the old site will have to copy this volume again: ", kept.error().message);
  if (!entry.empty()) AHEAD_TRY(store.apply(position + 1, std::array{entry}));
  AHEAD_TRY(store.flush());
  return true;
}

Status place_store(const ServerConfig& config, const PlacedVolume& volume,
                   const PromoteStandby& order) {
  const std::string folder = serving_folder(config.data, volume);
  if (exists(folder + "/store/CURRENT")) return {};
  const auto copies = list_copies(folder_for(config.data, kMirror, volume.id));
  AHEAD_TRY(copies);
  for (const std::string& copy : *copies) {
    const auto is_ready = bring_to_cut(config, copy, volume, order);
    AHEAD_TRY(is_ready);
    if (!*is_ready) continue;
    AHEAD_TRY(make_folder(folder));
    return rename_path(copy + "/store", folder + "/store");
  }
  const auto group = std::ranges::find(order.cut.standby, config.group, &GroupEntry::id);
  if (group == order.cut.standby.end() || group->servers.size() == 1)
    return Error{EIO, concat("its only copy of volume /", volume.path, " is damaged or missing")};
  log_warning("it lacks volume /", volume.path, " at the cut, and will copy it from its group");
  return {};
}

// `cluster` is a drill's id, or none.
Result<std::string> entry_after_cut(const State& state, const PlacedVolume& volume,
                                    const PromoteStandby& order, ClusterId cluster) {
  auto table = state.get(volume_table_key());
  auto share = state.get(share_key());
  auto lineage = state.get(lineage_key());
  const Error damaged{EIO, concat("volume /", volume.path, " is damaged")};
  if (!share || !lineage || (!table && volume.id == VolumeId::root)) return damaged;
  EntryWriter entry;
  // The old site may have given this position to another entry.
  if (lineage->terms.size() == kMaxRememberedTerms) lineage->terms.erase(lineage->terms.begin());
  lineage->terms.push_back({order.term, volume.point.position + 1});
  entry.add({lineage_key(), encode(*lineage)});
  if (cluster != ClusterId{}) share->cluster = cluster;
  if (volume.id == VolumeId::root) {
    table = promoted_table(*std::move(table), order);
    table->sites->awaits_former_site = cluster == ClusterId{};
    entry.add({volume_table_key(), encode(*table)});
    if (!order.promotion.is_whole)
      share->leases = past_lost_leases(share->leases, static_cast<uint64_t>(order.term) >> 1);
    share->key_generation++;
    share->has_whole_past = true;  // the order has the revocations that the cut may lack
    for (const Revoke& revocation : order.revocations) {
      const uint32_t known = state.get(revoked_key(revocation)).value_or(RevokedRow{}).generation;
      entry.add(
          {revoked_key(revocation), encode(RevokedRow{std::max(known, revocation.generation)})});
    }
  }
  entry.add({share_key(), encode(*share)});
  return state.sound() ? Result(entry.finish()) : damaged;
}

// Servers may have been replaced since this one's server.toml was written. A number is used once.
void bring_up_to_date(std::vector<std::string>& peers, const Founders& founders, GroupId own) {
  const size_t listed = peers.size();
  std::set<ServerId> numbers;
  for (const GroupEntry& group : founders.groups) {
    for (size_t i = 0; i < group.numbers.size(); i++) {
      const ServerId id = group.numbers[i];
      if (std::ranges::count(founders.left_out, id) == 0) numbers.insert(id);
      if (id <= listed) continue;
      Address peer = *Address::parse(group.servers[i]);
      peer.port++;
      peers.resize(std::max<size_t>(peers.size(), id));
      peers[id - 1] = group.id == own ? peer.text() : kInAnotherGroup;
    }
  }
  // Later ones have been added to the promoted site.
  const ServerId last = std::max(
      *numbers.rbegin(), founders.left_out.empty() ? 0 : std::ranges::max(founders.left_out));
  for (ServerId id = 1; id <= last && id <= peers.size(); id++) {
    if (!numbers.contains(id)) peers[id - 1].clear();
  }
}

}  // namespace

Result<std::string> entry_of_promotion(const State& root, const PromoteStandby& order) {
  const PlacedVolume* const volume = order.cut.find(VolumeId::root);
  if (!volume) return Error{EINVAL, "the cut lacks the root volume"};
  return entry_after_cut(root, *volume, order, {});
}

Result<std::string> entry_of_drill(const State& state, const PlacedVolume& volume,
                                   const DrillStandby& drill) {
  return entry_after_cut(state, volume, drill.order, ClusterId{drill.cluster});
}

bool has_order(const ServerConfig& config) { return exists(config.data + kOrderFile); }

Status save_order(const ServerConfig& config, const PromoteStandby& order) {
  // Better now than when the order can no longer be taken back.
  if (::access(config.credentials.c_str(), W_OK) != 0) return system_error(config.credentials);
  return replace_file(config.data + kOrderFile, encode_checksummed(order));
}

Status carry_out_order(const ServerConfig& config) {
  const auto bytes = read_file(config.data + kOrderFile);
  AHEAD_TRY(bytes);
  const auto order = decode_checksummed<PromoteStandby>(*bytes, config.data + kOrderFile);
  AHEAD_TRY(order);
  log_info("it is promoted, and will serve as site ", order->promotion.site);
  for (const PlacedVolume& volume : order->cut.volumes) {
    if (volume.group == config.group) AHEAD_TRY(place_store(config, volume, *order));
  }
  AHEAD_TRY(replace_file(concat(config.data, "/", kFoundFile), ""));
  auto credentials = Credentials::load(config.credentials);
  AHEAD_TRY(credentials);
  credentials->certificate = order->certificate;
  credentials->key = order->key;
  return make_whole_folder(config.credentials + kPromotedFolder, [&](const std::string& draft) {
    const Status noted = replace_file(
        draft + kFoundersFile, encode_checksummed(Founders{order->cut.standby, order->left_out}));
    return noted ? credentials->save(draft) : noted;
  });
}

bool is_promoted(const ServerConfig& config) {
  return exists(config.credentials + kPromotedFolder + kFoundersFile);
}

Status take_up_promotion(ServerConfig& config, std::optional<ClusterConfig>& peers) {
  config.credentials += kPromotedFolder;
  const auto bytes = read_file(config.credentials + kFoundersFile);
  AHEAD_TRY(bytes);
  const auto founders = decode_checksummed<Founders>(*bytes, config.credentials);
  AHEAD_TRY(founders);
  if (peers) bring_up_to_date(peers->servers, *founders, config.group);
  if (config.group != kFirstGroup) {
    for (const std::string& server : founders->groups.front().servers) {
      if (std::ranges::count(config.known_servers, server) == 0)
        config.known_servers.push_back(server);
    }
  }
  if (!has_order(config)) return {};
  const auto mirrored = volumes_with(config.data, kMirror);
  AHEAD_TRY(mirrored);
  for (const VolumeId volume : *mirrored) {
    const std::string mirror = folder_for(config.data, kMirror, volume);
    const auto copies = list_copies(mirror);
    AHEAD_TRY(copies);
    // A copy that was not used is of a later moment than the cut, and so may have lost changes.
    const bool has_store = std::ranges::any_of(
        *copies, [](const std::string& copy) { return exists(copy + "/store/CURRENT"); });
    const std::string aside = concat(mirror, ".set-aside-", wall_time() / std::chrono::seconds(1));
    if (has_store) log_warning(aside, " is no longer used: delete it when you like");
    AHEAD_TRY(has_store ? rename_path(mirror, aside) : remove_tree(mirror));
  }
  return remove_tree(config.data + kOrderFile);
}

}  // namespace ahead::server::volumes::standby
