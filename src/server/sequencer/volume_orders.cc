#include "server/sequencer/volume_orders.h"

#include <dirent.h>

#include "fs/rules.h"

namespace ahead::server {
namespace {

Reply obey(StateCache& state, const ReadVolumeTable&) {
  const VolumeTable* const table = state.find(volume_table_key());
  return {.volumes = table ? *table : VolumeTable{}};
}

Reply obey(StateCache& state, const WriteVolumeTable& order) {
  const ShareRow& share = *state.find(share_key());
  if (share.volume != VolumeId::root || order.table.volumes.size() > kMaxVolumes) {
    return {.error = EINVAL};
  }
  if (share.cluster_version() < kVolumesVersion) return {.error = EPROTONOSUPPORT};
  const VolumeTable* const present = state.find(volume_table_key());
  const bool is_repeat = present && encode(*present) == encode(order.table);
  if (!is_repeat) {
    if (order.table.version != (present ? present->version : 0) + 1) return {.error = EAGAIN};
    state.change(volume_table_key()) = order.table;
    state.keep();
  }
  return {.volumes = order.table};
}

Reply obey(StateCache& state, const PinFolders& order) {
  const ShareRow share = *state.find(share_key());
  if (share.cluster_version() < kVolumesVersion) return {.error = EPROTONOSUPPORT};
  Inheritance inheritance{static_cast<uint64_t>(share.cluster), share.secret, share.key_generation};
  for (Ino at = order.folder;; at = inheritance.above.back().inode.parent) {
    const InodeRow* const row = state.find(at);
    if (!row || row->is_ghost || !row->inode.is_folder() || row->inode.links == 0) {
      return {.error = ENOENT};
    }
    if (inheritance.above.size() == kMaxVolumeDepth) return {.error = ENAMETOOLONG};
    inheritance.above.push_back({row->inode, row->named_at});
    if (is_volume_root(at)) break;
  }
  for (const Ancestor& folder : inheritance.above) {
    VolumeId& newest = state.change(inode_key(folder.inode.ino))->newest_below;
    newest = std::max(newest, order.below);
  }
  state.keep();
  return {.inheritance = std::move(inheritance)};
}

Reply obey(StateCache& state, const AnchorVolume& order) {
  const auto& [inheritance, root] = order;
  const VolumeId volume = state.find(share_key())->volume;
  if (state.find(root_of(volume))) return {};
  if (root.ino != root_of(volume) || inheritance.above.empty() ||
      inheritance.above.front().inode.ino != root.parent ||
      inheritance.above.back().inode.ino != Ino::root) {
    return {.error = EINVAL};
  }
  if (std::ranges::any_of(inheritance.above, check_name, &Ancestor::name_below))
    return {.error = EINVAL};
  ShareRow& share = *state.change(share_key());
  share.cluster = ClusterId{inheritance.cluster};
  share.secret = inheritance.secret;
  share.key_generation = std::max(share.key_generation, inheritance.key_generation);
  Ino below = root.ino;
  for (const Ancestor& folder : inheritance.above) {
    state.change(name_key(folder.inode.ino, folder.name_below)) =
        NameRow{std::exchange(below, folder.inode.ino), DT_DIR};
    state.change(inode_key(folder.inode.ino)) =
        InodeRow{.inode = folder.inode, .named_at = folder.named_at, .is_ghost = true};
  }
  state.change(inode_key(root.ino)) = InodeRow{.inode = root, .homes = {{root.parent, 1}}};
  state.keep();
  return {};
}

}  // namespace

Reply manage_volumes(StateCache& state, const ManageVolumes& request) {
  if (!state.find(share_key())) return {.error = EIO};
  return std::visit([&](const auto& order) { return obey(state, order); }, request.order);
}

}  // namespace ahead::server
