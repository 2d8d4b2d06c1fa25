// What earlier runs of a command used. They are kept beside the cache, which they outlast.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <string>
#include <vector>

#include "client/cache/index.h"
#include "wire/protocol/local.h"

namespace ahead::client {

// In the order of first use.
struct WorkingSet {
  std::vector<Ino> folders;  // in which names were looked up
  std::vector<Ino> files;    // that were read

  AHEAD_FIELDS(folders, files)
};

// What one run uses.
class Usage {
 public:
  void add(const Inode& inode);
  // What a run creates is not there for the next to fetch.
  void exclude(Ino ino) { is_new(ino); }

  const WorkingSet& working_set() const { return working_set_; }
  size_t size() const { return count_; }

 private:
  bool is_new(Ino ino);

  WorkingSet working_set_;
  // A bit for each. Numbers come in runs, so this stays in the processor's cache.
  absl::flat_hash_map<uint64_t, uint64_t> seen_;
  size_t count_ = 0;
};

class AccessHistory {
 public:
  explicit AccessHistory(std::string folder) : folder_(std::move(folder)) {}

  WorkingSet recall(const JobHello& job) const;
  bool knows(const JobHello& job) const;
  // Adds what earlier runs used, as far as it still exists.
  void learn(const JobHello& job, Usage usage, const Index& index);

 private:
  std::string path_of(const JobHello& job) const;
  void forget_oldest();

  std::string folder_;
};

}  // namespace ahead::client
