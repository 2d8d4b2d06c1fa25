// The exit keeper's part in the end of a process that has outlived its `ahead run`. The job's
// supervisor decides when it may go: see run/supervisor/dying_processes.h.
#pragma once

#include <fuse_lowlevel.h>

#include <list>
#include <map>
#include <optional>

#include "client/daemon/exit_table.h"
#include "wire/local/exit_requests.h"

namespace ahead::client::mount {

class ProcessExits {
 public:
  explicit ProcessExits(ExitTable& table) : table_(table) {}

  void ask(fuse_req_t request, uint64_t owner, uint64_t ticket, ExitRequest asked);
  void close(fuse_req_t request, uint64_t owner);
  // Answers all that can be answered by now. Returns whether any close still waits.
  bool advance();
  size_t waiters() const { return closings_.size() + listeners_.size(); }

 private:
  struct Hold {
    uint64_t ticket;
    ExitRequest process;
  };
  using ProcessId = std::pair<uint64_t, pid_t>;  // its job's ticket, and its real pid
  struct Closing;
  using Untold = std::multimap<uint64_t, Closing*>;  // by ticket, and then oldest first
  struct Closing : Hold {
    enum class State : uint8_t { waiting, fenced, free };

    fuse_req_t request;
    State state = State::waiting;
    std::optional<Untold::iterator> untold;
  };
  struct Listener {
    fuse_req_t request;
    uint64_t ticket;
    bool sleeps;
  };

  void mark(ProcessId process, Closing::State state);
  void tell_nobody_of(Closing& closing);
  bool try_to_answer(Closing& closing);
  bool try_to_answer(const Listener& listener);

  ExitTable& table_;
  std::map<uint64_t, Hold> holds_;  // by owner
  // On a shared host one thread serves all users, so no request may search the whole of these.
  std::multimap<ProcessId, Closing> closings_;
  Untold untold_;
  std::list<Listener> listeners_;
};

}  // namespace ahead::client::mount
