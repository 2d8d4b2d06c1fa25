#include "client/fetch/reading_order.h"

#include <dirent.h>

#include <algorithm>
#include <cstring>

#include "client/fetch/sweep.h"

namespace ahead::client {
namespace {

constexpr int kLeastStreak = 3;
constexpr uint64_t kFirstBytes = 512 * kKiB;
constexpr int kMostDoublings = 4;
constexpr size_t kMostNames = 10'000;  // to look at for one miss

}  // namespace

// As a shell's wildcard lists them, as a counter does, and as they were made.
const std::array<ReadingOrder::Order, 3> ReadingOrder::kOrders = {
    [](const Folder& a, const Folder& b) { return a.name < b.name; },
    [](const Folder& a, const Folder& b) { return strverscmp(a.name.c_str(), b.name.c_str()) < 0; },
    [](const Folder& a, const Folder& b) { return a.ino < b.ino; }};

std::deque<Ino> ReadingOrder::missed(const Fetcher& fetcher, Ino top, Ino subfolder,
                                     uint64_t most_bytes) {
  if (subfolder == last_.ino) return {};
  const Index& index = fetcher.cache().index();
  std::vector<Folder> folders;
  index.for_each_name(top, [&](const NameFact& name) {
    if (name.type == DT_DIR && !is_snapshots_folder(name.ino))
      folders.push_back({std::string(name.name), name.ino});
  });
  const auto found = std::ranges::find(folders, subfolder, &Folder::ino);
  if (found == folders.end()) return {};
  const Folder before = std::exchange(last_, *found);
  for (size_t i = 0; i < kOrders.size(); i++) {
    const Order precedes = kOrders[i];
    const size_t skipped = std::ranges::count_if(folders, [&](const Folder& folder) {
      return precedes(before, folder) && precedes(folder, last_);
    });
    streaks_[i] = precedes(before, last_) && skipped <= fetched_ ? streaks_[i] + 1 : 0;
  }
  fetched_ = 0;
  const auto best = std::ranges::max_element(streaks_);
  if (*best < kLeastStreak) return {};

  const Order precedes = kOrders[best - streaks_.begin()];
  std::erase_if(folders, [&](const Folder& folder) { return !precedes(last_, folder); });
  std::ranges::sort(folders, precedes);
  const uint64_t wanted =
      std::min(kFirstBytes << std::min(*best - kLeastStreak, kMostDoublings), most_bytes);
  std::deque<Ino> files, below;
  for (uint64_t bytes = 0, names = 0; bytes < wanted && names < kMostNames; below.pop_front()) {
    if (below.empty() && fetched_ == folders.size()) break;
    if (below.empty()) below.push_back(folders[fetched_++].ino);
    index.for_each_name(below.front(), [&](const NameFact& name) {
      names++;
      if (name.type == DT_DIR) below.push_back(name.ino);
      if (const auto file = bytes < wanted ? lacking_content(fetcher, name.ino) : std::nullopt) {
        files.push_back(name.ino);
        bytes += file->size;
      }
    });
  }
  return files;
}

}  // namespace ahead::client
