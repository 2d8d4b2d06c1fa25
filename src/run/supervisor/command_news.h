// Whoever started `ahead run` takes it for the command. So it must stop when the command does (see
// start/command_stop.h), and close what the job has closed, once that cannot be undone.
#pragma once

#include <optional>

#include "run/state/job.h"
#include "run/supervisor/start/inherited_streams.h"

namespace ahead::run {

// From the supervisor to `ahead run`, which tells messages by their size.
struct alignas(16) CommandNews {
  int closed;  // a descriptor of `ahead run`
};

// Tells the CommandGroup which real process the command is now.
void publish_command() REQUIRES_JOB_LOCK;
// After the kernel has told of a stop, a continuation or the end of any process.
void publish_stop_of(const Process& process) REQUIRES_JOB_LOCK;

class CommandReporter {
 public:
  explicit CommandReporter(const std::vector<InheritedStream>& streams);

  // Takes the job's lock.
  void report_to(int front);

 private:
  // Something that has been seen of the job, which may have been running on a guess.
  class Sighting {
   public:
    // True if it is still so, and all that came before it was first seen has been released.
    bool is_confirmed(bool is_so);

   private:
    std::optional<Position> after_;
    Position last_rollback_ = 0;
  };

  struct Stream : InheritedStream {
    std::string holder;  // in /proc, where it was last found
    Sighting closing;
  };

  static bool is_open_in_job(Stream& stream);

  std::vector<Stream> streams_;
};

}  // namespace ahead::run
