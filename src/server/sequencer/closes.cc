#include "server/sequencer/closes.h"

#include <unistd.h>

#include <span>

#include "server/sequencer/change.h"

namespace ahead::server {

void announce_closes(StateCache& state, const Caller& caller, const TellOfCloses& news) {
  constexpr size_t kMaxFoldersToldOfClose = 32;  // of those with a hard link to the file
  if (news.files.size() > kInodesKeptOpenAtOnce) return;
  Reach reach = reach_of(caller, state);
  Change change{.author = caller.session};
  for (const ClosedFile& file : news.files) {
    const InodeRow* row = state.find_within_budget(file.ino);
    if (!row || !row->inode.is_file() || row->inode.links == 0 ||
        row->inode.content_version != file.content ||
        !(caller.user.owns(row->inode) || may(caller.user, W_OK, *row)))
      continue;
    const std::span first(row->homes.data(), std::min(row->homes.size(), kMaxFoldersToldOfClose));
    const std::vector<Home> homes(first.begin(), first.end());
    if (!reach.reaches(*row)) continue;
    for (const Home& home : homes)
      change.closed.push_back({file.ino, file.content, home.folder, file.time});
  }
  if (state.try_keep() && !change.closed.empty()) state.announce(encode(change));
}

}  // namespace ahead::server
