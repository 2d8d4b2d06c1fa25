#include "client/fetch/demand_fetcher.h"

#include <algorithm>
#include <ranges>

#include "fs/blocks.h"
#include "fs/cached_xattrs.h"
#include "fs/successors.h"

namespace ahead::client {
namespace {

// An answer can be evicted again at once.
constexpr int kMaxAnswers = 200;
constexpr uint64_t kUrgentBytes = 256 * kKiB;

std::vector<std::string> names_on_path(const Want& want) {
  std::vector<std::string> names{want.name};
  for (const auto piece : std::views::split(want.rest, '/')) {
    const std::string name(piece.begin(), piece.end());
    if (name == ".." || name.size() > kMaxName) break;
    if (!name.empty() && name != ".") names.push_back(name);
  }
  return names;
}

}  // namespace

void DemandFetcher::want(Want want, Done done, Extent extent, Reader reader) {
  if (want.kind == Want::Kind::content) {
    if (want.root == kHiddenContent) return reveal(want.ino, std::move(done));
    if (want.size > kMaxFileSize) return done(EINVAL);
    want.offset = std::min(want.offset, want.size);
    want.length =
        std::min({want.length, want.size - want.offset, cache_.segments().capacity() / 4});
    // A job reads the cache itself, and may have met a bad sector. A failure here evicts that.
    std::string first(std::min(want.length, kBlockBytes - want.offset % kBlockBytes), '\0');
    cache_.read({.size = want.size, .content = want.root}, want.offset, first);
  }
  const auto waiter = std::make_shared<Waiter>(std::move(want), std::move(done), extent, reader);
  waiter->lost_segments = cache_.segments().lost();
  if (!waiter->want.fresh) {
    const bool content = waiter->want.kind == Want::Kind::content;
    if (content ? !first_missing(waiter->want) : has_metadata(waiter->want)) return waiter->done(0);
    misses_++;
    if (const auto file = cache_.index().last_known(waiter->want.ino))
      prefetcher_.toolchains().note_read(*file);
    prefetcher_.missed(waiter->want, waiters_.size());
  }
  count_readers(*waiter, 1);
  const auto outcome = advance(waiter);
  if (waiter->asking && !waiter->want.fresh) prefetcher_.toolchains().missed(waiter->want.ino);
  if (!outcome) return waiters_.push_back(waiter);
  count_readers(*waiter, -1);
  waiter->done(*outcome);
}

void DemandFetcher::count_readers(const Waiter& waiter, int change) {
  if (waiter.want.kind == Want::Kind::content) read_ahead_.count_readers(change);
}

void DemandFetcher::stop_sharing(const Waiter& waiter) {
  const auto asked = asked_.find({waiter.want.kind, waiter.want.ino, waiter.want.name});
  if (asked != asked_.end() && asked->second == &waiter) asked_.erase(asked);
}

// The server that hid it may not yet have heard that the user has joined the file's group.
void DemandFetcher::reveal(Ino file, Done done) {
  const auto is_hidden = [this, file] {
    const auto known = cache_.index().last_known(file);
    return !known || known->content == kHiddenContent;
  };
  if (!is_hidden()) return done(EACCES);
  fetcher_.fetch({FetchInodes{{file}}},
                 [is_hidden, done = std::move(done)](Fetcher::Outcome& outcome) {
                   done(outcome.error ?: is_hidden() ? EACCES : 0);
                 });
}

void DemandFetcher::look_again() {
  std::vector<std::pair<Done, int>> finished;
  waiters_.remove_if([&](const auto& waiter) {
    const auto outcome = advance(waiter);
    if (!outcome) return false;
    count_readers(*waiter, -1);
    stop_sharing(*waiter);
    finished.emplace_back(std::move(waiter->done), *outcome);
    return true;
  });
  for (const auto& [done, error] : finished) done(error);
}

// The same test as the reader's, or the two could disagree for ever.
bool DemandFetcher::has_metadata(const Want& want) const {
  Inode inode;
  if (want.kind == Want::Kind::listing) {
    const auto version = cache_.index().listed_version(want.ino);
    return version && *version >= want.version;
  }
  if (want.kind == Want::Kind::xattrs) {
    if (!cache_.view().find_inode(want.ino, inode)) return false;
    const auto place = cache_.view().find_chunk(name_of_xattrs(want.ino, inode.access_version));
    return !inode.has_xattrs || (place && cache_.segments().check(place->segment));
  }
  if (want.kind != Want::Kind::name) return cache_.view().find_inode(want.ino, inode);
  const auto found = cache_.view().find_name(want.ino, want.name);
  return found && (*found == Ino::none || cache_.view().find_inode(*found, inode));
}

Request::Question DemandFetcher::question_for(const Want& want) const {
  if (want.kind == Want::Kind::listing) return FetchListing{want.ino};
  if (want.kind == Want::Kind::xattrs) return FetchXattrs{want.ino};
  if (want.kind != Want::Kind::name) return FetchInodes{{want.ino}};
  return FetchPath{want.ino, names_on_path(want), want.fresh ? 0 : kSmallContentBytes};
}

void DemandFetcher::note_successor(const Waiter& waiter, const Inode& file) {
  const Want& want = waiter.want;
  if (file.content == want.root || want.version == 0 || file.content_version <= want.version)
    return;
  const Successor successor{file.content, file.size, file.content_version};
  const ChunkBytes chunk{name_of_successor(file.ino, want.version, waiter.first_offset),
                         {reinterpret_cast<const char*>(&successor), sizeof successor}};
  std::ignore = cache_.segments().store({&chunk, 1});  // the reader then tries the latest version
}

void DemandFetcher::ask(const std::shared_ptr<Waiter>& waiter, Fetcher::Order order, bool shared) {
  const Question question{waiter->want.kind, waiter->want.ino, waiter->want.name};
  if (shared && !asked_.emplace(question, waiter.get()).second) return;
  waiter->asking = true;
  if (waiter->stops_at_junction()) order.at_junction = [waiter] { waiter->want.fresh = false; };
  fetcher_.fetch(std::move(order), [=, this](Fetcher::Outcome& outcome) {
    stop_sharing(*waiter);
    waiter->asking = waiter->want.fresh = false;
    waiter->answers++;
    // Small files and the targets of links come unasked with their names.
    const bool has_all = outcome.lost_only_content && waiter->want.kind != Want::Kind::content;
    waiter->error = has_all ? 0 : outcome.error;
    if (outcome.file) note_successor(*waiter, *outcome.file);
  });
}

// Somebody who is deleting the cache can take away any number of answers, and is waited for.
bool DemandFetcher::has_asked_enough(Waiter& waiter) {
  if (waiter.answers < kMaxAnswers) return false;
  const uint64_t lost = cache_.segments().lost();
  if (std::exchange(waiter.lost_segments, lost) == lost) return true;
  waiter.answers = 1;
  return false;
}

std::optional<int> DemandFetcher::advance(const std::shared_ptr<Waiter>& waiter) {
  const Want& want = waiter->want;
  const bool names_only = want.kind == Want::Kind::name;
  // The rest of a path may lead through a folder that is closed. The answer has brought the first
  // folder's inode, and if that is the closed one, the cached name must not stand in for an answer.
  Inode folder;
  const bool is_refused_further_on =
      names_only && waiter->error == EACCES && !want.rest.empty() && has_metadata(want) &&
      cache_.view().find_inode(want.ino, folder) && user_.may(X_OK, folder);
  if (waiter->error && !is_refused_further_on) return waiter->error;
  if (!want.fresh) {
    if (want.kind == Want::Kind::content) return advance_content(waiter);
    if (has_metadata(want)) return 0;
    if (waiter->stops_at_junction() &&
        is_volume_root(cache_.view().find_name(want.ino, want.name).value_or(Ino::none)))
      return 0;
    // A version that the job predicted, and that never came to be.
    if (waiter->answers > 0 && want.kind == Want::Kind::listing &&
        cache_.index().listed_version(want.ino))
      return ESTALE;
    // What is asked for by itself would cross the office's link once for each client.
    if (fetcher_.is_shared() && fetcher_.is_coming(want.ino)) return std::nullopt;
  }
  if (has_asked_enough(*waiter)) return ESTALE;
  if (!waiter->asking) ask(waiter, {question_for(want)}, !want.fresh);
  return std::nullopt;
}

// Moves the want's start past what is cached.
std::optional<TreeNode> DemandFetcher::first_missing(Want& want, bool checks_files) {
  uint32_t checked = 0;
  TreeWalk walk(want.root, want.size, want.offset, want.length);
  while (const auto node = walk.next()) {
    const uint64_t cached = std::max(node->offset, want.offset) - want.offset;
    want.offset += cached;
    want.length -= cached;
    const auto place = cache_.find_checked(node->hash);
    if (!place) return node;
    if (checks_files && place->segment != checked && !cache_.segments().check(place->segment))
      return node;
    cache_.segments().touch(checked = place->segment);
    if (node->height == 0) continue;
    const auto index = cache_.read_chunk(node->hash);
    if (!index) return node;
    walk.enter(*node, *index);
  }
  return std::nullopt;
}

bool DemandFetcher::is_part_of_a_tool(Ino file) const {
  const auto inode = cache_.index().last_known(file);
  return (inode && inode->mode & S_IXUSR) || prefetcher_.toolchains().has(file);
}

std::optional<int> DemandFetcher::advance_content(const std::shared_ptr<Waiter>& waiter) {
  Want& want = waiter->want;
  const uint64_t before = want.offset;
  // Or somebody who keeps deleting the cache could take each answer away as it comes.
  const bool checks_files = waiter->reader == Reader::job || waiter->answers == 0;
  const auto missing = first_missing(want, checks_files);
  const uint64_t share = read_ahead_.share_of_cache();
  if (!missing || (waiter->extent == Extent::front && want.offset - waiter->first_offset >= share))
    return 0;
  if (want.offset > before) waiter->answers = std::min(waiter->answers, 1);
  if (waiter->asking) return std::nullopt;
  if (waiter->answers > 0) {
    const auto inode = cache_.index().last_known(want.ino);
    if (inode && inode->content != want.root) return inode->content == kHiddenContent ? EACCES : 0;
    if (has_asked_enough(*waiter)) return ENOSPC;
  }

  const Content content{want.ino, want.root, want.size};
  if (want.size <= kUrgentBytes && missing->height == height_for(want.size)) {
    // Even if a prefetch is to bring it, since that may be far back in the queue.
    const FetchContent whole{want.ino, want.root, {{0, want.size}}};
    ask(waiter, {whole, Lane::urgent, {want.root}}, true);
    return std::nullopt;
  }
  uint64_t asked = want.offset;
  const bool comes_with_root = want.offset < fetcher_.coming_front(want.ino, want.root);
  if (!comes_with_root && !fetcher_.is_coming(want.ino, missing->hash)) {
    const uint64_t least = read_ahead_.is_another_jump(content, want.offset) ? 1 : kUrgentBytes;
    const bool is_tool = is_part_of_a_tool(want.ino);
    const bool takes_more = is_tool && missing->height > 0 && !fetcher_.is_shared();
    const uint64_t front = takes_more ? std::max(kMiB, fetcher_.worth_of_a_miss() / 2) : kMiB;
    const uint64_t length = want.offset == 0 ? front : std::clamp(want.length, least, kMiB);
    asked = std::min(want.offset + std::min(length, share), want.size);
    Gaps gaps = find_gaps(fetcher_, content, want.offset, asked);
    Fetcher::Order order = std::move(gaps.leaves);
    if (missing->height > 0 && fetcher_.is_shared()) {
      order = {
          FetchContent{want.ino, want.root, {{want.offset, kMiB}}, FetchContent::Parts::index}};
      asked = want.offset;
    } else if (missing->height > 0) {
      order.question = FetchContent{want.ino, want.root, {{want.offset, asked - want.offset}}};
      order.chunks = {missing->hash};
      if (missing->hash == want.root && want.offset < kMiB) order.front = asked;
    } else {
      asked = gaps.end;
    }
    order.lane = asked - want.offset <= kUrgentBytes ? Lane::urgent : Lane::bulk;
    ask(waiter, std::move(order), false);
    if (is_tool && missing->height == 0) read_ahead_.fetch_around(content, want.offset);
  }
  read_ahead_.missed(content, want.offset, asked, want.offset + want.length);
  return std::nullopt;
}

}  // namespace ahead::client
