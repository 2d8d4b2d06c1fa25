// What a server tells an administrator of its clients, and of their locks.
#include <ranges>

#include "server/volumes/host.h"
#include "server/volumes/paths.h"

namespace ahead::server::volumes {
namespace {

constexpr size_t kMostLocks = 20'000;
constexpr size_t kMostBytesOfPaths = 8 * kMiB;

Status add_locks(const State& state, Ino only, cluster::HeldLocks& all, size_t& bytes_of_paths) {
  const size_t first = all.locks.size();
  std::map<StreamId, std::pair<uint32_t, SessionId>> holders;
  const std::string prefix =
      only == Ino::none ? prefix_of(Table::locks) : std::string(locks_key(only));
  state.scan(prefix, {}, [&](std::string_view key, std::string_view value) {
    const Ino file{number_of(key)};
    const LocksRow held = state.parse<LocksRow>(value).value_or(LocksRow{});
    for (const Lock& lock : held.locks) {
      if ((all.has_more |= all.locks.size() == kMostLocks)) return false;
      if (!holders.contains(lock.stream)) {
        const StreamRow row = state.get(stream_key(lock.stream)).value_or(StreamRow{});
        holders[lock.stream] = {row.uid, row.session};
      }
      const auto [uid, session] = holders[lock.stream];
      all.locks.push_back({file, "", lock, uid, session});
    }
    return true;
  });
  Paths paths(state, "");
  for (size_t i = first; i < all.locks.size(); i++) {
    all.locks[i].path = paths.of(all.locks[i].file).value_or("");
    if ((bytes_of_paths += all.locks[i].path.size()) < kMostBytesOfPaths) continue;
    all.has_more = true;
    all.locks.resize(i);
  }
  return state.sound() ? Status() : Error{EIO, "the store is damaged"};
}

}  // namespace

std::vector<ClientLoad> Host::clients() const {
  std::vector<ClientLoad> all;
  each_server([&](VolumeId, Server& server) {
    std::ranges::move(server.clients(), std::back_inserter(all));
  });
  return all;
}

Result<cluster::HeldLocks> Host::locks(const cluster::AskLocks& ask) const {
  std::vector<VolumeId> led;
  each_server([&](VolumeId volume, Server& server) {
    if (server.office() != Epoch::none && (ask.file == Ino::none || volume_of(ask.file) == volume))
      led.push_back(volume);
  });
  cluster::HeldLocks all;
  size_t bytes_of_paths = 0;
  for (const VolumeId volume : led) {
    const auto resident = find_resident(volume);
    if (!resident) continue;
    AHEAD_TRY(resident->with_server([&](Server&, Store& store) {
      return add_locks(*store.snapshot(), ask.file, all, bytes_of_paths);
    }));
  }
  return all;
}

}  // namespace ahead::server::volumes
