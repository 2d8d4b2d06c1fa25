#include "run/runtime/loader/attributes.h"

#include <sys/prctl.h>

#include "run/runtime/kernel/signals.h"
#include "run/runtime/syscalls/limits.h"

namespace ahead::run {
namespace {

constexpr int kCapabilityCount = 64;
constexpr int kOfProcess = 1;  // IOPRIO_WHO_PROCESS, whose header is not valid C++

bool has(uint64_t set, int capability) { return set >> capability & 1; }

}  // namespace

void ProcessAttributes::capture(uint64_t signal_mask) {
  blocked_ = signal_mask & ~bit_of(SIGSYS);
  ignored_ = program().ignored;
  const itimerval stopped{};
  for (int which = 0; which < 3; which++) sys(SYS_setitimer, which, &stopped, &timers_[which]);
  for (int which = 0; which < RLIM_NLIMITS; which++)
    sys_prlimit64(0, which, nullptr, &limits_[which]);
  umask_ = program().umask;
  io_priority_ = sys(SYS_ioprio_get, kOfProcess, 0);
  scheduling_.save();
  capture_privileges();
}

void ProcessAttributes::capture_privileges() {
  sys(SYS_getresgid, &real_group_, &effective_group_, &saved_group_);
  group_count_ = sys(SYS_getgroups, kMostGroups, groups_);
  __user_cap_header_struct own{_LINUX_CAPABILITY_VERSION_3};
  sys(SYS_capget, &own, capabilities_);
  bounding_set_ = ambient_set_ = 0;
  for (int which = 0; which < kCapabilityCount; which++) {
    bounding_set_ |= uint64_t{sys(SYS_prctl, PR_CAPBSET_READ, which) == 1} << which;
    ambient_set_ |= uint64_t{sys(SYS_prctl, PR_CAP_AMBIENT, PR_CAP_AMBIENT_IS_SET, which) == 1}
                    << which;
  }
  secure_bits_ = sys(SYS_prctl, PR_GET_SECUREBITS);
  no_new_privileges_ = program().asked_for_no_new_privileges;
}

long ProcessAttributes::apply() const {
  for (int signal = 1; signal <= 64; signal++) {
    const SignalAction action{
        reinterpret_cast<void*>(ignored_ & bit_of(signal) ? SIG_IGN : SIG_DFL)};
    sys(SYS_rt_sigaction, signal, &action, 0, sizeof action.mask);
  }
  for (int which = 0; which < 3; which++) sys(SYS_setitimer, which, &timers_[which], 0);
  sys(SYS_umask, umask_);
  sys(SYS_ioprio_set, kOfProcess, 0, io_priority_);
  scheduling_.restore();
  for (int which = 0; which < RLIM_NLIMITS; which++)
    AHEAD_PASS(sys(SYS_setrlimit, which, &limits_[which]));
  return apply_privileges();
}

// The job began with our privileges. So whatever it could give up we can, and where we may not
// change something, it has not changed. Capabilities go last, since the other calls need them.
long ProcessAttributes::apply_privileges() const {
  if (group_count_ >= 0) sys(SYS_setgroups, group_count_, groups_);
  AHEAD_PASS(sys(SYS_setresgid, real_group_, effective_group_, saved_group_));
  for (int which = 0; which < kCapabilityCount; which++) {
    if (!has(bounding_set_, which) && sys(SYS_prctl, PR_CAPBSET_READ, which) == 1)
      AHEAD_PASS(sys(SYS_prctl, PR_CAPBSET_DROP, which));
  }
  if (secure_bits_ != sys(SYS_prctl, PR_GET_SECUREBITS))
    AHEAD_PASS(sys(SYS_prctl, PR_SET_SECUREBITS, secure_bits_));
  __user_cap_header_struct own{_LINUX_CAPABILITY_VERSION_3};
  AHEAD_PASS(sys(SYS_capset, &own, capabilities_));
  sys(SYS_prctl, PR_CAP_AMBIENT, PR_CAP_AMBIENT_CLEAR_ALL);
  for (int which = 0; which < kCapabilityCount; which++) {
    if (has(ambient_set_, which)) sys(SYS_prctl, PR_CAP_AMBIENT, PR_CAP_AMBIENT_RAISE, which);
  }
  return no_new_privileges_ ? sys(SYS_prctl, PR_SET_NO_NEW_PRIVS, 1) : 0;
}

void ProcessAttributes::allow_signals() const { set_signal_mask(blocked_); }

}  // namespace ahead::run
