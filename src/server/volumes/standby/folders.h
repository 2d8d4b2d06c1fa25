// A standby's directories for single volumes. Each is beside the place where that volume's store is
// served, which may be a disk of its own:
//
//   <data>/KIND-0   volumes/KIND-V
#pragma once

#include <unistd.h>

#include <charconv>

#include "base/durable.h"
#include "base/log.h"
#include "server/cluster/peers/messages.h"

namespace ahead::server::volumes::standby {

inline constexpr std::string_view kMirror = "mirror", kAtPromotion = "at-promotion";

inline bool exists(const std::string& path) { return ::access(path.c_str(), F_OK) == 0; }

inline std::string folder_for(const std::string& data, std::string_view kind, VolumeId volume) {
  return concat(data, volume == VolumeId::root ? "/" : "/volumes/", kind, "-", uint32_t(volume));
}

inline Result<std::vector<VolumeId>> volumes_with(const std::string& data, std::string_view kind) {
  std::vector<VolumeId> all;
  if (exists(folder_for(data, kind, VolumeId::root))) all.push_back(VolumeId::root);
  const auto names = list_folder(data + "/volumes");
  if (!names) return names.error().code == ENOENT ? Result(all) : names.error();
  for (const std::string& name : *names) {
    uint32_t id = 0;
    std::from_chars(&name[std::min(kind.size() + 1, name.size())], &name[name.size()], id);
    if (name == concat(kind, "-", id)) all.push_back(VolumeId{id});
  }
  return all;
}

// That has the volume's `store`, on a server that serves it.
inline std::string serving_folder(const std::string& data, const cluster::PlacedVolume& volume) {
  if (volume.id == VolumeId::root) return data;
  return concat(data, "/volumes/", cluster::name_of(volume.id, volume.generation));
}

}  // namespace ahead::server::volumes::standby
