// What a store of the old site has, and the promoted site lacks.
//
//   <data>/lost-in-promotion-N/files/   each such file as the old site last had it, by its path
//                              list     a line for each path: what it was, and whose
//                              .paths   for `ahead standby lost`
#pragma once

#include <set>

#include "server/cluster/log_recovery.h"
#include "server/volumes/paths.h"

namespace ahead::server::volumes::standby {

// What the entries after a cut have changed.
struct LostEntries {
  // ESTALE if the log does not reach back to `cut`, and EFBIG if they are too many.
  static Result<LostEntries> read(const cluster::ReadOldLog& log, Position cut, Position last);

  std::set<std::string> keys;  // of rows, and not of chunks
  std::set<Paths::Place> names;
  std::set<Ino> inodes;
  // A sweep may then have erased rows that no entry names: see history.h.
  bool has_deleted_snapshot = false;
};

class LostWrites {
 public:
  static std::string folder_of(const std::string& data, SiteNumber site);
  // ENOENT if this server has exported nothing for that promotion.
  static Result<Losses> load(const std::string& data, SiteNumber site);

  LostWrites(const std::string& data, SiteNumber site) : folder_(folder_of(data, site)) {}

  // `state` has those entries. `top` is as in VolumeEntry::path.
  Status add(const State& state, const std::string& top, const LostEntries& entries);
  // What only that has is not exported.
  void add_snapshot(const std::string& top, const std::string& name);
  // For a volume of which it cannot be told.
  void add_unknown(const std::string& top, const std::string& why);
  // Makes it all durable.
  Status finish();

 private:
  Status add_path(const State& state, const std::string& path, Ino ino);

  const std::string folder_;
  std::map<std::string, std::string> lines_;  // by path
};

}  // namespace ahead::server::volumes::standby
