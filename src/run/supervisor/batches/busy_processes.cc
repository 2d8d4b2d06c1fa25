#include "run/supervisor/batches/busy_processes.h"

#include "run/supervisor/undo/processor_limits.h"

namespace ahead::run {

Time BusyProcesses::dearest_checkpoint(Time now, Time least) {
  // On a crowded machine a busy process gets only a part of a core.
  const Time enough = (now - std::exchange(looked_at_, now)) / 8;
  std::map<pid_t, Time> used;
  Time dearest = 0;
  job().processes.for_each([&](const Process& one) {
    const Time cost = one.next_checkpoint.cost;
    if (cost <= least || one.state != Process::State::running || one.real_pid == 0 ||
        one.first_effect == 0 || !one.may_guess())
      return;
    const Time so_far = used[one.real_pid] = processor_time_of(one.real_pid);
    const auto before = used_.find(one.real_pid);
    if (before == used_.end() || so_far - before->second >= enough)
      dearest = std::max(dearest, cost);
  });
  used_ = std::move(used);
  return dearest;
}

}  // namespace ahead::run
