// How far the local log had been reported saved, or a store flushed. It is kept apart from them,
// and written only once they are durable, so that damage to their last write is not taken for a
// torn one.
#pragma once

#include <string>

#include "base/fd.h"
#include "server/log/log.h"

namespace ahead::server {

class SavedMark {
 public:
  // Creates it at 0 if it is missing.
  static Result<SavedMark> open(const std::string& path);
  // 0 if it is missing.
  static Result<Position> read(const std::string& path);

  Position position() const { return position_; }
  // Durable once it returns.
  Status raise(Position position);

 private:
  SavedMark() = default;

  std::string path_;
  Fd file_;
  Position position_ = 0;
  size_t next_slot_ = 0;  // they take turns, so a crash tears only the one that is not yet needed
};

}  // namespace ahead::server
