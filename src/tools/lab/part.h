#pragma once

#include <sys/types.h>

#include <chrono>
#include <functional>
#include <string>
#include <vector>

#include "base/result.h"

namespace ahead::tools::lab {

// A daemon and its children: a process group, known by the file `pid` in its folder. Its output
// goes to `log` there. Each method returns when it has taken effect, and does no harm if the
// daemon is not running.
class Part {
 public:
  explicit Part(std::string folder) : folder_(std::move(folder)) {}

  // In a fork of this process, which keeps no descriptor but `keep`.
  Status start(const std::function<int()>& main, int keep = -1) const;
  // One of our programs, with any "NAME=value" lines of the folder's file `environment`.
  Status start(const std::vector<std::string>& command) const;

  // Fails, with the end of the log, if the daemon exits or takes longer than `patience`.
  Status await(const std::string& what, std::chrono::nanoseconds patience,
               const std::function<bool()>& done) const;

  void kill() const;
  Status stop() const;  // by SIGTERM
  Status pause() const;
  void resume() const;
  Status act(const std::string& action) const;  // one of those four, by name

  bool is_running() const { return leader() != 0; }
  bool is_paused() const;
  std::vector<pid_t> processes() const;
  std::string log_since_start() const;

 private:
  pid_t leader() const;
  void signal(int number) const;

  std::string folder_;
};

}  // namespace ahead::tools::lab
