#include "run/runtime/syscalls/semaphores.h"

#include <sys/sem.h>

#include "run/runtime/kernel/pointers.h"
#include "run/runtime/syscalls/pass.h"

namespace ahead::run {

long sys_semop(const SyscallArgs& call) {
  const std::span steps(reinterpret_cast<const sembuf*>(call.arguments[1]),
                        static_cast<unsigned>(call.arguments[2]));
  AHEAD_PASS(pass(call, "", "a semaphore"));
  if (!readable(steps.data(), steps.size())) return 0;
  program().undoes_semaphores |= std::ranges::any_of(
      steps, [](const sembuf& step) { return step.sem_flg & SEM_UNDO && step.sem_op != 0; });
  return 0;
}

}  // namespace ahead::run
