#include "client/fetch/fetcher.h"

#include "base/log.h"

namespace ahead::client {
void Fetcher::fetch(Order order, Done done) {
  struct Progress {
    std::vector<Hash> chunks;
    std::vector<Ino> trees;
    Done done;
    CacheFiller::Pages pages;
    Outcome outcome;
  };
  const auto progress = std::make_shared<Progress>(order.chunks);
  progress->done = std::move(done);
  if (const auto* tree = std::get_if<FetchTree>(&order.question); tree && !order.is_survey)
    progress->trees = tree->folders;
  chunks_.insert(progress->chunks.begin(), progress->chunks.end());
  trees_.insert(progress->trees.begin(), progress->trees.end());

  const bool bulk = order.lane == Lane::bulk;
  open_bulk_fetches_ += bulk;
  const auto* const range = std::get_if<FetchContent>(&order.question);
  const Ino file = range ? range->ino : Ino::none;
  route_.ask(std::move(order), [this, progress, bulk, file](Reply reply) {
    Outcome& outcome = progress->outcome;
    for (const Inode& inode : reply.facts.inodes) {
      if (inode.ino == file) outcome.file = inode;
    }
    const uint64_t before = cache_filler_.content_bytes();
    if (!reply.xattrs.empty() && reply.facts.inodes.size() == 1) {
      const Inode& inode = reply.facts.inodes.front();
      cache_filler_.take_xattrs(inode.ino, inode.access_version, reply.xattrs);
    }
    const auto [chunks, names] = cache_filler_.take(reply.facts, progress->pages);
    if (const Status& taken = names ? chunks : names; !taken && !outcome.error) {
      log_warning("cannot cache what was fetched: ", taken.error().message);
      // Its own errno would seem to be about the program's file.
      outcome.error = ENOSPC;
      outcome.lost_only_content = true;
    }
    if (reply.error) outcome.error = reply.error;
    if (reply.error || !names) outcome.lost_only_content = false;
    const uint64_t content = cache_filler_.content_bytes() - before;
    outcome.content_bytes += content;
    outcome.inodes += reply.facts.inodes.size();
    outcome.bytes += content + reply.facts.inodes.size() * kBytesPerInode;
    if (!reply.more) {
      open_bulk_fetches_ -= bulk;
      for (const Hash& hash : progress->chunks) chunks_.erase(chunks_.find(hash));
      for (const Ino folder : progress->trees) trees_.erase(trees_.find(folder));
      reply.facts = {};
      outcome.last = std::move(reply);
      if (progress->done) progress->done(outcome);
    }
    on_arrival_();
  });
}

bool Fetcher::lacks(const Hash& chunk) const {
  return !chunk.empty() && chunk != kHiddenContent && !is_coming(chunk) &&
         !cache_.view().find_chunk(chunk);
}

bool Fetcher::is_coming(Ino folder) const {
  bool coming = trees_.contains(folder);
  climb(cache_.index(), folder, [&](Ino parent, Ino) { coming |= trees_.contains(parent); });
  return coming;
}

}  // namespace ahead::client
