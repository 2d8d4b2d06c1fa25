#include "fs/access_list.h"

namespace ahead::inline fs {
namespace {

static_assert(sizeof(ListEntry) == sizeof(posix_acl_xattr_entry));

constexpr uint32_t kAllRights = 7;

constexpr size_t offset_of(size_t index) { return kListHeader.size() + index * sizeof(ListEntry); }

// The owner's entry is the first and the others' the last. The one before that is the mask, or
// without a mask the owning group's.
std::array<size_t, 3> entries_of_mode(std::string_view list) {
  return {0, count_entries(list) - 2, count_entries(list) - 1};
}

// A bit for each set of rights that lies within these.
uint8_t sets_within(uint32_t rights) {
  uint8_t sets = 0;
  for (uint32_t wanted = 0; wanted <= kAllRights; wanted++) {
    if ((rights & wanted) == wanted) sets |= 1U << wanted;
  }
  return sets;
}

}  // namespace

ListEntry entry_at(std::string_view list, size_t index) {
  ListEntry entry;
  __builtin_memcpy(static_cast<void*>(&entry), list.data() + offset_of(index), sizeof entry);
  return entry;
}

void set_entry_at(std::span<char> list, size_t index, ListEntry entry) {
  __builtin_memcpy(list.data() + offset_of(index), &entry, sizeof entry);
}

int check_list(std::string_view list) {
  if (list.size() < kListHeader.size()) return EINVAL;
  if (std::string_view(list.data(), kListHeader.size()) != kListHeader) return EOPNOTSUPP;
  if (list.size() != offset_of(count_entries(list))) return EINVAL;
  // Each tag is a bit, and they come in rising order. Only the named ones may be repeated.
  uint32_t seen = 0;
  for (size_t i = 0; i < count_entries(list); i++) {
    const ListEntry entry = entry_at(list, i);
    const uint32_t tag = entry.tag;
    if (tag == 0 || tag > ACL_OTHER || (tag & (tag - 1)) != 0) return EINVAL;
    if (seen >= (entry.is_named() ? 2 * tag : tag) || entry.rights > kAllRights) return EINVAL;
    if (entry.is_named() && entry.id == ListEntry::kNobody) return EINVAL;
    seen |= tag;
  }
  const uint32_t needed =
      ACL_USER_OBJ | ACL_GROUP_OBJ | ACL_OTHER | (seen & (ACL_USER | ACL_GROUP) ? ACL_MASK : 0);
  if (seen != 0 && (seen & needed) != needed) return EINVAL;
  return list.size() > kMaxListBytes ? ENOSPC : 0;
}

int check_list_for(const Inode& inode, ListKind kind, std::string_view list) {
  if (const int error = check_list(list)) return error;
  if (inode.is_symlink()) return EOPNOTSUPP;
  return kind == ListKind::defaults && !inode.is_folder() && count_entries(list) > 0 ? EACCES : 0;
}

uint32_t mode_of_list(std::string_view list) {
  uint32_t mode = 0;
  for (const size_t index : entries_of_mode(list)) mode = mode << 3 | entry_at(list, index).rights;
  return mode;
}

void give_mode(std::span<char> list, uint32_t mode) {
  const std::string_view bytes(list.data(), list.size());
  int shift = 9;
  for (const size_t index : entries_of_mode(bytes)) {
    shift -= 3;
    const auto rights = static_cast<uint16_t>(mode >> shift & kAllRights);
    set_entry_at(list, index, {.tag = entry_at(bytes, index).tag, .rights = rights});
  }
}

// A list can deny: one that names bob with no rights keeps him from a file that all others may
// read. Without it he counts as one of the group or of the others.
uint32_t mode_in_place_of(std::string_view list) {
  const uint32_t mode = mode_of_list(list), mask = mode >> 3 & kAllRights;
  uint32_t group = kAllRights, others = kAllRights;
  for (size_t i = 0; i < count_entries(list); i++) {
    const ListEntry entry = entry_at(list, i);
    if (entry.tag == ACL_GROUP_OBJ || entry.tag == ACL_USER) group &= entry.rights;
    if (entry.is_named()) others &= entry.rights & mask;
  }
  return mode & (S_IRWXU | group << 3 | others);
}

uint8_t granted_by(std::string_view list, uint32_t group, const Identity& user) {
  const uint32_t mode = mode_of_list(list), mask = mode >> 3 & kAllRights;
  // Linux does not read a list whose mask is empty, so those whom it names count as others.
  if (mask == 0) return sets_within(user.in_group(group) ? 0 : mode & kAllRights);
  // One entry must give all that is wanted: to be in a group that reads and in one that writes is
  // not enough for O_RDWR.
  uint8_t by_groups = 0;
  for (size_t i = 0; i < count_entries(list); i++) {
    const ListEntry entry = entry_at(list, i);
    if (entry.tag == ACL_USER && entry.id == user.uid) return sets_within(entry.rights & mask);
    if ((entry.tag == ACL_GROUP_OBJ && user.in_group(group)) ||
        (entry.tag == ACL_GROUP && user.in_group(entry.id)))
      by_groups |= sets_within(entry.rights & mask);
  }
  return by_groups != 0 ? by_groups : sets_within(mode & kAllRights);
}

void summarise(Inode& inode, ListKind kind, std::string_view list) {
  if (kind == ListKind::defaults) {
    inode.lists.has_defaults = count_entries(list) > 0;
    inode.lists.default_mode = count_entries(list) > 0 ? mode_of_list(list) : 0;
    return;
  }
  inode.granted = is_extended(list) ? Inode::kUnjudged : 0;
  inode.lists.overstated = is_extended(list) ? mode_of_list(list) & ~mode_in_place_of(list) : 0;
}

}  // namespace ahead::inline fs
