// What a server remembers about itself and its peers, so as to notice a disk that has gone back in
// time. There are two signs of that:
//
// - The file names its own inode and birth time, which no copy or restore of files keeps.
// - It holds a mark, which rises at each start and as the log grows. Peers remember it, and so
//   notice even a rollback of the whole device.
#pragma once

#include "server/cluster/peers.h"

namespace ahead::server::cluster {

// What tells a file or folder from any copy of it.
struct Birth {
  uint64_t inode = 0;
  Time time = 0;

  bool operator==(const Birth&) const = default;
  AHEAD_FIELDS(inode, time)
};

Result<Birth> birth_of(const std::string& path);

class IncarnationFile {
 public:
  // Fills in `self`'s trusted, mark, sightings and membership. Returns the reason if it is not
  // trusted.
  static Result<std::string> recall(const std::string& path, Report& self);

  IncarnationFile(std::string path, Peers& peers) : path_(std::move(path)), peers_(peers) {}

  // This disk is the server's latest. Its mark rises from now on.
  Status trust();
  // Holds across restarts, until trust().
  Status distrust();
  // Saves whatever has changed. `heads` is the sum of those of the group's logs.
  Status refresh(Position heads);

 private:
  Status save(bool trusted, bool raise);

  const std::string path_;
  Peers& peers_;

  std::mutex mutex_;
  bool rising_ = false;
  Position marked_heads_ = 0;
  std::string saved_;
};

}  // namespace ahead::server::cluster
