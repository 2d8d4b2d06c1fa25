#include "client/cache/cached_paths.h"

#include "base/log.h"
#include "wire/protocol/by_inode.h"

namespace ahead::client {

std::string CachedPaths::of(Ino ino) {
  std::string path;
  while (ino != Ino::root && path.size() < kMaxPath) {
    const Ino folder = index_.home_of(ino);
    const bool is_new = !names_.contains(folder);
    auto& names = names_[folder];
    if (is_new)
      index_.for_each_name(folder, [&](const NameFact& fact) { names[fact.ino] = fact.name; });
    const auto name = names.find(ino);
    if (const auto noted = noted_.find(ino); name == names.end() && noted != noted_.end()) {
      path.insert(0, "/" + noted->second.second);
      ino = noted->second.first;
      continue;
    }
    if (name == names.end()) return concat("/", kByInodeFolder, "/", uint64_t(ino), path);
    path.insert(0, "/" + name->second);
    ino = folder;
  }
  return path;
}

}  // namespace ahead::client
