// What a server tells an administrator of its clients, and of their locks.
#include <dirent.h>

#include <ranges>

#include "server/volumes/host.h"

namespace ahead::server::volumes {
namespace {

constexpr size_t kMostLocks = 20'000;
constexpr size_t kMostBytesOfPaths = 8 * kMiB;

// An inode knows its folder but not its name, so each folder on the way is read through, once.
class Paths {
 public:
  Paths(const State& state, std::set<Ino> files) : state_(state), files_(std::move(files)) {}

  std::string of(Ino ino) {
    std::string path;
    while (!is_volume_root(ino) && path.size() < kMaxPath) {
      const std::optional<InodeRow> row = state_.get(inode_key(ino));
      if (!row || row->inode.links == 0 || row->homes.empty()) return "";
      const Ino folder = row->homes.front().folder;
      path.insert(0, "/" + names_in(folder)[ino]);
      ino = folder;
    }
    return path.empty() ? "/" : path;
  }

 private:
  std::map<Ino, std::string>& names_in(Ino folder) {
    const auto [known, is_new] = names_.try_emplace(folder);
    std::map<Ino, std::string>& names = known->second;
    if (!is_new) return names;
    state_.scan(name_key(folder, ""), {}, [&](std::string_view key, std::string_view value) {
      const std::optional<NameRow> name = state_.parse<NameRow>(value);
      if (name && (name->type == DT_DIR || files_.contains(name->ino)))
        names.emplace(name->ino, rest_of(key));
      return name.has_value();
    });
    return names;
  }

  const State& state_;
  const std::set<Ino> files_;
  std::map<Ino, std::map<Ino, std::string>> names_;
};

Status add_locks(const State& state, Ino only, cluster::HeldLocks& all, size_t& bytes_of_paths) {
  const size_t first = all.locks.size();
  std::set<Ino> files;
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
      files.insert(file);
    }
    return true;
  });
  Paths paths(state, std::move(files));
  for (size_t i = first; i < all.locks.size(); i++) {
    all.locks[i].path = paths.of(all.locks[i].file);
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
