#pragma once

#include <string>
#include <vector>

#include "base/limits.h"
#include "run/policy/switches.h"

namespace ahead::run {

// What `ahead run` was asked to do.
struct JobOptions {
  std::vector<std::string> command;
  bool wait = false;
  bool explain = false;
  uint64_t max_undo = kDefaultMaxUndo;
  double chaos = 0;  // the chance that a process's guesses in one batch include a wrong one
  std::vector<std::string> private_folders;
  Policies policies;
  std::string stats_file;
  std::string trace_file;
};

}  // namespace ahead::run
