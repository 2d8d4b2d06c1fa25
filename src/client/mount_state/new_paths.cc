#include "client/mount_state/new_paths.h"

#include "fs/volume.h"

namespace ahead::client {

bool may_give_path(const Mutation& mutation, Ino file, const CacheView& cache) {
  if (mutation.verb == Verb::link) return mutation.ino == file;
  if (mutation.verb != Verb::rename || volume_of(mutation.folder) != volume_of(file)) return false;
  const auto may_hold_it = [&](Ino folder, std::string_view name) {
    const std::optional<Ino> moved = cache.find_name(folder, name);
    Inode inode;
    return moved == file || (moved && cache.find_inode(*moved, inode) && inode.is_folder());
  };
  return may_hold_it(mutation.folder, mutation.name) ||
         (mutation.has(Mutation::kExchange) && may_hold_it(mutation.to_folder, mutation.to_name));
}

}  // namespace ahead::client
