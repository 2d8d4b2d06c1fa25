#include "server/volumes/standby/lost_paths.h"

#include <map>
#include <set>

#include "base/log.h"

namespace ahead::server::volumes::standby {
namespace {

// A promotion must not wait long for this, and Losses::kMostBytes has room for no more.
constexpr size_t kMostChanges = 20'000;
constexpr size_t kMostReadBytes = kGiB;

class Changes {
 public:
  Changes(const State& state, std::string top) : state_(state), top_(std::move(top)) {}

  bool is_full() const { return names_.size() + files_.size() >= kMostChanges; }

  void note(const Row& row) {
    const Ino ino{number_of(row.key)};
    if (table_of(row.key) == Table::names && !in_snapshot(ino)) {
      const Place place{ino, std::string(rest_of(row.key))};
      names_.insert(place);
      if (const auto name = row.value ? decode<NameRow>(*row.value) : std::nullopt)
        places_[name->ino] = place;
    }
    if (table_of(row.key) != Table::inodes || !row.value || in_snapshot(ino)) return;
    const auto now = decode<InodeRow>(*row.value), was = state_.get(inode_key(ino));
    // A new one is known by its name, and so is a change to a folder's names.
    if (!now || !was || was->is_ghost) return;
    const Version changes = now->inode.version - was->inode.version;
    const Version of_names = now->inode.content_version - was->inode.content_version;
    if (changes > (now->inode.is_folder() ? of_names : 0)) files_.insert(ino);
  }

  std::vector<std::string> paths() {
    std::vector<std::string> all;
    for (const auto& [folder, name] : names_) {
      if (const auto path = path_of(folder)) all.push_back(concat(*path, "/", name));
    }
    for (const Ino file : files_) {
      if (const auto path = path_of(file)) all.push_back(path->empty() ? "/" : *path);
    }
    return all;
  }

 private:
  using Place = std::pair<Ino, std::string>;  // a folder, and a name in it

  std::optional<std::string> path_of(Ino ino) {
    std::string path;
    while (!is_volume_root(ino)) {
      if (!places_.contains(ino)) list_home_of(ino);
      const auto place = places_.find(ino);
      if (place == places_.end() || path.size() > kMaxPath) return std::nullopt;
      path.insert(0, "/" + place->second.second);
      ino = place->second.first;
    }
    return (top_.empty() ? "" : "/" + top_) + path;
  }

  void list_home_of(Ino ino) {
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

  const State& state_;
  const std::string top_;
  std::set<Place> names_;
  std::set<Ino> files_, listed_;
  std::map<Ino, Place> places_;
};

}  // namespace

std::vector<std::string> paths_changed_after(const Store& store, const Inbox& inbox,
                                             const std::string& top) {
  Changes changes(store.latest(), top);
  size_t bytes = 0;
  for (Position at = store.applied();
       at < inbox.last() && !changes.is_full() && bytes < kMostReadBytes;) {
    const auto entries = inbox.read(at, 8 * kMiB);
    if (!entries) break;
    at += entries->size();
    for (const std::string& encoded : *entries) {
      bytes += encoded.size();
      const auto entry = Entry::parse(encoded);
      for (const Row& row : entry ? entry->rows : std::vector<Row>()) changes.note(row);
    }
  }
  return changes.paths();
}

}  // namespace ahead::server::volumes::standby
