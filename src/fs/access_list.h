// POSIX access lists (ACLs), with Linux's rules. A list is always held as the bytes of Linux's
// attributes system.posix_acl_access and system.posix_acl_default, and no bytes mean no list.
//
// Only the servers judge a user by a list. An Inode has a fixed size, so it carries their answer
// for the user who is told of it (Inode::granted), and the lists themselves travel beside it for
// getfacl. That is enough for a job that runs ahead: only a file's owner or root can change its
// list, and a list has no say in their rights.
#pragma once

#include <linux/posix_acl.h>
#include <linux/posix_acl_xattr.h>

#include <cerrno>
#include <optional>
#include <span>
#include <string_view>

#include "fs/inode.h"

namespace ahead::inline fs {

constexpr std::string_view xattr_of(ListKind kind) {
  return kind == ListKind::access ? "system.posix_acl_access" : "system.posix_acl_default";
}
constexpr std::optional<ListKind> list_kind_of(std::string_view xattr) {
  if (xattr == xattr_of(ListKind::access)) return ListKind::access;
  if (xattr == xattr_of(ListKind::defaults)) return ListKind::defaults;
  return std::nullopt;
}

struct ListEntry {
  static constexpr uint32_t kNobody = UINT32_MAX;

  bool is_named() const { return tag == ACL_USER || tag == ACL_GROUP; }

  uint16_t tag = 0;     // such as ACL_USER
  uint16_t rights = 0;  // combines R_OK, W_OK and X_OK
  uint32_t id = kNobody;
};

// Every list starts with this. By itself, it is what a mutation gives to remove a list.
inline constexpr std::string_view kListHeader{"\2\0\0\0", sizeof(posix_acl_xattr_header)};
inline constexpr size_t kMaxListBytes = kListHeader.size() + kMaxListEntries * sizeof(ListEntry);

ListEntry entry_at(std::string_view list, size_t index);
void set_entry_at(std::span<char> list, size_t index, ListEntry entry);
constexpr size_t count_entries(std::string_view list) {
  return list.empty() ? 0 : (list.size() - kListHeader.size()) / sizeof(ListEntry);
}

// 0 or setxattr's error, for any bytes. Everything below takes only lists that have passed.
int check_list(std::string_view list);

// Whether it says more than a mode could. An access list that does not is never kept.
constexpr bool is_extended(std::string_view list) { return count_entries(list) > 3; }

// The nine bits that stat shows for it.
uint32_t mode_of_list(std::string_view list);
// What chmod does to it.
void give_mode(std::span<char> list, uint32_t mode);
// The most of those nine bits that would, without the list, let nobody do more than with it.
uint32_t mode_in_place_of(std::string_view list);

// Inode::granted, for a user who does not own the file. `group` is the file's.
uint8_t granted_by(std::string_view list, uint32_t group, const Identity& user);

// What setxattr answers before it asks who is calling: as check_list(), for such an inode.
int check_list_for(const Inode& inode, ListKind kind, std::string_view list);
// The error to show for the servers' refusal of a list that has passed that. Those before version
// 9 take it for malformed extended attributes.
constexpr int error_for_refused_list(int refusal) {
  return refusal == EINVAL || refusal == EACCES ? EOPNOTSUPP : refusal;
}

// Sets the members that tell of a list, as they are stored.
void summarise(Inode& inode, ListKind kind, std::string_view list);

}  // namespace ahead::inline fs
