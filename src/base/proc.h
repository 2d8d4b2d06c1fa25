// The one reader of /proc/PID/stat and /proc/PID/status. A PID may be a thread's id. Whoever holds
// a descriptor of that directory, so that the id cannot be reused, passes a path to it instead.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace ahead::inline base {

// Reading `stat` waits for an execve of that process, which may itself wait for the mount. So the
// mount must not read it for a caller whose request is unanswered.
struct ProcStat {
  // Empty if the process has gone.
  static std::optional<ProcStat> read(const std::string& directory);
  static std::optional<ProcStat> read(pid_t pid);
  static std::optional<ProcStat> parse(std::string_view text);

  char state = 'X';
  pid_t session = 0;
  bool is_exiting = false;  // from the moment that the kernel begins to end it, until it is reaped
  uint64_t faults = 0;      // minor and major
  uint64_t threads = 0;
  uint64_t started = 0;      // in clock ticks since boot
  uint64_t stack_start = 0;  // 0 if we may not inspect the process
  int exit_code = 0;         // as waitpid() gives it; of a stopped process, the signal
};

// Reading `status` never waits for the process.
class ProcStatus {
 public:
  // Empty if the process has gone.
  static std::optional<ProcStatus> read(const std::string& directory);
  static std::optional<ProcStatus> read(pid_t pid);
  explicit ProcStatus(std::string text) : text_(std::move(text)) {}

  char state() const;
  // A `label` has no colon, as in "PPid". These give nothing, or 0, if there is no such line.
  std::vector<uint64_t> numbers(std::string_view label) const;
  uint64_t number(std::string_view label) const;  // the first
  uint64_t signals(std::string_view label) const;

 private:
  std::string_view line(std::string_view label) const;

  std::string text_;
};

// These read `status`, and give 0 if the process has gone.
uint64_t status_number_of(pid_t pid, std::string_view label);
uint64_t signals_of(pid_t pid, std::string_view label);
pid_t parent_of(pid_t pid);

}  // namespace ahead::inline base
