#include "server/volumes/salvage.h"

namespace ahead::server::volumes {
namespace {

constexpr char kFound[] = ".found-";

// A group's word counts for the volumes that it holds.
void salvage_entry(VolumeEntry& entry, const VolumeEntry& held) {
  if (entry.is_deleted()) return;
  const bool is_same_volume = entry.path == held.path || entry.namings > held.namings;
  entry.is_attached |= is_same_volume && held.is_attached;
  if (is_same_volume && held.generation > entry.generation) {
    const VolumeEntry outdated = std::exchange(entry, held);
    entry.moving_to = 0;
    entry.next_generation = std::max(held.next_generation, outdated.next_generation);
    entry.freeze = std::max(held.freeze, outdated.freeze) + 1;
    entry.is_disputed = true;
  } else if (is_same_volume ? entry.generation == held.generation && entry.group != held.group
                            : held.is_attached) {
    entry.is_disputed = true;
  }
}

// For a volume that the newer table has never heard of.
VolumeEntry put_back(VolumeEntry entry, const VolumeTable& older, const VolumeTable& table) {
  if (entry.path.ends_with(kAbandoned)) return entry;
  entry.is_disputed |= !entry.is_attached;  // it may have been finished, and written to
  const std::string old_path = entry.path;
  // The volume that it lies in may have come back under another path.
  const VolumeId outer = entry.above.empty() ? VolumeId::root : volume_of(entry.above.front());
  const VolumeEntry *const was = older.find(outer), *const is = table.find(outer);
  if (was && is && is->path.find(kFound) != std::string::npos &&
      entry.path.starts_with(was->path + "/"))
    entry.path.replace(0, was->path.size(), is->path);
  if (std::ranges::count(table.volumes, entry.path, &VolumeEntry::path) > 0)
    entry.path += kFound + std::to_string(static_cast<uint32_t>(entry.id));
  // Group 1 has probably lost its store too. It would count as lost, and no backup has this path.
  if (entry.path != old_path && entry.group == kFirstGroup) entry.is_attached = false;
  return entry;
}

}  // namespace

std::optional<VolumeTable> salvage(const VolumeTable& newer, const VolumeTable& older,
                                   GroupId group) {
  VolumeTable table = newer;
  for (const GroupEntry& other : older.groups) {
    if (other.id > newer.last_group && !newer.find_group(other.id)) table.groups.push_back(other);
  }
  table.last_group = std::max(newer.last_group, older.last_group);
  if (!table.find_group(group)) return std::nullopt;  // it has been removed
  for (size_t id = 0; id < older.volumes.size(); id++) {
    const VolumeEntry& known = older.volumes[id];
    if (id == table.volumes.size()) table.volumes.push_back({.group = 0});
    VolumeEntry& entry = table.volumes[id];
    if (entry.group == 0) {
      entry = put_back(known, older, table);
    } else if (!entry.is_attached && known.path == entry.path + std::string(kAbandoned)) {
      entry.path = known.path;
    } else if (known.group == group) {
      salvage_entry(entry, known);
    }
  }
  // A server's may have been taken back on purpose: see cluster::reinstate().
  for (const Revoke& order : older.revocations) {
    if (!order.is_of_server() && std::ranges::count(table.revocations, order) == 0)
      table.revocations.push_back(order);
  }
  if (encode(table) == encode(newer)) return std::nullopt;
  table.version += group;  // so that two groups that do this at once make different versions
  return table;
}

}  // namespace ahead::server::volumes
