#include "server/volumes/paths.h"

#include "base/log.h"

namespace ahead::server::volumes {

std::optional<std::string> Paths::of(Ino ino) {
  std::string path;
  while (!is_volume_root(ino)) {
    if (!places_.contains(ino)) list_home_of(ino);
    const auto place = places_.find(ino);
    if (place == places_.end() || path.size() > kMaxPath) return std::nullopt;
    path.insert(0, "/" + place->second.second);
    ino = place->second.first;
  }
  return top_.empty() && !path.empty() ? path : concat("/", top_, path);
}

std::optional<std::string> Paths::of(const Place& place) {
  const auto folder = of(place.first);
  if (!folder) return std::nullopt;
  return concat(*folder == "/" ? "" : *folder, "/", place.second);
}

void Paths::list_home_of(Ino ino) {
  const auto row = state_.get(inode_key(ino));
  if (!row) return;
  const Ino folder = row->homes.empty() ? row->inode.parent : row->homes.front().folder;
  if (!listed_.insert(folder).second) return;
  state_.scan(name_key(folder, ""), {}, [&](auto key, auto value) {
    if (const auto name = decode<NameRow>(value))
      places_.try_emplace(name->ino, folder, std::string(rest_of(key)));
    return true;
  });
}

}  // namespace ahead::server::volumes
