#include "run/runtime/syscalls/semaphores.h"

#include <sys/sem.h>

#include "run/runtime/kernel/pointers.h"
#include "run/runtime/syscalls/pass.h"

namespace ahead::run {
namespace {

void count_step(int set, const sembuf& step) {
  const auto is_it = [&](const SemaphoreSum& one) {
    return one.sum != 0 && one.set == set && one.number == step.sem_num;
  };
  auto& sums = program().semaphore_sums;
  SemaphoreSum* found = std::ranges::find_if(sums, is_it);
  if (found == std::end(sums)) found = std::ranges::find(sums, 0, &SemaphoreSum::sum);
  if (found == std::end(sums)) {
    program().needs_real_process = CloneObstacle::semaphore_to_undo;
    return;
  }
  *found = {set, step.sem_num, found->sum + step.sem_op};
}

}  // namespace

long sys_semop(const SyscallArgs& call) {
  const std::span steps(reinterpret_cast<const sembuf*>(call.arguments[1]),
                        static_cast<unsigned>(call.arguments[2]));
  AHEAD_PASS(pass(call, "", "a semaphore"));
  if (!readable(steps.data(), steps.size())) return 0;
  for (const sembuf& step : steps) {
    if (step.sem_flg & SEM_UNDO && step.sem_op != 0)
      count_step(static_cast<int>(call.arguments[0]), step);
  }
  return 0;
}

}  // namespace ahead::run
