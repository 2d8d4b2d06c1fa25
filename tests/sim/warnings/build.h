// A model of a job that asks for warnings. Each of its compiles asks for a folder's status, looks
// up the header there, and then reads a counter on local disk.
#pragma once

#include "sim/warnings/judge.h"

namespace ahead::sim {

class Build {
 public:
  struct Habits {
    std::vector<Ino> folders;
    Ino output{};  // a folder in which it makes files, if it does
    int lost_marks_percent = 0;
  };

  Build(Office& office, Judge& judge, uint64_t first_number, Habits habits);

  void wind_down() { is_winding_down_ = true; }
  bool is_over() const { return warnings_.empty() && open_batches_ == 0; }
  size_t failures() const { return failures_; }

 private:
  struct Compile {
    Inode folder;
    Ino header{};
    uint64_t count = 0;
    uint64_t foretold_by = 0;  // a warning that has yet to end
  };
  struct Draft {
    std::vector<Compile> compiles;
    std::vector<uint64_t> marks;  // to be sent behind it
  };

  void compile();
  void close_batch();
  void send_ready();
  void send(const std::vector<Compile>& compiles);
  void take(const Facts& facts);
  void hear(const Warning& warning);
  void hear(const WarningEnd& end);

  Office& office_;
  Judge& judge_;
  const Habits habits_;
  const StreamId stream_;
  uint64_t last_number_;
  std::map<Ino, Inode> folders_;
  std::map<Ino, std::pair<Version, Ino>> headers_;  // by folder, as of its content's version
  std::map<uint64_t, Warning> warnings_;            // that have yet to end
  Draft open_;
  std::deque<Draft> unsent_;
  uint64_t last_id_ = 0, unanswered_id_ = 0;
  size_t open_batches_ = 0, failures_ = 0;
  bool is_winding_down_ = false;
};

}  // namespace ahead::sim
