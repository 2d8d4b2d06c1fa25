// Births, deaths and waits. Everything here needs the job's lock.
#pragma once

#include "job/process.h"

namespace ahead {

class Processes {
 public:
  Process* find(pid_t pid) const { return by_pid_.find(pid); }
  // Also finds a newborn whose parent has not returned from clone.
  Process* find_real(pid_t real_pid);

  // Makes a child that holds what `parent` holds. The job's first process has none.
  Process& bear(Process* parent);
  // Gives a newborn its pid, once the kernel has written its real one. Parent and child both call it.
  void name(Process& newborn);
  void set_real_pid(Process& process, pid_t real_pid);
  // A vfork child stops borrowing its parent's memory and place in the journal.
  void wean(Process& child);

  void exit(Process& process, int status);
  void stop_or_continue(Process& process, int status);
  void reap(Process& parent, Process& child);
  // Frees a process that has ended, if nothing refers to it any more.
  bool try_to_forget(Process& process);

  void undo_birth(Process& child);
  void undo_exit(Process& process);
  void undo_reap(Process& child);

  uint32_t count() const { return count_; }

  Process* guessing;  // those with buffered guesses
  uint32_t spawning;  // how many vfork children have not been weaned

 private:
  struct Newborn {
    Link<Newborn> link;
    Process* process;
  };

  void enter_state(Process& process, Process::State state);
  void drop_newborn(const Process& process);

  List<Newborn> newborns_;
  uint32_t count_;
  Table<Process, &Process::by_pid> by_pid_;
  Table<Process, &Process::by_real_pid> by_real_pid_;
};

}  // namespace ahead
