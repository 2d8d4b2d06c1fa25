#include "server/sequencer/closes.h"

#include <unistd.h>

#include <span>

#include "server/sequencer/change.h"
#include "server/store/closes.h"

namespace ahead::server {
namespace {

// False if it repeats a close that is stored already.
bool store_close(StateCache& state, const Inode& file, Time time) {
  const ClosesRow* const stored = state.find(closes_key(file.ino));
  const ClosesRow::Close* const last = stored ? last_close_of(file, *stored) : nullptr;
  if (last && last->time >= time) return false;
  std::optional<ClosesRow>& row = state.change(closes_key(file.ino));
  (row ? *row : row.emplace()).erase(file.ino);
  row->closes.push_back({ClosesRow::place_of(file.ino), file.content_version, file.version, time});
  return true;
}

}  // namespace

Reply record_closes(StateCache& state, const Caller& caller, const TellOfCloses& news) {
  constexpr size_t kMaxFoldersToldOfClose = 32;  // of those with a hard link to the file
  if (news.files.size() > kInodesKeptOpenAtOnce) return {.error = EINVAL};
  const bool stores = state.find(share_key())->cluster_version() >= kStoredClosesVersion;
  Reach reach = reach_of(caller, state);
  Change change{.author = caller.session};
  Reply reply;
  for (const ClosedFile& file : news.files) {
    const InodeRow* const row = state.find_within_budget(file.ino);
    const bool is_reached = row && reach.reaches(*row);
    // A file that takes the whole budget by itself is passed over, so that the rest get their turn.
    if (!is_reached && state.is_over_budget() && reply.applied > 0) break;
    reply.applied++;
    if (!is_reached) reply.facts.gone.push_back(file.ino);
    if (!is_reached || !row->inode.is_file() || row->inode.links == 0 || is_frozen(file.ino) ||
        row->inode.content_version != file.content ||
        !(caller.user.owns(row->inode) || may(caller.user, W_OK, *row)))
      continue;
    if (stores && !store_close(state, row->inode, file.time)) continue;
    for (const Home& home :
         std::span(row->homes.data(), std::min(row->homes.size(), kMaxFoldersToldOfClose)))
      change.closed.push_back({file.ino, file.content, home.folder, file.time});
  }
  if (!state.try_keep()) return {.error = E2BIG};
  if (!change.closed.empty()) state.announce(encode(change));
  return reply;
}

void forget_close(StateCache& state, Ino file) {
  const ClosesRow* const stored = state.find(closes_key(file));
  if (!stored ||
      !std::ranges::count(stored->closes, ClosesRow::place_of(file), &ClosesRow::Close::place))
    return;
  std::optional<ClosesRow>& row = state.change(closes_key(file));
  row->erase(file);
  if (row->closes.empty()) row.reset();
}

}  // namespace ahead::server
