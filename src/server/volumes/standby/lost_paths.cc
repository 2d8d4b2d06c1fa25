#include "server/volumes/standby/lost_paths.h"

#include "server/volumes/paths.h"

namespace ahead::server::volumes::standby {
namespace {

// A promotion must not wait long for this, and Losses::kMostBytes has room for no more.
constexpr size_t kMostChanges = 20'000;
constexpr size_t kMostReadBytes = kGiB;

class Changes {
 public:
  Changes(const State& state, std::string top) : state_(state), paths_(state, std::move(top)) {}

  bool is_full() const { return names_.size() + files_.size() >= kMostChanges; }

  void note(const Row& row) {
    const Ino ino{number_of(row.key)};
    if (table_of(row.key) == Table::names && !in_snapshot(ino)) {
      const Paths::Place place{ino, std::string(rest_of(row.key))};
      names_.insert(place);
      if (const auto name = row.value ? decode<NameRow>(*row.value) : std::nullopt)
        paths_.note(name->ino, place);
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
    const auto add = [&](const auto& one) {
      if (auto path = paths_.of(one)) all.push_back(*std::move(path));
    };
    std::ranges::for_each(names_, add);
    std::ranges::for_each(files_, add);
    return all;
  }

 private:
  const State& state_;
  Paths paths_;
  std::set<Paths::Place> names_;
  std::set<Ino> files_;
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
