// The exit keeper's part in the end of a process that has outlived its `ahead run`. The job's
// supervisor decides when it may go: see run/supervisor/dying_processes.h.
#pragma once

#include <fuse_lowlevel.h>

#include <list>
#include <map>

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

 private:
  struct Hold {
    uint64_t ticket;
    ExitRequest process;
  };
  struct Closing : Hold {
    enum class State : uint8_t { untold, told, fenced, free };

    fuse_req_t request;
    State state = State::untold;
  };
  struct Listener {
    fuse_req_t request;
    uint64_t ticket;
    bool sleeps;
  };

  bool try_to_answer(const Closing& closing);
  bool try_to_answer(const Listener& listener);

  ExitTable& table_;
  std::map<uint64_t, Hold> holds_;  // by owner
  std::list<Closing> closings_;
  std::list<Listener> listeners_;
};

}  // namespace ahead::client::mount
