#include "client/fetch/prefetcher.h"

#include <dirent.h>

#include <algorithm>
#include <ranges>

#include "base/clock.h"

namespace ahead::client {
namespace {

constexpr auto kEpisodeEndsAfter = std::chrono::seconds(20);
constexpr uint64_t kGrantStep = 256 * kKiB;  // the nth miss earns n of these
constexpr uint64_t kMaxGrant = 4 * kMiB;
constexpr uint64_t kSurveyBytes = 1 * kMiB;  // about 10,000 names
constexpr uint64_t kHurriedBytes = 128 * kKiB;
constexpr uint32_t kHurriedSubfolders = 16;
constexpr uint64_t kGrantPerUse = 8;      // times what was used
constexpr size_t kSeveral = 3;            // misses that make a pattern
constexpr uint32_t kFewSubfolders = 4;    // among so few, one miss is evidence enough for the rest
constexpr uint64_t kNamesPerMiss = 3000;  // a larger folder is listed only after several misses
constexpr size_t kMaxCommonNames = 16;
constexpr size_t kMaxScopes = 500;

}  // namespace

// Many processes that wait at once lose more by waiting, and start before there is any use to go
// by.
bool Prefetcher::Scope::content_pays() const {
  const uint64_t on_trust = 6 * kMiB + std::min<size_t>(most_waiting, 64) * 3 * kMiB;
  return sweep->content_bytes() < on_trust + 4 * read_bytes;
}

// Whether more can come without evicting what has come and is yet to be read.
bool Prefetcher::has_room() const {
  uint64_t fetched = 0;
  for (const auto& [folder, scope] : episode_.scopes) fetched += scope.sweep->content_bytes();
  return fetched < episode_.read_bytes + fetcher_.cache().segments().capacity() / 3;
}

// Not so in a second copy of a tree that is cached, or where the office may have it.
bool Prefetcher::expects_new_content() const {
  const CacheFiller& cache_filler = fetcher_.cache_filler();
  const uint64_t all = cache_filler.content_bytes() - episode_.content_before;
  const uint64_t duplicates = cache_filler.duplicate_bytes() - episode_.duplicates_before;
  return !fetcher_.is_shared() && duplicates <= all / 4 + 256 * kKiB;
}

void Prefetcher::keep_episode() {
  const auto now = Clock::now();
  if (now - episode_.last_event > kEpisodeEndsAfter || episode_.scopes.size() > kMaxScopes) {
    episode_ = {.content_before = fetcher_.cache_filler().content_bytes(),
                .duplicates_before = fetcher_.cache_filler().duplicate_bytes()};
  }
  episode_.last_event = now;
}

Prefetcher::Scope& Prefetcher::open_scope(Ino folder) {
  Scope& scope = episode_.scopes[folder];
  if (scope.sweep) return scope;
  scope.sweep = std::make_shared<Sweep>(
      fetcher_, user_, folder,
      Sweep::Policy{.wants_content = [this, &scope] { return scope.content_pays() && has_room(); },
                    .expects_new_content = [this] { return expects_new_content(); },
                    .on_fetched = [this] { pump(); }});
  for (const std::string& name : episode_.common_names) scope.sweep->add_namesakes(name);
  return scope;
}

void Prefetcher::pump() {
  if (episode_.latest) episode_.latest->sweep->pump();
  for (auto& [folder, scope] : episode_.scopes) scope.sweep->pump();
}

void Prefetcher::expect(const WorkingSet& working_set) {
  // What it fetches by number the office could not share.
  if (!fetcher_.is_shared()) replay_.start(working_set);
}

void Prefetcher::survey(std::string_view path) {
  if (replay_.busy() || fetcher_.is_shared()) return;
  std::optional<Ino> folder = Ino::root;
  for (const auto name : std::views::split(path, '/')) {
    if (folder && !name.empty())
      folder = index_.view().find_name(*folder, {name.begin(), name.end()});
  }
  keep_episode();
  if (!folder || folder == Ino::none || !episode_.surveyed.insert(*folder).second) return;
  fetcher_.fetch(
      {.question = FetchTree{{*folder}, 0, kSurveyBytes}, .lane = Lane::bulk, .is_survey = true});
}

void Prefetcher::missed(const Want& want, size_t waiting) {
  if (replay_.busy() || want.kind == Want::Kind::inode || want.kind == Want::Kind::xattrs) return;
  if (want.size > kPrefetchedFileBytes) return missed_large(want);
  const bool content = want.kind == Want::Kind::content;
  const auto folder = index_.last_known(content ? index_.home_of(want.ino) : want.ino);
  if (!folder || !folder->is_folder()) return;
  const bool listed = index_.was_listed(folder->ino);
  if (listed && !content) return;

  keep_episode();
  if (!content && waiting >= kSeveral) hurry_names(*folder);
  const bool coming = fetcher_.is_coming(folder->ino);
  if (coming && episode_.trails[folder->ino].misses > 0) return;
  if (want.kind == Want::Kind::name) {
    const std::string path = want.name + "/" + want.rest;
    count_name(want.rest.empty() ? want.name : path.substr(path.rfind('/') + 1), folder->ino);
  }
  const Miss miss = count_miss(folder->ino, waiting);
  if (!coming && listed) missed_content(want.ino, folder->ino, miss);
  if (!coming && !listed) missed_names(*folder, miss);
  episode_.latest = miss.scope;
  pump();
}

// The innermost scope earns from each miss, and the others from one in a subfolder new to them.
Prefetcher::Miss Prefetcher::count_miss(Ino folder, size_t waiting) {
  Miss miss{.grant = std::min(++episode_.misses * kGrantStep, kMaxGrant)};
  const auto credit = [&](Scope& scope) {
    scope.sweep->grant(miss.grant);
    scope.most_waiting = std::max(scope.most_waiting, waiting);
    if (!miss.scope) miss.scope = &scope;
  };
  episode_.trails[folder].misses++;
  climb(index_, folder, [&](Ino parent, Ino child) {
    auto& entered = episode_.trails[parent].entered;
    const bool is_new = entered.insert(child).second;
    if (entered.size() < kSeveral) return;
    Scope& scope = open_scope(parent);
    scope.sweep->enter(child);
    if (!miss.scope) miss.area = child;
    if (!miss.scope || is_new) credit(scope);
  });
  if (!miss.scope) credit(open_scope(Ino::none));
  return miss;
}

void Prefetcher::count_name(std::string_view name, Ino folder) {
  if (episode_.common_names.size() == kMaxCommonNames) return;
  auto& folders = episode_.folders_by_name[std::string(name)];
  if (!folders.insert(folder).second || folders.size() != kSeveral) return;
  episode_.common_names.emplace_back(name);
  for (auto& [top, scope] : episode_.scopes) scope.sweep->add_namesakes(std::string(name));
}

// None if there are more than `most` folders in all.
std::vector<Ino> Prefetcher::unlisted_siblings(const Inode& folder, uint32_t most) const {
  std::vector<Ino> siblings;
  const auto parent = index_.last_known(folder.parent);
  if (!parent || parent->links > 2 + most || parent->ino == Ino::root) return siblings;
  if (is_snapshots_folder(parent->ino)) return siblings;
  index_.for_each_name(parent->ino, [&](const NameFact& name) {
    if (name.type == DT_DIR && name.ino != folder.ino && !is_snapshots_folder(name.ino) &&
        !index_.was_listed(name.ino))
      siblings.push_back(name.ino);
  });
  return siblings;
}

// When many wait, the link is full of content, and the names that each wants next would be far back
// in the queue. So those are asked for again, by themselves.
void Prefetcher::hurry_names(const Inode& folder) {
  if (fetcher_.is_shared() || folder.size * kBytesPerInode > kHurriedBytes) return;
  std::vector<Ino> folders = unlisted_siblings(folder, kHurriedSubfolders);
  folders.insert(folders.begin(), folder.ino);
  std::erase_if(folders, [&](Ino ino) { return !episode_.surveyed.insert(ino).second; });
  if (folders.empty()) return;
  fetcher_.fetch({.question = FetchTree{std::move(folders), 0, kHurriedBytes}, .is_survey = true});
}

void Prefetcher::missed_names(const Inode& folder, const Miss& miss) {
  Sweep& sweep = *miss.scope->sweep;
  if (!sweep.may_list(folder) || folder.size > kNamesPerMiss * episode_.trails[folder.ino].misses) {
    return;
  }
  std::vector<Ino> folders = unlisted_siblings(folder, kFewSubfolders);
  std::erase_if(folders, [&](Ino sibling) { return fetcher_.is_coming(sibling); });
  folders.insert(folders.begin(), folder.ino);
  sweep.fetch_now(std::move(folders), std::clamp(2 * miss.grant, 512 * kKiB, 2 * kMiB));
}

void Prefetcher::missed_content(Ino file, Ino folder, const Miss& miss) {
  index_.for_each_name(folder, [&](const NameFact& name) {
    if (name.ino == file) count_name(name.name, folder);
  });
  Sweep& sweep = *miss.scope->sweep;
  const uint64_t most = std::min(2 * miss.grant, fetcher_.cache().segments().capacity() / 16);
  if (miss.area != Ino::none && miss.scope->content_pays()) {
    const auto next = miss.scope->order.missed(fetcher_, sweep.top(), miss.area,
                                               fetcher_.cache().segments().capacity() / 4);
    for (const Ino evicted : next) episode_.read.erase(evicted);  // so that reading it pays again
    sweep.add_next(next);
  }
  if (miss.scope->content_pays()) return sweep.add_neighbours(file, miss.area, most);
  // Then only the folder's own misses speak for it.
  const uint32_t misses = std::min(episode_.trails[folder].misses, 8u);
  sweep.add_neighbours(file, Ino::none, std::min(64 * kKiB << 2 * misses, most));
}

// Whoever has read several large files of one folder, as a linker does, may well want the rest of
// any folder. They come in the order of their names, for twice the bytes that have been read so.
void Prefetcher::missed_large(const Want& want) {
  keep_episode();
  episode_.misses += episode_.misses == 0;  // so that uses count
  const Ino folder = index_.home_of(want.ino);
  auto& asked = episode_.trails[folder].large;
  const bool is_first_miss = asked.insert(want.ino).second;
  const bool begins = is_first_miss || want.offset == 0;
  uint64_t room = std::min(episode_.large_credit, fetcher_.cache().segments().capacity() / 8);
  // A job relies on a file from its open, so the use can be heard of before the read that misses.
  if (is_first_miss && episode_.read.contains(want.ino)) {
    if (const auto file = index_.last_known(want.ino)) credit_large(*file);
  }
  if (!begins || room == 0) return;
  std::map<std::string_view, Inode> found;
  std::string_view missed;
  index_.for_each_name(folder, [&](const NameFact& name) {
    if (name.ino == want.ino) missed = name.name;
    const auto inode = asked.contains(name.ino) ? std::nullopt : index_.last_known(name.ino);
    if (inode && LargeFiles::suits(*inode)) found.emplace(name.name, *inode);
  });
  for (auto next = found.upper_bound(missed); !found.empty(); next = found.erase(next)) {
    if (next == found.end()) next = found.begin();
    const Inode& file = next->second;
    if (file.size > room) return;
    room -= file.size;
    episode_.large_credit -= file.size;
    asked.insert(file.ino);
    large_.add(file);
  }
}

void Prefetcher::credit_large(const Inode& file) {
  if (!LargeFiles::suits(file)) return;
  const auto& asked = episode_.trails[index_.home_of(file.ino)].large;
  if (asked.size() > 1 && asked.contains(file.ino)) episode_.large_credit += 2 * file.size;
}

void Prefetcher::used(const Inode& inode, Aspect aspect) {
  if (aspect == Aspect::content) toolchains_.note_read(inode);
  if (episode_.misses == 0 || aspect == Aspect::name) return;
  auto& counted = aspect == Aspect::content ? episode_.read : episode_.looked_at;
  if (!counted.insert(inode.ino).second) return;
  const bool read = aspect == Aspect::content && !inode.is_folder();
  if (read) credit_large(inode);
  if (read && inode.size > kPrefetchedFileBytes) return;
  if (read) episode_.read_bytes += inode.size;
  // A use speaks for the scopes around it, out to the first in which most content goes unread.
  bool spreads = true;
  const auto credit = [&](Ino folder) {
    const auto found = spreads ? episode_.scopes.find(folder) : episode_.scopes.end();
    if (found == episode_.scopes.end()) return;
    Scope& scope = found->second;
    if (!read) {
      return scope.sweep->grant_for_names(kGrantPerUse *
                                          (aspect == Aspect::content ? inode.size : 1));
    }
    scope.read_bytes += inode.size;
    scope.sweep->grant(kGrantPerUse * inode.size);
    spreads = scope.sweep->content_bytes() < 2 * scope.read_bytes + 2 * kMiB;
  };
  climb(index_, inode.ino, [&](Ino parent, Ino) { credit(parent); });
  credit(Ino::none);
}

void Prefetcher::end_of_uses() {
  if (episode_.misses == 0) return;
  keep_episode();
  pump();
}

void Prefetcher::missed_changes() { refreshed_.emplace(); }

void Prefetcher::guessed_wrong(Ino folder) {
  const auto inode = index_.last_known(folder);
  if (!refreshed_ || !inode || inode->size > kNamesPerMiss || !index_.was_listed(folder)) return;
  if (refreshed_->insert(folder).second) fetcher_.fetch({FetchListing{folder}, Lane::bulk});
}

}  // namespace ahead::client
