// What a server answers at its control address.
#include "base/log.h"
#include "server/volumes/host.h"
#include "server/volumes/log_part.h"
#include "server/volumes/paths.h"

namespace ahead::server::volumes {
namespace {

template <class T>
Result<std::string> encoded(const Result<T>& answer) {
  AHEAD_TRY(answer);
  return encode(*answer);
}

Result<std::string> serve(Resident& volume, const cluster::FreezeVolume& order) {
  return encoded(
      volume.with_server([&](Server& server, Store&) { return server.freeze(order.number); }));
}
Result<std::string> serve(Resident& volume, const cluster::ManageVolume& manage) {
  const auto reply =
      volume.with_server([&](Server& server, Store&) { return server.manage(manage.order); });
  AHEAD_TRY(reply);
  if (reply->error) return Error{reply->error, std::strerror(reply->error)};
  return encode(cluster::Nothing{});
}
Result<std::string> serve(Resident& volume, const cluster::AskGhost& ask) {
  return encoded(sequencers_view_of(volume, ask));
}
Result<std::string> serve(Resident& volume, const cluster::GetEntries& get) {
  return encoded(
      volume.with_server([&](Server& server, Store& store) -> Result<std::vector<std::string>> {
        auto entries = server.entries_after(get.after);
        if (!entries || !get.term) return entries;
        const LineageRow lineage = store.latest().get(lineage_key()).value_or(LineageRow{});
        if (get.after <= store.applied() &&
            lineage.point_at(get.after) == LogPoint{*get.term, get.after})
          return entries;
        return Error{ESTALE, "the volume has lost changes that this copy has"};
      }));
}
Result<std::string> serve(Resident& volume, const cluster::LendSnapshot& ask) {
  AHEAD_TRY(volume.with_server([&](Server&, Store& store) -> Status {
    if (store.latest().get(inode_key(root_of(volume.volume())))) return {};
    return Error{ENOENT, "that server's store lacks the volume's root"};
  }));
  // The borrower has just given this server the table, and will want the entries from here on.
  // Asking for those also shows that this server is current.
  AHEAD_TRY(volume.with_server([](Server& server, Store&) {
    server.note_table();
    return server.entries_after(UINT64_MAX);
  }));
  return encoded(volume.lender().lend(ask.borrower));
}
Result<std::string> serve(Resident& volume, const cluster::GetChunk& get) {
  return encoded(volume.lender().chunk(get.hash));
}
Result<std::string> serve(Resident& volume, const cluster::ReadSnapshot& read) {
  return encoded(volume.lender().read(read));
}
Result<std::string> serve(Resident& volume, const cluster::ReturnSnapshot& done) {
  volume.lender().take_back(done.borrower);
  return encode(cluster::Nothing{});
}
Result<std::string> serve(Resident&, const auto&) {
  return Error{EINVAL, "that is for the peer port"};
}

// A borrower that cannot open its copy takes another, without end.
Status check_is_readable_at(FormatVersion version, const Resident& volume) {
  return volume.with_server([&](Server&, Store& store) -> Status {
    const FormatVersion own =
        store.latest().get(share_key()).value_or(ShareRow{}).cluster_version();
    if (own <= version) return {};
    return Error{EPROTONOSUPPORT,
                 concat("the volume is at format version ", own, ": upgrade this server")};
  });
}

Result<std::vector<std::string>> paths_of(const cluster::GetPaths& get, const Resident& volume,
                                          const VolumeTable& table) {
  const VolumeEntry* const entry = table.find(volume.volume());
  return volume.with_server([&](Server&, Store& store) {
    Paths paths(store.latest(), entry ? entry->path : "");
    std::vector<std::string> all;
    for (const Ino ino : get.inos) all.push_back(paths.of(ino).value_or(""));
    return Result(all);
  });
}

}  // namespace

// A standby copies a volume that has no root too, since a cut has that like any other.
Result<std::string> Host::feed(const std::string& name, const cluster::PeerCall& call) {
  const Residents present = residents();
  std::shared_ptr<Resident> volume;
  for (const auto& [folder, resident] : present) {
    if (resident->role() == Resident::Role::serving && name == cluster::feed_of(resident->volume()))
      volume = resident;
  }
  if (name == cluster::feed_of(VolumeId::root) && premises_.config.group == kFirstGroup) {
    const std::lock_guard lock(mutex_);
    volume = base_;
  }
  if (const auto* get = std::get_if<cluster::GetPaths>(&call.request); get && volume)
    return encoded(paths_of(*get, *volume, *table()));
  if (!volume || !table()->has_standby()) return Error{EAGAIN, "it does not hold the volume"};
  if (const auto* get = std::get_if<cluster::GetLog>(&call.request)) {
    return encoded(volume->with_server([&](Server& server, Store& store) {
      const LineageRow lineage = store.latest().get(lineage_key()).value_or(LineageRow{});
      return read_log_part(*get, lineage, store.applied(), [&](Position after, size_t bytes) {
        auto entry = site_.at_promotion().entry_after(volume->volume(), after);
        return entry ? std::vector{*std::move(entry)} : server.read_log(after, bytes);
      });
    }));
  }
  if (const auto* get = std::get_if<cluster::GetChunk>(&call.request)) {
    const auto chunk = volume->lender().chunk(get->hash);
    return encoded(chunk ? chunk : site_.at_promotion().chunk(volume->volume(), get->hash));
  }
  if (const auto* ask = std::get_if<cluster::LendSnapshot>(&call.request)) {
    AHEAD_TRY(check_is_readable_at(call.version, *volume));
    if (!volume->has_whole_log()) return Error{EAGAIN, "that server is behind"};
    AHEAD_TRY(volume->with_server([](Server& server, Store&) {
      return server.note_table(), server.expect_copy(), Status();
    }));
    return encoded(volume->lender().lend(ask->borrower));
  }
  return std::visit([&](const auto& asked) { return serve(*volume, asked); }, call.request);
}

Result<std::string> Host::control(const std::string& name, const cluster::PeerCall& call) {
  const cluster::PeerRequest& request = call.request;
  if (const auto* exchange = std::get_if<cluster::ExchangeTables>(&request)) {
    if (exchange->offered && table()->version == 0) inquiry_.note_offered_table();
    // An earlier release's copy lacks the reservations, and this server fetches the true one soon.
    constexpr FormatVersion kReservationsVersion = 13;
    const bool is_whole = call.version >= kReservationsVersion ||
                          std::ranges::none_of(table()->volumes, &VolumeEntry::reserved_bytes);
    if (exchange->offered && is_whole) adopt(*exchange->offered);
    const auto own = table();
    return encode(own->version > exchange->known ? *own : VolumeTable{.version = own->version});
  }
  if (name.starts_with(cluster::kFeedPrefix)) return feed(name, call);
  if (auto answer = site_.answer(request)) return *std::move(answer);
  if (const auto* ask = std::get_if<cluster::AskVolumes>(&request)) {
    for (const VolumeId volume : ask->to_wake) wake(Sleep::Asker::server, volume);
    return encode(hosted());
  }
  if (std::holds_alternative<cluster::AskSlumbers>(request)) return encode(sleep_.answer({}));
  if (std::holds_alternative<cluster::AskClients>(request)) return encode(clients());
  if (const auto* ask = std::get_if<cluster::AskLocks>(&request)) return encoded(locks(*ask));
  if (const auto* wish = std::get_if<cluster::TakeCut>(&request)) return encoded(take_cut(*wish));
  if (const auto* order = std::get_if<cluster::PauseVolumes>(&request))
    return encode(pause(*order));
  if (const auto* order = std::get_if<cluster::ReleaseVolumes>(&request))
    return encode(release(*order));
  if (std::holds_alternative<cluster::AskReport>(request) && premises_.node)
    return encode(premises_.node->report());
  const auto* const ask = std::get_if<cluster::AskGhost>(&request);
  if (const auto root = find_resident(VolumeId::root); ask && root && name == name_of({}, 0))
    return encoded(sequencers_view_of(*root, *ask));
  // A comparison of ghosts comes each second, and is no reason to stay awake.
  const Residents present = residents();
  const auto found = present.find(name);
  if (uint32_t id = 0;
      std::sscanf(name.c_str(), "volume-%u", &id) == 1 && (!ask || ask->child != Ino::none))
    wake(Sleep::Asker::server, VolumeId{id});
  if (found == present.end()) return Error{EAGAIN, "it does not hold " + name};
  // Its next group would know of no doubt.
  if (std::holds_alternative<cluster::FreezeVolume>(request) &&
      inquiry_.doubts_ghosts_of(found->second->volume()))
    return Error{EAGAIN, "it is closed to users"};
  if (std::holds_alternative<cluster::LendSnapshot>(request))
    AHEAD_TRY(check_is_readable_at(call.version, *found->second));
  return std::visit([&](const auto& asked) { return serve(*found->second, asked); }, request);
}

}  // namespace ahead::server::volumes
