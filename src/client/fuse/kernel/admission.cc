#include "client/fuse/kernel/admission.h"

#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>
#include <regex>

#include "base/fd.h"
#include "wire/local/mount_table.h"

namespace ahead::client::mount {
namespace {

// With an access list, the group's bits are the most that any of its entries gives.
bool keeps_others_out(const std::filesystem::path& folder) {
  struct stat status;
  return ::stat(folder.c_str(), &status) == 0 && status.st_uid == ::geteuid() &&
         !(status.st_mode & (S_IXGRP | S_IXOTH));
}

}  // namespace

bool may_allow_other() {
  if (::geteuid() == 0) return true;
  // fusermount3 ignores a last line that has no end.
  const Result<std::string> settings = read_file("/etc/fuse.conf");
  return settings &&
         std::regex_search(*settings, std::regex(R"((^|\n)\s*user_allow_other\s*(#.*)?\r?\n)"));
}

Admission admission_of_own_mount(const std::string& point) {
  if (!may_allow_other()) return Admission::own_group;
  for (std::filesystem::path at = resolved_up_to_a_share(point); at.has_relative_path();) {
    at = at.parent_path();
    if (keeps_others_out(at)) return Admission::own_user;
  }
  return Admission::own_group;
}

std::vector<const char*> mount_flags(Admission admission, bool is_read_only) {
  std::vector<const char*> flags;
  if (is_read_only) flags.push_back("ro");
  if (admission != Admission::own_group) flags.push_back("allow_other");
  if (admission == Admission::every_user) flags.push_back("default_permissions");
  if (admission == Admission::own_user) flags.push_back(kOwnUserMountFlag);
  return flags;
}

}  // namespace ahead::client::mount
