// What a job has to say for itself: --stats, --explain and --trace.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "fs/inode.h"
#include "run/state/inner_account.h"
#include "run/supervisor/start/options.h"

namespace ahead::run {

struct Account {
  struct Cause {
    std::string file;
    std::string what;
    std::optional<uint32_t> by;  // a uid

    bool operator==(const Cause&) const = default;
  };
  struct Rollback {
    Time start = 0, end = 0;
    size_t processes = 0;
    std::vector<Cause> causes;
  };
  struct Flight {
    Time begun = 0;  // when the supervisor began to put it together
    Time sent = 0, answered = 0;
    Time confirmed = 0;  // once those of its outside effects that could fail had been made
    size_t steps = 0, bytes = 0;
    bool passed = false;
  };

  struct Wait {
    Time total = 0;             // summed over processes
    std::string program, file;  // of the longest
  };

  // These keep the last few, so that a long job's account stays small.
  void add(Rollback rollback);
  void add(const Flight& flight);
  void note_confirmed(const Flight& flight, Time now);
  // Takes in what the job's processes have counted.
  void read_counters();
  // What has been added since that one.
  Account since(const Account& earlier) const;
  std::string text(InnerAccount which) const;
  // Writes what the options ask for.
  Status publish(const JobOptions& options) const;

  Time start = 0, end = 0;
  Time command_end = 0;      // from here on it only waited for the server
  Time supervisor_time = 0;  // on a processor
  uint64_t guesses = 0;
  uint64_t wrong_guesses = 0;
  uint64_t checkpoints = 0;
  uint64_t checkpoint_forks = 0;
  Time fork_time = 0, copy_time = 0;  // see Statistics
  uint64_t processes = 0;
  uint64_t processes_rolled_back = 0;
  uint64_t rollback_count = 0;
  uint64_t batches = 0;
  uint64_t barriers = 0;             // that began a turn: see Journal
  uint64_t batches_with_output = 0;  // that was kept in step with the share
  bool has_terminal = false;         // on standard error
  uint64_t rechecks = 0;             // of guesses whose hold had run out
  uint64_t late_batches = 0;         // sent again with a later date
  uint64_t warnings = 0;             // of colleagues' changes
  uint64_t peak_undo_bytes = 0;
  uint64_t bytes_sent = 0, bytes_received = 0;
  std::map<std::string, Wait> waits;
  bool is_part = false;  // of a job, whose bytes are not known yet
  Time round_trip = 0;
  std::map<std::string, uint64_t> changed_folders;  // local ones, and how often; only for --explain
  std::deque<Rollback> rollbacks;
  std::deque<Flight> flights;
};

// Writes the texts that the options ask for.
Status publish_account(const JobOptions& options,
                       const std::function<Result<std::string>(InnerAccount)>& text_of);

}  // namespace ahead::run
