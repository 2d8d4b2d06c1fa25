#include "run/supervisor/mappers.h"

#include "run/supervisor/start/region.h"

namespace ahead::run {

void remind_mappers() {
  job().processes.for_each([](Process& process) REQUIRES_JOB_LOCK {
    for (const Hold& hold : process.holds) {
      if (hold.description->mapped == Ino::none || process.is_outside) continue;
      process.has_recalls = true;
      return remind(process);
    }
  });
  job().journal.progress.notify();
}

bool have_mappers_moved() {
  bool have_all = true;
  job().processes.for_each([&](Process& process) REQUIRES_JOB_LOCK {
    const bool has_moved = process.mount_of_stores >= job().daemon.mounts;
    if (has_moved && std::exchange(process.is_woken_to_move, false) && process.stops_again)
      process.send(SIGSTOP);
    if (process.state != Process::State::running || process.is_outside || has_moved) return;
    have_all = false;
    // It sleeps until that child has found its program, for which the child needs the daemon.
    for (const Process& child : process.children) {
      if (child.spawning && child.waiting_for)
        abandon_job("the client daemon has stopped while a mapper was starting a program");
    }
    if (process.is_stopped && !std::exchange(process.stops_again, true)) {
      process.is_woken_to_move = process.told_of_continue = true;
      process.send(SIGCONT);
    }
  });
  return have_all;
}

}  // namespace ahead::run
