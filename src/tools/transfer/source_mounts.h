// What was mounted inside a mirror's source at its last run. Nothing in the source can tell that a
// file system is missing if its mount point has gone with it, or has been made anew.
#pragma once

#include <set>
#include <string>

#include "base/result.h"

namespace ahead::tools {

class SourceMounts {
 public:
  // Call it once the source has been walked, so that an automounter has done its work.
  static Result<SourceMounts> find(const std::string& source, const std::string& copy);

  // The paths in the copy of those that are mounted no more.
  std::set<std::string> missing() const;
  // For the next run, in the user's home.
  Status remember() const;
  // The folder of such notes, without symlinks. Empty if it is neither there nor about to be made.
  std::string folder() const;

 private:
  std::string file_;
  std::set<std::string> earlier_, present_;  // as paths in the copy
};

}  // namespace ahead::tools
