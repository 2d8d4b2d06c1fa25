#include "client/prefetcher.h"

#include <algorithm>

namespace ahead {
namespace {

constexpr auto kEpisodeEndsAfter = std::chrono::seconds(20);
constexpr uint64_t kGrantStep = 256 * kKiB;  // the nth miss earns n of these
constexpr uint64_t kMaxGrant = 4 * kMiB;
constexpr uint64_t kGrantPerUse = 8;  // times what was used
constexpr size_t kEnteredToWiden = 3;
constexpr uint32_t kFewSubfolders = 4;
constexpr uint64_t kNamesPerMiss = 3000;  // a larger folder is listed only after several misses
constexpr uint64_t kMaxUnusedContent = 96 * kMiB;

}  // namespace

Prefetcher::Prefetcher(Fetcher& fetcher, const Identity& user)
    : fetcher_(fetcher),
      index_(fetcher.cache().index()),
      sweep_(fetcher, user,
             {.wants_content = [this] { return wants_content(); },
              .expects_new_content = [this] { return expects_new_content(); }}),
      replay_(fetcher) {}

// A job that only looks at names and attributes soon stops getting content.
bool Prefetcher::wants_content() const {
  const uint64_t fetched = sweep_.content_bytes(), used = episode_.used_bytes;
  return fetched < kMaxUnusedContent + kGrantPerUse * used &&
         fetched < fetcher_.cache().segments().capacity() / 3 + used;
}

// Not so in a second copy of a tree that is cached, or where the office may have it.
bool Prefetcher::expects_new_content() const {
  if (fetcher_.is_shared()) return false;
  const uint64_t all = fetcher_.intake().content_bytes() - episode_.content_before;
  return fetcher_.intake().duplicate_bytes() - episode_.duplicates_before <= all / 4 + 256 * kKiB;
}

void Prefetcher::keep_episode() {
  const auto now = std::chrono::steady_clock::now();
  if (now - episode_.last_event > kEpisodeEndsAfter) {
    sweep_.reset();
    episode_ = {.content_before = fetcher_.intake().content_bytes(),
                .duplicates_before = fetcher_.intake().duplicate_bytes()};
  }
  episode_.last_event = now;
}

Prefetcher::Miss Prefetcher::count_miss(Ino folder) {
  keep_episode();
  episode_.trails[folder].misses++;
  Miss miss{std::min(++episode_.misses * kGrantStep, kMaxGrant)};
  climb(index_, folder, [&](Ino parent, Ino child) {
    std::vector<Ino>& entered = episode_.trails[parent].entered;
    if (entered.size() < kEnteredToWiden && !std::ranges::count(entered, child)) {
      entered.push_back(child);
      if (entered.size() == kEnteredToWiden) sweep_.add_last(parent);
    }
    if (entered.size() == kEnteredToWiden && miss.area == Ino::none) miss.area = child;
  });
  // Where there are few subfolders, one miss is evidence enough for the rest.
  const Ino start = miss.area == Ino::none ? folder : miss.area;
  const auto parent = index_.last_known(index_.home_of(start));
  if (parent && parent->links <= 2 + kFewSubfolders) miss.area = parent->ino;
  if (miss.area != Ino::none) sweep_.add_first(miss.area);
  sweep_.grant(miss.grant);
  return miss;
}

void Prefetcher::expect(const Habit& habit) {
  // What it fetches by number the office could not share.
  if (!fetcher_.is_shared()) replay_.start(habit);
}

void Prefetcher::missed_names(Ino folder) {
  if (replay_.busy()) return;
  const auto inode = index_.last_known(folder);
  if (!inode || !inode->is_folder() || index_.was_listed(folder) || fetcher_.is_coming(folder)) {
    return;
  }
  const uint64_t grant = count_miss(folder).grant;
  if (sweep_.may_list(*inode) && inode->size <= kNamesPerMiss * episode_.trails[folder].misses) {
    sweep_.fetch_now(folder, std::clamp(2 * grant, 512 * kKiB, 2 * kMiB));
  }
  sweep_.pump();
}

void Prefetcher::missed_content(Ino file) {
  const Ino folder = index_.home_of(file);
  if (replay_.busy() || folder == Ino::none || fetcher_.is_coming(folder)) return;
  if (!index_.was_listed(folder)) return missed_names(folder);
  const Miss miss = count_miss(folder);
  const uint64_t room = fetcher_.cache().segments().capacity() / 16;
  sweep_.add_neighbours(file, miss.area, std::min(2 * miss.grant, room));
  sweep_.pump();
}

void Prefetcher::used(const Inode& inode, Aspect aspect) {
  if (episode_.misses == 0) return;
  if (aspect == Aspect::attributes && episode_.looked_at.insert(inode.ino).second) {
    sweep_.grant_for_names(kGrantPerUse);
  }
  if (aspect != Aspect::content || !episode_.read.insert(inode.ino).second) return;
  if (inode.is_folder()) {
    sweep_.grant_for_names(kGrantPerUse * inode.size);
  } else if (inode.size <= kPrefetchedFileBytes) {
    episode_.used_bytes += inode.size;
    sweep_.grant(kGrantPerUse * inode.size);
  }
}

void Prefetcher::pump() {
  if (episode_.misses == 0) return;
  keep_episode();
  sweep_.pump();
}

void Prefetcher::missed_changes() { refreshed_.emplace(); }

void Prefetcher::guessed_wrong(Ino folder) {
  const auto inode = index_.last_known(folder);
  if (!refreshed_ || !inode || inode->size > kNamesPerMiss || !index_.was_listed(folder)) return;
  if (refreshed_->insert(folder).second) fetcher_.fetch({FetchListing{folder}, Lane::bulk});
}

}  // namespace ahead
