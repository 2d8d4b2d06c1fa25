#pragma once

#include <cerrno>
#include <string_view>

namespace ahead::inline fs {

// The errno for reading an attribute of a kind that the share does not store. As on NFS without
// labels, `ls -l` then asks once for SELinux's, and not again for each file.
constexpr int error_for_foreign_xattr(std::string_view name) {
  return name == "security.selinux" ? EOPNOTSUPP : ENODATA;
}

}  // namespace ahead::inline fs
