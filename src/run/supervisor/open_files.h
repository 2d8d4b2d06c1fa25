// Finds out which files of the share the job has open: see run/state/open_files.h.
#pragma once

#include <sys/types.h>

#include <map>
#include <optional>
#include <vector>

#include "wire/protocol/local.h"

namespace ahead::run {

struct FilesInUse {
  std::vector<Ino> writable, others;

  bool operator==(const FilesInUse&) const = default;
};

class OpenFileSurvey {
 public:
  // Before the first process starts.
  static void prepare();
  // Nothing if there is no news. Takes the job's lock.
  std::optional<OpenFiles> take();
  // The same for a daemon that knows nothing of the job yet.
  std::optional<OpenFiles> start_over();

 private:
  // Positions in the journal, as of the last OpenFiles::is_mark.
  struct Mark {
    uint64_t tail = 0, last_change = 0, last_rollback = 0;
    bool is_awaited = false;
    bool needs_another = false;
  };

  void keep_mark(OpenFiles& files, uint64_t last_rollback);

  Mark mark_;
  std::map<pid_t, FilesInUse> by_process_;
  FilesInUse all_;
};

}  // namespace ahead::run
