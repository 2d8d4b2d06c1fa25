#include "run/runtime/checkpoint/child_checkpoint.h"

#include "run/policy/checkpoints.h"
#include "run/runtime/checkpoint/checkpoint.h"
#include "run/runtime/checkpoint/usage.h"
#include "run/runtime/kernel/signals.h"
#include "run/runtime/kernel/waiting.h"

namespace ahead::run {
namespace {

constexpr Time kLongestWait = kMillisecond;

// A bare fork copies all that matters of it, and outsiders cannot tell that a clone lives.
bool is_plain() {
  const Program& mine = program();
  return mine.unclonable == CloneObstacle::none && !mine.borrows_memory && !mine.is_threaded() &&
         !touches_outside();
}

}  // namespace

Checkpoint* reserve_child_checkpoint(Process& child, uint64_t bytes) {
  uint8_t& due = process().child_checkpoints_due;
  child.is_copy_of_parent = true;
  child.child_checkpoints_due = due;
  if (due == 0 || !is_plain() || job().processes.are_pids_scarce() ||
      !parent_makes_checkpoint(job().settings.policies, job().has_spare_cores, bytes))
    return nullptr;
  due--;
  Checkpoint* checkpoint = reserve_checkpoint(child, bytes + kProcessCost);
  if (checkpoint) checkpoint->form = Checkpoint::Form::made_by_parent;
  return checkpoint;
}

bool fork_child_checkpoint(Checkpoint& checkpoint) {
  Process& child = *checkpoint.process;
  const bool reaps_automatically = process().reaps_automatically;
  const long pid = clone_for(checkpoint.pid);
  if (pid < 0) {
    const JobLock lock;
    child.remove_checkpoint(checkpoint);
  }
  if (pid != 0) return false;
  program().process = program().actor = &child;
  park();
  child.raised = 0;
  child.reaps_automatically = reaps_automatically;
  publish_actions();
  return true;
}

bool await_checkpoint_from_parent() {
  const auto is_on_its_way = [] {
    const Checkpoint* newest = __atomic_load_n(&actor().checkpoint, __ATOMIC_RELAXED);
    return newest && newest->form == Checkpoint::Form::made_by_parent && newest->awaits_fork();
  };
  if (!actor().is_copy_of_parent) return false;
  for (const Time start = read_clock(); is_on_its_way() && read_clock() - start < kLongestWait;)
    sys(SYS_sched_yield);
  const JobLock lock;
  return actor().may_guess();
}

}  // namespace ahead::run
