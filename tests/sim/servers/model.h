// What batches mean, for one folder of files that anybody may change. It shares no code with the
// server or with fs/rules.h.
#pragma once

#include <map>

#include "wire/protocol/batch.h"
#include "wire/protocol/steps.h"

namespace ahead::sim {

struct Model {
  struct File {
    std::string bytes;
    Version version = 0;
  };
  // A step's index, and its errno or 0.
  using Conflicts = std::vector<std::pair<uint32_t, int32_t>>;

  // Leaves the model half changed if there are any.
  Conflicts run(const Batch& batch);
  void unlock_all(StreamId stream);

  Ino find(std::string_view name) const;
  bool holds(const Guess& guess) const;
  int make(StreamId stream, const Mutation& mutation);

  std::map<std::string, Ino, std::less<>> names;
  Version names_version = 0;
  std::map<Ino, File> files;  // removed ones too, until the server collects them
  std::map<Ino, StreamId> locks;
};

}  // namespace ahead::sim
