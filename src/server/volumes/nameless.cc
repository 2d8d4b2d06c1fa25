// How a deleted volume that has gone back in time is kept from taking writes.
#include "fs/sealed_volume.h"
#include "server/volumes/wall_keeper.h"

namespace ahead::server::volumes {

// The table cannot tell: the volume above may have gone back too, and then users go by its name.
std::optional<bool> WallKeeper::has_name(const VolumeTable& table, const VolumeEntry& volume) {
  if (!volume.is_deleted()) return true;
  const VolumeEntry* const above = table.find(volume_of(volume.deleted_from));
  if (!above || !table.find_group(above->group)) return false;
  UpdateGhost answer;
  if (!caller().ask_until(
          control_addresses(table.servers_of(above->id), name_of(above->id, above->generation)),
          cluster::AskGhost{volume.deleted_from, root_of(volume.id)}, kAnswerWithin,
          [&](const UpdateGhost& heard) { return answer = heard, true; }))
    return std::nullopt;
  return answer.lacks_child ? false : has_name(table, *above);
}

bool WallKeeper::knows_if_nameless(const VolumeTable& table, const Resident& volume) {
  const VolumeEntry* const entry = table.find(volume.volume());
  if (!entry || !volume.has_whole_log()) return false;
  ShareRow share;
  std::optional<InodeRow> root;
  if (!volume.with_server([&](Server&, Store& store) {
        const auto state = store.snapshot();
        share = state->get(share_key()).value_or(ShareRow{});
        root = state->get(inode_key(root_of(entry->id)));
        return state->sound() ? Status() : Error{EIO};
      }))
    return false;
  const bool is_emptied = !root || (is_sealed(root->inode) && root->inode.size == 0);
  if (is_emptied && !share.is_nameless) return true;
  const std::optional<bool> is_named = has_name(table, *entry);
  if (!is_named) return false;
  if (*is_named != share.is_nameless) return true;
  caller().ask_until(
      control_addresses(table.servers_of(entry->id), name_of(entry->id, entry->generation)),
      cluster::ManageVolume{{MarkNameless{!*is_named}}}, kAnswerWithin,
      [](cluster::Nothing) { return true; });
  return false;
}

}  // namespace ahead::server::volumes
