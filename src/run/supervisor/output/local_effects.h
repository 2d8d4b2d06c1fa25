// Makes held effects on local files. See Outside for what each call must do.
#pragma once

#include <map>
#include <span>

#include "run/state/job.h"

namespace ahead::run {

class LocalEffects {
 public:
  int test(std::span<Output* const> group);
  int make(Output& output);
  void flush();

 private:
  std::map<int, Time> times_;  // by descriptor: what the job has seen as the time of its last write
};

// Gives a file the blocks for a write that is about to be made, without changing its size.
int allocate_blocks(int fd, uint64_t offset, uint64_t length);

}  // namespace ahead::run
