// Finds out which files of the share the job has open: see run/state/open_files.h.
#pragma once

#include <sys/types.h>

#include <map>
#include <optional>
#include <vector>

#include "wire/protocol/local.h"

namespace ahead::run {

class OpenFileSurvey {
 public:
  // Before the first process starts.
  static void prepare();
  // Nothing if it is the same as last time. Takes the job's lock.
  std::optional<OpenFiles> take();

 private:
  std::map<pid_t, std::vector<Ino>> by_process_;
  std::vector<Ino> all_;
};

}  // namespace ahead::run
