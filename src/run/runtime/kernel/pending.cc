#include "run/runtime/kernel/pending.h"

#include <sys/mman.h>

#include <bit>

#include "run/runtime/kernel/hexadecimal.h"
#include "run/runtime/kernel/signal_log.h"
#include "run/runtime/kernel/signals.h"
#include "run/runtime/kernel/spare_descriptors.h"

namespace ahead::run {
namespace {

// A rollback sends SIGCHLD afresh.
constexpr uint64_t kSaved = ~(bit_of(SIGSYS) | bit_of(SIGCHLD));

// Putting back a stop would discard a SIGCONT that had come meanwhile, and the other way round. One
// from outside need not be saved, so it is left in the kernel.
uint64_t worth_saving() {
  constexpr uint64_t kJobControl =
      bit_of(SIGCONT) | bit_of(SIGTSTP) | bit_of(SIGTTIN) | bit_of(SIGTTOU);
  return kSaved & ~(kJobControl & ~process().raised);
}

uint64_t pending_for_thread() {
  const OwnedFd file(open_own("/proc/thread-self/status", O_RDONLY));
  char text[2048];
  const std::string_view status(text, std::max(0L, sys(SYS_read, file.get(), text, sizeof text)));
  return hexadecimal_after("SigPnd:\t", status);
}

}  // namespace

// The kernel shows a signal only by giving it up, so all are taken and then put back.
void PendingSignals::save(bool with_shared) {
  uint64_t pending = 0;
  sys(SYS_rt_sigpending, &pending, sizeof pending);
  const uint64_t saved_set = worth_saving();
  if (!(pending & saved_set)) return;
  const long memory = sys(SYS_mmap, 0, kMaxPendingSignals * sizeof(Saved), PROT_READ | PROT_WRITE,
                          MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (memory < 0) return;
  saved_ = reinterpret_cast<Saved*>(memory);
  saved_as_ = program().real_pid;
  // A rollback must not find them gone meanwhile. A frozen thread cannot use JobLock.
  job().lock.acquire(saved_as_);
  for (const timespec at_once{}; count_ < kMaxPendingSignals; count_++) {
    const uint64_t own = pending_for_thread() & saved_set;
    const uint64_t wanted = own ? bit_of(std::countr_zero(own) + 1) : with_shared ? saved_set : 0;
    saved_[count_].for_thread = own != 0;
    if (sys(SYS_rt_sigtimedwait, &wanted, &saved_[count_].info, &at_once, sizeof wanted) < 0) break;
  }
  for (const Saved& saved : std::span(saved_, count_)) {
    queue_signal(saved.info, saved.for_thread);
    stop_cloning_if_sent_by_kill(saved.info);
  }
  unlock_job();
}

bool PendingSignals::has_new_real_time_signal() const {
  uint64_t pending = 0;
  sys(SYS_rt_sigpending, &pending, sizeof pending);
  for (const Saved& saved : std::span(saved_, count_)) pending &= ~bit_of(saved.info.si_signo);
  return (pending & ~kReservedSignals) >= bit_of(kFirstRealTimeSignal);
}

void PendingSignals::restore() {
  for (Saved& saved : std::span(saved_, count_)) {
    if (is_runtime_signal(saved.info)) continue;
    if (from_outside(saved.info, saved_as_)) continue;  // see signal_log.h
    if (names_sender(saved.info)) saved.info.si_pid = program().real_pid;
    queue_signal(saved.info, saved.for_thread);
  }
  forget();
}

void PendingSignals::forget() {
  if (saved_) sys(SYS_munmap, saved_, kMaxPendingSignals * sizeof(Saved));
  *this = {};
}

}  // namespace ahead::run
