// Makes held changes to local disk, by calls on the descriptors that the job has sent. See Outside
// for what each call must do, and run/runtime/vfs/local.h for the whole mechanism.
//
// Outside the job's own folders a change also tests what its process took for granted: that the
// name was absent, or led to that very file. So of two jobs that race for a name, one fails.
#pragma once

#include <map>
#include <span>

#include "run/supervisor/output/lock_keeper.h"
#include "run/supervisor/output/name_watch.h"

namespace ahead::run {

class LocalEffects {
 public:
  int test(std::span<Output* const> group);
  int make(Output& output);
  void flush();
  NameWatch& names() { return names_; }

 private:
  int mutate(LocalChange& change);
  int lock(const LocalChange& change);

  NameWatch names_;
  LockKeeper locks_;
  // The time that each changed private file is to have, which the job may have seen.
  std::map<const Sink*, Time> times_;
};

// Of a folder or link that will never get its name, or has got it.
void remove_staged(const Sink::Staged& staged);

// Gives a file the blocks for a write that is about to be made, without changing its size.
int allocate_blocks(int fd, uint64_t offset, uint64_t length);

}  // namespace ahead::run
