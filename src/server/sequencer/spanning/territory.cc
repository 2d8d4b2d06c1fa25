#include "server/sequencer/spanning/territory.h"

#include "server/store/access.h"

namespace ahead::server {

bool doubts(const Batch& batch, uint32_t group) {
  const std::vector<uint32_t>& doubted = batch.doubted_groups;
  return !doubted.empty() &&
         (doubted.back() == Batch::kEveryGroup || std::ranges::binary_search(doubted, group));
}

bool Territory::is_another(VolumeId volume) {
  if (volume_ != VolumeId::root) return volume != volume_ && uint32_t(volume) < kMaxVolumes;
  const VolumeTable* const table = state_.find(volume_table_key());
  return volume != volume_ && table && table->find(volume);
}

// A guess about a volume that does not exist is simply wrong.
Territory::Owner Territory::owner_of_foreign(const Guess& guess, const Batch& batch,
                                             const Identity& user) {
  if (!is_another(volume_of(guess))) return Owner::here;
  return volume_ != VolumeId::root && is_right_about_the_way(guess, batch, user) ? Owner::confirmed
                                                                                 : Owner::elsewhere;
}

// In any doubt the folder's own volume is asked, which also knows how to correct a wrong guess.
bool Territory::is_right_about_the_way(const Guess& guess, const Batch& batch,
                                       const Identity& user) {
  if (above_.empty()) {
    const InodeRow* row = state_.find(root_of(volume_));
    while (row && row->inode.ino != Ino::root && (row = state_.find(row->inode.parent)))
      above_.insert(above_.begin(), row->inode.ino);
  }
  if (std::ranges::find(above_, guess.ino) == above_.end()) return false;
  for (const Ino ino : above_) {
    const InodeRow& ghost = *state_.find(ino);
    if (ghost.loosened) return false;  // the folder may have changed already: see WallChange
    const Inode& folder = ghost.inode;
    if (ino != guess.ino) {
      if (passage_through(user, ghost) != Passage::listable) return false;
      continue;
    }
    if (guess.aspect == Aspect::access)
      return is_right(guess, user, ghost) && !doubts(batch, folder.gid);
    if (guess.aspect != Aspect::name || guess.name.size() > kMaxName || !may(user, X_OK, ghost))
      return false;
    if (guess.name == "..") return Ino{guess.value} == folder.parent;
    const NameRow* const name = state_.find(name_key(ino, guess.name));
    return name && name->ino == Ino{guess.value};
  }
  return false;
}

}  // namespace ahead::server
