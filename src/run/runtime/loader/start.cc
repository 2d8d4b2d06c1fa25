// Where the runtime starts, in place of every program of a job.
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/signalfd.h>

#include "run/runtime/checkpoint/usage.h"
#include "run/runtime/kernel/huge_code.h"
#include "run/runtime/kernel/relay.h"
#include "run/runtime/kernel/signal_log.h"
#include "run/runtime/kernel/signals.h"
#include "run/runtime/kernel/upcalls.h"
#include "run/runtime/loader/first.h"
#include "run/runtime/loader/load.h"
#include "run/runtime/loader/plain_program.h"
#include "run/runtime/loader/restart.h"
#include "run/runtime/syscalls/table.h"
#include "run/state/witness.h"

namespace ahead::run {
namespace {

// It calls nothing far away: see use_huge_code().
[[gnu::always_inline]] inline bool attach_to_job() {
  const long shared = sys(SYS_mmap, kJobAddress, kJobBytes, PROT_READ | PROT_WRITE,
                          MAP_SHARED | MAP_FIXED_NOREPLACE, kJobFd, 0);
  if (shared < 0 || job().settings.job_size != sizeof(Job)) return false;
  use_huge_code();
  return true;
}

bool attach_to_cache(Program& mine) {
  const long index = sys(SYS_mmap, kIndexAddress, job().settings.index_bytes, PROT_READ,
                         MAP_SHARED | MAP_FIXED_NOREPLACE, kIndexFd, 0);
  mine.supervisor = job().settings.supervisor;
  mine.cache = FollowedCache(reinterpret_cast<void*>(index));
  return index >= 0;
}

// The kernel signals a group's newest member first, so the copy is there before the question.
[[noreturn]] void bear_witness() {
  sys(SYS_prctl, PR_SET_NAME, kWitnessName);
  for (signalfd_siginfo theirs{}; sys(SYS_read, 0, &theirs, sizeof theirs) == sizeof theirs;) {
    const uint64_t set = bit_of(static_cast<int>(theirs.ssi_signo));
    siginfo_t ours{};
    const timespec at_once{};
    const bool has_copy =
        sys(SYS_rt_sigtimedwait, &set, &ours, &at_once, sizeof set) > 0 &&
        (theirs.ssi_pid == kAnySender || ours.si_pid == static_cast<pid_t>(theirs.ssi_pid));
    sys(SYS_write, 0, &has_copy, sizeof has_copy);
  }
  sys(SYS_exit_group, 0);
  __builtin_unreachable();
}

[[noreturn]] void run_alone(const InitialStack& stack) {
  if (stack.top[0] == 2 && std::string_view(stack.arguments[1]) == kWitnessOption) bear_witness();
  if (stack.top[0] == 2 && std::string_view(stack.arguments[1]) == kLauncherOption)
    launch_plain_program();
  if (stack.top[0] == 2 && std::string_view(stack.arguments[1]) == kRelayOption) run_relay();
  if (stack.top[0] == 2 && std::string_view(stack.arguments[1]) == "--list-calls") {
    print_table();
    sys(SYS_exit_group, 0);
  }
  constexpr std::string_view kWhy =
      "ahead-runtime: cannot map the job's memory. Only `ahead run` of the same version starts "
      "this program, and it "
      "needs 4 GiB of address space.\n";
  sys(SYS_write, 2, kWhy.data(), kWhy.size());
  sys(SYS_exit_group, 126);
  __builtin_unreachable();
}

}  // namespace

extern "C" [[gnu::used, gnu::section(".text.startup"), noreturn]] void start_runtime(long* top) {
  const bool has_job = attach_to_job();
  const InitialStack stack(top);
  begin_first_thread();
  Program& mine = program();
  if (!has_job || !attach_to_cache(mine)) run_alone(stack);
  mine.real_pid = thread().real_tid = static_cast<pid_t>(sys(SYS_getpid));
  Launch launch;
  const bool continues = receive_handoff(launch);
  const std::optional<Launch::Again> again = launch.again;
  if (again) {
    mine.used_before = again->used;
    trap_processor_clocks();
    process().raised = again->raised;
    process().reaps_automatically = again->reaps_automatically;
  }
  thread().tid = process().pid;
  thread().used_before = processor_time(mine.used_before);
  if (!continues) begin_signals();
  take_over_signals();
  const uint64_t mask = continues ? launch.signal_mask : job().settings.signal_mask;
  thread().shared_signals.blocked = mask & kSharedSignals;
  Frame frame{.mask = real_mask(mask)};
  enter_runtime(frame);
  if (!continues) start_first_program(stack);
  if (again) {
    plan_redelivery();
    start_redelivery();
  }
  if (launch.plain != PlainKind::none) leave_job(launch, stack);
  checkpoint_before_loading(launch, stack);
  load_and_enter(launch, stack);
}

}  // namespace ahead::run
