#include "run/runtime/loader/restart.h"

#include "run/runtime/checkpoint/checkpoint.h"
#include "run/runtime/checkpoint/kernel_state.h"
#include "run/runtime/checkpoint/usage.h"
#include "run/runtime/checkpoint/zygote.h"
#include "run/state/handoff.h"

namespace ahead::run {
namespace {

// More would be copied for too long under the job's lock.
constexpr size_t kMostStringBytes = 64 * kKiB;

void start_again(Handoff& handoff) {
  const std::span<const char*> words = scratch<const char*>(handoff.string_bytes + 2);
  size_t count = 0;
  const char* strings = handoff.strings();
  for (const char* next = strings; next < strings + handoff.string_bytes;
       next += strlen(next) + 1) {
    words[count++] = next;
    if (count == handoff.argument_count) words[count++] = nullptr;
  }
  words[count] = nullptr;
  sys(SYS_execveat, kRuntimeFd, "", words.data(), &words[handoff.argument_count + 1],
      AT_EMPTY_PATH);
  die("cannot start a program again after a rollback");
}

std::span<char> command_line(const InitialStack& stack) {
  const std::string_view line = stack.command_line();
  return {const_cast<char*>(line.data()), line.size()};
}

}  // namespace

void checkpoint_before_loading(Launch& launch, const InitialStack& stack) {
  if (launch.program_fd < 0) return;
  if (program().touches_outside && holds_nothing_outside(launch.program_fd))
    program().touches_outside = false;
  // For a clone of a zygote, start_runtime() has just brought this back.
  process().past_usage.resources = program().used_before;
  if (actor().may_guess() || job().processes.are_pids_scarce() ||
      !job().processes.relays.has_room_for(process()))
    return;
  uint64_t pending = 0;
  sys(SYS_rt_sigpending, &pending, sizeof pending);
  const std::string_view strings = stack.strings();
  const bool copyable = !pending && !strings.empty() && strings.size() <= kMostStringBytes;
  KernelState state;
  if (!copyable || !has_policy(Policy::zygotes) || !state.read(launch.program_fd))
    return checkpoint_in_advance(true);

  launch.again = {own_usage(), process().raised, process().reaps_automatically};
  Checkpoint* checkpoint;
  Zygote* found;
  job().bulk.touch_next(sizeof(Handoff) + strings.size() + kKiB);
  {
    const JobLock lock;
    checkpoint = reserve_checkpoint(actor(), strings.size() + 4 * kKiB);
    if (!checkpoint) return;
    found = find_zygote(state);
    use_zygote(*checkpoint, found ? *found : add_zygote(state, 2 * kProcessCost),
               reserve_handoff(launch, strings));
  }
  checkpoint->start->argument_count = stack.top[0];
  fill_handoff(*checkpoint->start, launch, strings);
  if (found || fork_zygote(*checkpoint->zygote, command_line(stack), start_again)) return;
  const JobLock lock;
  actor().remove_checkpoint(*checkpoint);
}

}  // namespace ahead::run
