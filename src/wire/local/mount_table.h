// Finds mounts without touching them, so that it costs no round trip and cannot hang.
#pragma once

#include <sys/types.h>

#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace ahead::inline wire {

// Tells a user's own mount that has allow_other from a shared host's. FUSE shows no option of a
// daemon's making, and this one does nothing there.
inline constexpr char kOwnUserMountFlag[] = "dirsync";

struct MountEntry {
  std::string point;
  std::string client_folder;
  dev_t device = 0;
  bool is_ours = false;  // of this process's user, or of a shared host; no other can be used
  // For a bind mount of one file or folder of the share, its path there. Otherwise "/".
  std::string root;
  bool is_read_only = false;
  bool follows_links = true;       // false with the option nosymfollow
  std::string inner_mount;         // where something else is mounted inside it, if anywhere
  bool are_all_read_only = false;  // every mount of this client is
  bool is_shared = false;          // it is a shared host's
  bool admits_one_group = false;   // that of its daemon: see fuse/kernel/admission.h
  bool refuses_our_group = false;  // though it is our user's, as after `newgrp`
};

// Every AheadFS mount that this process sees, oldest first.
Result<std::vector<MountEntry>> list_mounts();
// The same, with those that show only a part of a share.
Result<std::vector<MountEntry>> list_mounts_and_parts();
// Those leave out a gateway's mount, on which no job can run.
inline constexpr char kGatewayMountType[] = "fuse.aheadfs-gateway";
inline constexpr char kAnyMountType[] = "";
Result<std::vector<MountEntry>> list_mounts_of_type(std::string_view type);

// Makes `path` absolute, and follows its symlinks until it comes to an AheadFS mount.
std::string resolved_up_to_a_share(const std::string& path);

// `path` is absolute and has no symlinks.
Result<MountEntry> find_mount(const std::string& path);

// Unmounts at once, even if it is busy or its daemon is dead. Needs no privilege.
Status detach_mount(const std::string& point);

// Whether `path` is `folder` or lies below it, going by their text alone.
bool is_within(std::string_view path, std::string_view folder);

}  // namespace ahead::inline wire
