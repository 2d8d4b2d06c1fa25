#include "run/runtime/syscalls/zombies.h"

#include "run/runtime/kernel/kept_limits.h"
#include "run/runtime/kernel/pointers.h"

namespace ahead::run {
namespace {

constexpr int kNiceBias = 20;            // so that getpriority never returns a negative number
constexpr int kIoPriorityOfProcess = 1;  // <linux/ioprio.h> does not compile as C++
constexpr uint64_t kResetsOnFork = 1;    // among the flags of sched_getattr

// 0 if the call is not one that we answer.
pid_t process_named_by(const SyscallArgs& call) {
  const auto first = static_cast<pid_t>(call.arguments[0]);
  const auto second = static_cast<pid_t>(call.arguments[1]);
  switch (call.number) {
    case SYS_getpriority:
    case SYS_setpriority:
      return first == PRIO_PROCESS ? second : 0;
    case SYS_ioprio_get:
    case SYS_ioprio_set:
      return first == kIoPriorityOfProcess ? second : 0;
    case SYS_tgkill:
    case SYS_rt_tgsigqueueinfo:
      return first == second ? first : 0;
    case SYS_tkill:
    case SYS_rt_sigqueueinfo:
    case SYS_prlimit64:
    case SYS_sched_getaffinity:
    case SYS_sched_setaffinity:
    case SYS_sched_getscheduler:
    case SYS_sched_setscheduler:
    case SYS_sched_getparam:
    case SYS_sched_setparam:
    case SYS_sched_getattr:
    case SYS_sched_setattr:
      return first;
    default:
      return 0;
  }
}

long check_signal(long given) {
  const int signal = static_cast<int>(given);
  return signal < 0 || signal > 64 ? -EINVAL : 0;
}

// A change succeeds and is forgotten, since the process will never run again.
long answer_from(const LastSettings& settings, const SyscallArgs& call) {
  const long* a = call.arguments;
  const LastSettings::Scheduling& scheduling = settings.scheduling;
  switch (call.number) {
    case SYS_tkill:
    case SYS_rt_sigqueueinfo:
      return check_signal(a[1]);
    case SYS_tgkill:
    case SYS_rt_tgsigqueueinfo:
      return check_signal(a[2]);
    case SYS_prlimit64: {
      const auto which = static_cast<unsigned>(a[1]);
      if (which >= RLIM_NLIMITS) return -EINVAL;
      return give_if_wanted(reinterpret_cast<rlimit*>(a[3]), settings.limits[which]);
    }
    case SYS_sched_getaffinity: {
      // Only the kernel knows how long a set must be.
      const long size = sys(SYS_sched_getaffinity, 0, a[1], a[2]);
      AHEAD_PASS(size);
      const size_t known = std::min<size_t>(size, sizeof settings.processors);
      return give_bytes(reinterpret_cast<void*>(a[2]), &settings.processors, known) ?: size;
    }
    case SYS_sched_getscheduler:
      return scheduling.policy | (scheduling.flags & kResetsOnFork ? SCHED_RESET_ON_FORK : 0);
    case SYS_sched_getparam:
      return give_bytes(reinterpret_cast<void*>(a[1]), &scheduling.priority,
                        sizeof scheduling.priority);
    case SYS_sched_getattr:
      if (static_cast<unsigned>(a[2]) < sizeof scheduling) return -EINVAL;
      return give_bytes(reinterpret_cast<void*>(a[1]), &scheduling, sizeof scheduling);
    case SYS_getpriority:
      return kNiceBias - scheduling.nice;
    default:
      return 0;
  }
}

}  // namespace

long answer_for_zombie(const SyscallArgs& call) {
  const pid_t pid = process_named_by(call);
  if (pid <= 0) return -ESRCH;
  LastSettings settings;
  AHEAD_PASS(with_job_lock([&]() REQUIRES_JOB_LOCK -> long {
    Process* named = job().processes.find(pid);
    if (!named) return -ESRCH;
    if (!named->life.observe(actor())) return need_checkpoint();
    if (named->state != Process::State::exited) return -ESRCH;
    settings = named->last_settings;
    for (int which = 0; which < RLIM_NLIMITS; which++)
      settings.limits[which] = limit_for_program(which, settings.limits[which], named->limits);
    return 0;
  }));
  return await_verdict() ?: answer_from(settings, call);
}

}  // namespace ahead::run
