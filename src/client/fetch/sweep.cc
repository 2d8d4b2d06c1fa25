#include "client/fetch/sweep.h"

#include <dirent.h>

#include <algorithm>

namespace ahead::client {
namespace {

// Enough to fill the link. With more, what is asked for next would wait behind older guesses.
constexpr size_t kMaxInFlight = 32;
constexpr int64_t kRequestBytes = 2 * kMiB;
constexpr size_t kRequestFiles = 1000;
constexpr size_t kMaxNeighbours = 3000;
constexpr size_t kMaxEntered = 64;
constexpr int64_t kLeastBudget = 128 * kKiB;
constexpr uint64_t kNamesBudget = 256 * kKiB;  // they cost the server more for their size

}  // namespace

std::optional<Inode> lacking_content(const Fetcher& fetcher, Ino file) {
  const auto inode = fetcher.cache().index().last_known(file);
  const bool small = inode && inode->size <= kPrefetchedFileBytes;
  return small && fetcher.lacks(file, inode->content) ? inode : std::nullopt;
}

SmallFiles take_small_files(const Fetcher& fetcher, std::deque<Ino>& files, uint64_t bytes) {
  SmallFiles taken{.order = {.lane = Lane::bulk}};
  FetchInodes question{.content_up_to = kPrefetchedFileBytes};
  std::unordered_set<Hash> asked;
  for (; !files.empty() && taken.bytes < bytes && asked.size() < kRequestFiles; files.pop_front()) {
    const auto inode = lacking_content(fetcher, files.front());
    if (inode && !asked.empty() && volume_of(inode->ino) != volume_of(question.inos.front())) break;
    if (!inode || !asked.insert(inode->content).second) continue;
    question.inos.push_back(inode->ino);
    taken.order.chunks.push_back(inode->content);
    taken.bytes += inode->size;
  }
  taken.order.question = std::move(question);
  return taken;
}

Sweep::Sweep(Fetcher& fetcher, const Identity& user, Ino top, Policy policy)
    : fetcher_(fetcher),
      index_(fetcher.cache().index()),
      user_(user),
      top_(top),
      policy_(std::move(policy)) {
  if (top != Ino::none) unvisited_.emplace("", top);
}

void Sweep::enter(Ino subfolder) {
  index_.for_each_name(top_, [&](const NameFact& name) {
    if (name.ino != subfolder) return;
    std::string path = std::string(1, '\0').append(name.name);
    std::erase(entered_, path);
    entered_.push_back(std::move(path));
  });
  if (entered_.size() > kMaxEntered) entered_.erase(entered_.begin());
}

// The names last until the index changes.
std::vector<Sweep::Entry> Sweep::entries_of(Ino folder) const {
  std::vector<Entry> entries;
  index_.for_each_name(folder, [&](const NameFact& name) {
    if (!is_snapshots_folder(name.ino))
      entries.push_back({name.name, name.ino, name.type == DT_DIR});
  });
  std::ranges::sort(entries, {}, &Entry::name);
  return entries;
}

void Sweep::add_neighbours(Ino file, Ino area, uint64_t bytes) {
  const Ino home = index_.home_of(file);
  std::vector<Ino> found;
  uint64_t found_bytes = 0, looked_at = 0;
  std::deque<Ino> folders{home};
  if (area != Ino::none && area != home) folders.push_back(area);
  for (; !folders.empty() && found_bytes < bytes && looked_at < kMaxNeighbours;
       folders.pop_front()) {
    std::vector<Entry> entries = entries_of(folders.front());
    std::ranges::rotate(entries, std::ranges::find(entries, file, &Entry::ino));
    looked_at += entries.size();
    for (const Entry& entry : entries) {
      if (entry.is_folder && area != Ino::none && entry.ino != home) folders.push_back(entry.ino);
      const auto inode = found_bytes < bytes ? lacking_content(fetcher_, entry.ino) : std::nullopt;
      if (inode && entry.ino != file) {
        found.push_back(entry.ino);
        found_bytes += inode->size;
      }
    }
  }
  neighbours_.insert(neighbours_.begin(), found.begin(), found.end());
  if (neighbours_.size() > 10 * kMaxNeighbours) neighbours_.resize(10 * kMaxNeighbours);
}

void Sweep::add_next(const std::deque<Ino>& files) {
  neighbours_.insert(neighbours_.begin(), files.begin(), files.end());
}

void Sweep::add_namesakes(const std::string& name) {
  namesakes_.push_back(name);
  for (const Ino folder : visited_) add_named(folder, name);
}

void Sweep::add_named(Ino folder, std::string_view name) {
  const auto file = fetcher_.cache().view().find_name(folder, name);
  if (file && lacking_content(fetcher_, *file)) neighbours_.push_front(*file);
}

void Sweep::fetch_now(std::vector<Ino> folders, uint64_t budget) {
  grant(budget);
  fetch_trees(std::move(folders), credit_, budget, {});
}

void Sweep::pump() {
  std::erase_if(parked_, [&](const auto& parked) {
    return !fetcher_.is_coming(parked.second) && unvisited_.insert(parked).second;
  });
  while ((credit_ > 0 || name_credit_ > 0) && fetcher_.open_bulk_fetches() < kMaxInFlight) {
    if (credit_ > 0 && fetch_files(neighbours_)) continue;
    if (credit_ > 0 && fetch_unfilled()) continue;
    if (!fetch_folders()) return;
  }
}

Sweep::Folders::node_type Sweep::take_next(Folders& folders) const {
  auto next = folders.begin();
  for (const std::string& path : entered_) {
    next = folders.lower_bound(path);
    if (next == folders.end() || !next->first.starts_with(path)) continue;
    if (next->first[path.size()] == '\0') break;
  }
  return folders.extract(next == folders.end() ? folders.begin() : next);
}

void Sweep::visit(const std::string& path, Ino folder) {
  if (!visited_.insert(folder).second) return;  // a stale cache can hold a cycle
  for (const std::string& name : namesakes_) add_named(folder, name);
  bool lacking = false;
  index_.for_each_name(folder, [&](const NameFact& name) {
    if (name.type == DT_DIR && !is_snapshots_folder(name.ino))
      unvisited_.emplace((path + '\0').append(name.name), name.ino);
    lacking = lacking || lacking_content(fetcher_, name.ino);
  });
  if (lacking) unfilled_.emplace(path, folder);
}

bool Sweep::fetch_folders() {
  if (unvisited_.empty()) return false;
  int64_t& purse = credit_ > 0 ? credit_ : name_credit_;
  Folders planned;
  std::vector<Ino> roots;
  while (!unvisited_.empty() && roots.size() < std::min<size_t>(3 + unvisited_.size() / 16, 64)) {
    auto next = take_next(unvisited_);
    const Ino folder = next.mapped();
    const auto inode = index_.last_known(folder);
    if (fetcher_.is_coming(folder)) {
      parked_.insert(std::move(next));
    } else if (index_.was_listed(folder)) {
      visit(next.key(), folder);
    } else if (!inode || (may_list(*inode) &&
                          inode->size * kBytesPerInode <= uint64_t(purse + kRequestBytes))) {
      roots.push_back(folder);
      planned.insert(std::move(next));
    }
  }
  const uint64_t budget = std::clamp(purse, kLeastBudget, kRequestBytes);
  if (!roots.empty()) fetch_trees(std::move(roots), purse, budget, std::move(planned));
  return true;
}

bool Sweep::fetch_unfilled() {
  if ((files_.empty() && unfilled_.empty()) || !policy_.wants_content()) return false;
  while (!unfilled_.empty() && files_.size() < kRequestFiles) {
    for (const Entry& entry : entries_of(take_next(unfilled_).mapped())) {
      if (lacking_content(fetcher_, entry.ino)) files_.push_back(entry.ino);
    }
  }
  fetch_files(files_);
  return true;
}

void Sweep::fetch_trees(std::vector<Ino> folders, int64_t& purse, uint64_t budget,
                        Folders planned) {
  const bool with_content =
      &purse == &credit_ && policy_.wants_content() && policy_.expects_new_content();
  if (!with_content) budget = std::min(budget, kNamesBudget);
  const uint64_t content_reserved = with_content ? budget : 0;
  purse -= budget;
  content_bytes_ += content_reserved;
  const FetchTree question{folders, with_content ? kPrefetchedFileBytes : 0, budget};
  fetcher_.fetch({question, Lane::bulk},
                 [=, this, &purse, alive = weak_from_this()](auto& outcome) {
                   if (alive.expired()) return;
                   purse += budget - outcome.bytes;
                   for (const auto& [path, folder] : planned) {
                     const bool put_off = std::ranges::count(outcome.last.unvisited, folder);
                     if (put_off || index_.was_listed(folder)) unvisited_.emplace(path, folder);
                   }
                   settle(content_reserved, outcome);
                 });
}

bool Sweep::fetch_files(std::deque<Ino>& files) {
  auto [order, bytes] = take_small_files(fetcher_, files, std::min(credit_, kRequestBytes));
  if (order.chunks.empty()) return false;
  credit_ -= bytes;
  content_bytes_ += bytes;
  fetcher_.fetch(std::move(order), [this, bytes, alive = weak_from_this()](auto& outcome) {
    if (alive.expired()) return;
    credit_ += bytes - outcome.bytes;
    settle(bytes, outcome);
  });
  return true;
}

void Sweep::settle(uint64_t content_reserved, const Fetcher::Outcome& outcome) {
  content_bytes_ = std::max<int64_t>(0, content_bytes_ + outcome.content_bytes - content_reserved);
  // A file or folder that has gone or closed meanwhile is simply left out.
  if (outcome.error && outcome.error != ESTALE && outcome.error != EACCES)
    credit_ = name_credit_ = 0;
  policy_.on_fetched();
}

}  // namespace ahead::client
