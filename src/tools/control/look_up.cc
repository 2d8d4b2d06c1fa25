#include "tools/control/look_up.h"

#include "tools/control/volumes.h"

namespace ahead::tools {

Result<Inode> look_up(client::DirectLink& link, Ino folder, const std::string& name) {
  Inode found;
  AHEAD_TRY(link.ask(FetchPath{folder, {name}}, [&](const Reply& reply, bool) {
    for (const Names& step : reply.facts.names) found.ino = step.names.at(0).ino;
    const auto inode = std::ranges::find(reply.facts.inodes, found.ino, &Inode::ino);
    if (inode != reply.facts.inodes.end()) found = *inode;
    return Status();
  }));
  return found;
}

Result<std::vector<Name>> names_in(client::DirectLink& link, Ino folder) {
  std::vector<Name> names;
  AHEAD_TRY(link.ask(FetchListing{folder}, [&](const Reply& reply, bool restart) {
    if (restart) names.clear();
    for (const Names& page : reply.facts.names)
      names.insert(names.end(), page.names.begin(), page.names.end());
    return Status();
  }));
  return names;
}

Result<Inode> look_up_folder(client::DirectLink& link, std::span<const std::string> names) {
  Inode folder = link.welcome().root;
  for (size_t depth = 0; depth < names.size(); depth++) {
    const auto found = look_up(link, folder.ino, names[depth]);
    AHEAD_TRY(found);
    if (!found->is_folder())
      return Error{ENOTDIR, "the share has no folder /" + joined(names.first(depth + 1))};
    folder = *found;
  }
  return folder;
}

}  // namespace ahead::tools
