#include "client/fetch/toolchains.h"

#include <dirent.h>

#include <deque>

#include "client/fetch/sweep.h"

namespace ahead::client {
namespace {

constexpr size_t kMaxToolchains = 256;
constexpr size_t kMaxSuffixes = 32;
// One name is looked at for so many bytes of credit, so that the search costs the engine's thread
// only a small part of a round trip.
constexpr uint64_t kBytesForEachName = 256;
constexpr size_t kMostFoldersAsked = 256, kRequestFiles = 1000;
constexpr uint64_t kRequestBytes = 1 * kMiB;
constexpr uint64_t kMostNameBytes = 4 * kMiB;  // about 40,000 names

std::string_view suffix_of(std::string_view name) {
  if (name.find(".so.") != name.npos) return ".so";
  return name.substr(std::min(name.rfind('.'), name.size()));
}

// Packages ship these, and they are often the larger part.
bool is_seldom_used(std::string_view folder) {
  return folder == "test" || folder == "tests" || folder == "doc" || folder == "man";
}

}  // namespace

struct Toolchains::Search {
  uint64_t largest = 0;  // of the files that are worth a guess this far from the miss
  int64_t names_left = 0;
  std::vector<Ino> unlisted;
  std::vector<Inode> files;
  absl::flat_hash_set<Hash, std::hash<Hash>> contents;
};

void Toolchains::note_read(const Inode& file) {
  if (!file.is_file() || !(file.mode & S_IXUSR)) return;
  const Ino folder = index_.home_of(file.ino), top = index_.home_of(folder);
  if (top == Ino::none || top == Ino::root || toolchains_.contains(top) ||
      index_.view().find_name(top, "bin") != folder)
    return;
  if (toolchains_.size() == kMaxToolchains) toolchains_.clear();
  toolchains_.try_emplace(top);
}

Ino Toolchains::top_of(Ino ino) const {
  Ino top = toolchains_.contains(ino) ? ino : Ino::none;
  if (toolchains_.empty()) return top;
  climb(index_, ino, [&](Ino parent, Ino) {
    if (top == Ino::none && toolchains_.contains(parent) && volume_of(parent) == volume_of(ino))
      top = parent;
  });
  return top;
}

void Toolchains::missed(Ino ino) {
  const auto inode = index_.last_known(ino);
  // Through an office cache, what is asked for by number would cross the link for each client.
  const Ino top = inode && !fetcher_.is_shared() ? top_of(ino) : Ino::none;
  if (top == Ino::none) return;
  Toolchain& toolchain = toolchains_.at(top);
  toolchain.latest = inode->is_folder() ? ino : index_.home_of(ino);
  // No program of a `bin` says anything about the others.
  if (!inode->is_folder() && index_.view().find_name(top, "bin") != toolchain.latest) {
    index_.for_each_name(toolchain.latest, [&](const NameFact& name) {
      if (name.ino == ino && toolchain.suffixes.size() < kMaxSuffixes)
        toolchain.suffixes.emplace(suffix_of(name.name));
    });
  }
  toolchain.credit = fetcher_.worth_of_a_miss();
  toolchain.name_credit = std::min(fetcher_.worth_of_a_miss(), kMostNameBytes);
  pump(top);
}

// Breadth first, until the credit is spent.
void Toolchains::search(Toolchain& toolchain, Ino folder, Ino except, Search& found) const {
  for (std::deque<Ino> folders{folder}; !folders.empty() && found.names_left > 0;
       folders.pop_front()) {
    const Ino at = folders.front();
    if (!index_.was_listed(at) && !toolchain.surveyed.contains(at) &&
        found.unlisted.size() < kMostFoldersAsked) {
      const auto inode = index_.last_known(at);
      if (inode && user_.may(R_OK | X_OK, *inode) &&
          int64_t(inode->size * kBytesPerInode) <= toolchain.name_credit)
        found.unlisted.push_back(at);
    }
    std::vector<Inode> lacking;
    index_.for_each_name(at, [&](const NameFact& name) {
      found.names_left--;
      if (name.ino == except || volume_of(name.ino) != volume_of(at)) return;
      if (name.type == DT_DIR && !is_snapshots_folder(name.ino) && !is_seldom_used(name.name))
        folders.push_back(name.ino);
      if (name.type != DT_REG || !toolchain.suffixes.contains(suffix_of(name.name))) return;
      const auto file = index_.last_known(name.ino);
      if (file && file->size <= found.largest && fetcher_.lacks(name.ino, file->content))
        lacking.push_back(*file);
    });
    // Each saves the same round trip.
    std::ranges::sort(lacking, {}, &Inode::size);
    for (const Inode& file : lacking) {
      if (toolchain.credit <= 0 || !found.contents.insert(file.content).second) continue;
      toolchain.credit -= file.size;
      found.files.push_back(file);
    }
    if (toolchain.credit <= 0) return;
  }
}

void Toolchains::pump(Ino top) {
  const auto known = toolchains_.find(top);
  const uint64_t worth = fetcher_.worth_of_a_miss();
  // With more on its way, the next miss would wait behind it.
  if (known == toolchains_.end() || known->second.credit <= 0 || bytes_in_flight_ > worth) return;
  Toolchain& toolchain = known->second;
  Search found{.largest = worth / 4, .names_left = int64_t(worth / kBytesForEachName)};
  search(toolchain, toolchain.latest, Ino::none, found);
  bool is_inside = toolchain.latest != top;
  climb(index_, toolchain.latest, [&](Ino parent, Ino child) {
    found.largest = std::max(found.largest / 2, std::min(found.largest, kPrefetchedFileBytes));
    if (is_inside && toolchain.credit > 0) search(toolchain, parent, child, found);
    is_inside &= parent != top;
  });
  if (!found.unlisted.empty() && toolchain.name_credit > 0) {
    toolchain.surveyed.insert(found.unlisted.begin(), found.unlisted.end());
    const FetchTree question{found.unlisted, 0, uint64_t(std::exchange(toolchain.name_credit, 0))};
    fetcher_.fetch({.question = question, .lane = Lane::bulk, .is_survey = true},
                   [this, top, asked = found.unlisted](Fetcher::Outcome&) {
                     if (const auto still = toolchains_.find(top); still != toolchains_.end()) {
                       for (const Ino folder : asked) still->second.surveyed.erase(folder);
                     }
                     pump(top);
                   });
  }
  for (std::span<const Inode> rest = found.files; !rest.empty();) {
    size_t count = 0;
    for (uint64_t bytes = 0; count < std::min(rest.size(), kRequestFiles) && bytes < kRequestBytes;)
      bytes += rest[count++].size;
    fetch_files(top, rest.first(count));
    rest = rest.subspan(count);
  }
}

void Toolchains::fetch_files(Ino top, std::span<const Inode> files) {
  Fetcher::Order order{.lane = Lane::bulk};
  FetchInodes question;
  uint64_t bytes = 0;
  for (const Inode& file : files) {
    question.inos.push_back(file.ino);
    question.content_up_to = std::max(question.content_up_to, file.size);
    order.chunks.push_back(file.content);
    bytes += file.size;
  }
  order.front = question.content_up_to;
  order.question = std::move(question);
  const uint64_t worth = fetcher_.worth_of_a_miss();
  bytes_in_flight_ += bytes;
  fetcher_.fetch(std::move(order), [this, top, bytes, worth](Fetcher::Outcome& outcome) {
    const bool was_full = bytes_in_flight_ > worth;
    bytes_in_flight_ -= bytes;
    if (was_full && !outcome.error) pump(top);
  });
}

}  // namespace ahead::client
