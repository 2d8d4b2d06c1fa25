// The paths of one volume's inodes, from the share's root.
#pragma once

#include <map>
#include <set>

#include "server/store/state.h"

namespace ahead::server::volumes {

// It reads each directory's names once.
class Paths {
 public:
  using Place = std::pair<Ino, std::string>;  // a directory, and a name in it

  // `top` is as in VolumeEntry::path.
  Paths(const State& state, std::string top) : state_(state), top_(std::move(top)) {}

  // For a name that the state does not have yet.
  void note(Ino ino, Place place) { places_[ino] = std::move(place); }
  std::optional<std::string> of(Ino ino);
  std::optional<std::string> of(const Place& place);

 private:
  void list_home_of(Ino ino);

  const State& state_;
  const std::string top_;
  std::set<Ino> listed_;
  std::map<Ino, Place> places_;
};

}  // namespace ahead::server::volumes
