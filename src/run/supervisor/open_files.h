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
  // Nothing if there is no news. Takes the job's lock.
  std::optional<OpenFiles> take();

 private:
  // Positions in the journal, as of the last OpenFiles::is_mark.
  struct Mark {
    uint64_t tail = 0, last_change = 0, last_rollback = 0;
    bool is_awaited = false;
    bool needs_another = false;
  };

  void keep_mark(OpenFiles& files, uint64_t last_rollback);

  Mark mark_;
  std::map<pid_t, std::vector<Ino>> by_process_;
  std::vector<Ino> all_;
};

}  // namespace ahead::run
