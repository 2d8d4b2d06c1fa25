#include "client/sweep.h"

#include <dirent.h>

#include <algorithm>

namespace ahead {
namespace {

constexpr size_t kMaxInFlight = 48;
constexpr int64_t kRequestBytes = 2 * kMiB;
constexpr size_t kRequestFiles = 1000;
constexpr size_t kMaxNeighbours = 3000;
constexpr int64_t kLeastBudget = 128 * kKiB;
constexpr uint64_t kNamesBudget = 256 * kKiB;  // they cost the server more for their size

std::optional<Inode> lacking_content(const Fetcher& fetcher, Ino file) {
  const auto inode = fetcher.cache().index().last_known(file);
  const bool small = inode && inode->size <= kPrefetchedFileBytes;
  return small && fetcher.lacks(inode->content) ? inode : std::nullopt;
}

}  // namespace

SmallFiles take_small_files(const Fetcher& fetcher, std::deque<Ino>& files, uint64_t bytes) {
  SmallFiles taken{.order = {.lane = Lane::bulk}};
  FetchInodes question{.content_up_to = kPrefetchedFileBytes};
  std::unordered_set<Hash> asked;
  for (; !files.empty() && taken.bytes < bytes && asked.size() < kRequestFiles; files.pop_front()) {
    const auto inode = lacking_content(fetcher, files.front());
    if (!inode || !asked.insert(inode->content).second) continue;
    question.inos.push_back(inode->ino);
    taken.order.chunks.push_back(inode->content);
    taken.bytes += inode->size;
  }
  taken.order.question = std::move(question);
  return taken;
}

// The names last until the index changes.
std::vector<Sweep::Entry> Sweep::entries_of(Ino folder) const {
  std::vector<Entry> entries;
  index_.for_each_name(folder, [&](const NameFact& name) {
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
      if (inode && entry.ino != file) found.push_back(entry.ino), found_bytes += inode->size;
    }
  }
  neighbours_.insert(neighbours_.begin(), found.begin(), found.end());
  if (neighbours_.size() > 10 * kMaxNeighbours) neighbours_.resize(10 * kMaxNeighbours);
}

void Sweep::fetch_now(Ino folder, uint64_t budget) {
  grant(budget);
  fetch_trees({folder}, credit_, budget, false);
}

void Sweep::reset() {
  credit_ = name_credit_ = content_bytes_ = 0;
  folders_ = neighbours_ = files_ = {};
  parked_ = {};
  seen_ = {};
}

void Sweep::pump() {
  while ((credit_ > 0 || name_credit_ > 0) && in_flight_ < kMaxInFlight) {
    if (credit_ > 0 && fetch_files(neighbours_)) continue;
    if (credit_ > 0 && policy_.wants_content() && fetch_files(files_)) continue;
    if (!fetch_folders()) return;
  }
}

void Sweep::visit(Ino folder) {
  const std::vector<Entry> entries = entries_of(folder);
  for (auto entry = entries.rbegin(); entry != entries.rend(); ++entry) {
    if (entry->is_folder) folders_.push_front(entry->ino);
  }
  for (const Entry& entry : entries) {
    if (lacking_content(fetcher_, entry.ino)) files_.push_back(entry.ino);
  }
}

// False if there is nothing to do.
bool Sweep::fetch_folders() {
  if (folders_.empty()) return false;
  int64_t& purse = credit_ > 0 ? credit_ : name_credit_;
  std::vector<Ino> roots;
  while (!folders_.empty() && roots.size() < 3 + folders_.size() / 16 && roots.size() < 64) {
    const Ino folder = folders_.front();
    folders_.pop_front();
    if (seen_.contains(folder) || std::ranges::count(roots, folder)) continue;
    const auto inode = index_.last_known(folder);
    if (fetcher_.is_coming(folder)) {
      parked_.push_back(folder);
    } else if (index_.was_listed(folder)) {
      seen_.insert(folder);
      visit(folder);
    } else if (!inode || (may_list(*inode) &&
                          inode->size * kBytesPerInode <= uint64_t(purse + kRequestBytes))) {
      roots.push_back(folder);
    }
  }
  const uint64_t budget = std::clamp(purse, kLeastBudget, kRequestBytes);
  if (!roots.empty()) fetch_trees(std::move(roots), purse, budget, true);
  return true;
}

void Sweep::fetch_trees(std::vector<Ino> folders, int64_t& purse, uint64_t budget, bool planned) {
  const bool with_content =
      &purse == &credit_ && policy_.wants_content() && policy_.expects_new_content();
  if (!with_content) budget = std::min(budget, kNamesBudget);
  const uint64_t content_reserved = with_content ? budget : 0;
  in_flight_++;
  purse -= budget;
  content_bytes_ += content_reserved;
  const FetchTree question{folders, with_content ? kPrefetchedFileBytes : 0, budget};
  fetcher_.fetch({question, Lane::bulk}, [=, this, &purse](auto& outcome) {
    purse += budget - outcome.bytes;
    folders_.insert(folders_.begin(), parked_.begin(), parked_.end());
    parked_.clear();
    for (auto folder = folders.rbegin(); planned && folder != folders.rend(); ++folder) {
      const bool put_off = std::ranges::count(outcome.last.unvisited, *folder);
      if (put_off || index_.was_listed(*folder)) folders_.push_front(*folder);
    }
    settle(content_reserved, outcome);
  });
}

// False if there is nothing to do.
bool Sweep::fetch_files(std::deque<Ino>& files) {
  auto [order, bytes] = take_small_files(fetcher_, files, std::min(credit_, kRequestBytes));
  if (order.chunks.empty()) return false;
  in_flight_++;
  credit_ -= bytes;
  content_bytes_ += bytes;
  fetcher_.fetch(std::move(order), [this, bytes](auto& outcome) {
    credit_ += bytes - outcome.bytes;
    settle(bytes, outcome);
  });
  return true;
}

void Sweep::settle(uint64_t content_reserved, const Fetcher::Outcome& outcome) {
  in_flight_--;
  content_bytes_ = std::max<int64_t>(0, content_bytes_ + outcome.content_bytes - content_reserved);
  // A file or folder that has gone or closed meanwhile is simply left out.
  if (outcome.error && outcome.error != ESTALE && outcome.error != EACCES) reset();
  pump();
}

}  // namespace ahead
