#include "run/runtime/syscalls/options.h"

#include <asm/ioctls.h>
#include <asm/prctl.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/prctl.h>

#include "run/runtime/syscalls/pass.h"
#include "run/runtime/syscalls/table.h"

namespace ahead::run {
namespace {

bool is_among(long option, std::initializer_list<int> listed) {
  return std::ranges::count(listed, static_cast<int>(option)) > 0;
}

bool is_setting_of_socket(int level, long name) {
  switch (level) {
    case SOL_SOCKET:
      return is_among(name, {SO_TYPE, SO_DOMAIN, SO_PROTOCOL, SO_ACCEPTCONN, SO_PEERCRED,
                             SO_PASSCRED, SO_SNDBUF, SO_RCVBUF, SO_SNDTIMEO, SO_RCVTIMEO, SO_LINGER,
                             SO_REUSEADDR, SO_REUSEPORT, SO_KEEPALIVE, SO_BROADCAST});
    case SOL_TCP:
      return is_among(name, {TCP_NODELAY, TCP_CORK, TCP_KEEPIDLE, TCP_KEEPINTVL, TCP_KEEPCNT});
    case SOL_IP:
      return is_among(name, {IP_TOS});
    case SOL_IPV6:
      return is_among(name, {IPV6_V6ONLY, IPV6_TCLASS});
    default:
      return false;
  }
}

bool is_harmless(const SyscallArgs& call) {
  constexpr int kInstallGuard = 102, kRemoveGuard = 103;  // advice of Linux 6.13
  const long* a = call.arguments;
  switch (call.number) {
    case SYS_prctl:
      return is_among(a[0], {PR_GET_NAME, PR_SET_NAME, PR_GET_DUMPABLE, PR_GET_TIMERSLACK,
                             PR_SET_TIMERSLACK, PR_GET_THP_DISABLE, PR_SET_THP_DISABLE, PR_SET_VMA,
                             PR_CAPBSET_READ, PR_GET_KEEPCAPS, PR_GET_SECUREBITS, PR_GET_SECCOMP});
    case SYS_arch_prctl:
      // glibc asks the last at each start, on RHEL and Ubuntu. No released kernel knows it.
      return is_among(a[0],
                      {ARCH_SET_FS, ARCH_GET_FS, ARCH_GET_CPUID, 0x3001 /* ARCH_CET_STATUS */});
    case SYS_madvise:
      return (static_cast<unsigned>(a[2]) <= kLastOrdinaryAdvice &&
              !is_among(a[2], {MADV_REMOVE})) ||
             is_among(a[2], {kInstallGuard, kRemoveGuard});
    case SYS_socket:
      return is_among(a[0], {AF_UNIX, AF_INET, AF_INET6, AF_NETLINK});
    case SYS_getsockopt:
      return is_setting_of_socket(static_cast<int>(a[1]), a[2]);
    case SYS_ioctl:
      return (a[1] >> 8 & 0xff) == 'T' && !is_among(a[1], {FIOASYNC});  // as isatty() asks
    default:
      return false;
  }
}

}  // namespace

long pass_by_option(const SyscallArgs& call) {
  if (!is_harmless(call)) AHEAD_PASS(wait_until_committed(rule_for(call.number)->name));
  return call_now(call);
}

}  // namespace ahead::run
