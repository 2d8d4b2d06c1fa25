#include "run/runtime/mm/write_protection.h"

#include <linux/futex.h>

#include "run/runtime/kernel/pointers.h"
#include "run/runtime/kernel/signals.h"

namespace ahead::run {
namespace {

Mapping* writable_mapping_at(const void* address) {
  const std::span<Mapping> found = mappings_in(address, 1);
  return !found.empty() && found[0].shows_stores() ? found.data() : nullptr;
}

void set_writable(bool writable) {
  for (const Mapping& mapping : all_mappings()) {
    if (!mapping.shows_stores()) continue;
    sys(SYS_mprotect, mapping.start, mapping.length,
        writable ? mapping.protection : (mapping.protection & ~PROT_WRITE) | PROT_READ);
  }
  program().mappings->is_write_protected = !writable;
}

// The list is empty when it leads back to its head.
bool holds_robust_mutex(Thread& one) {
  void*& list = one.frozen.robust_list;
  if (!list) sys(SYS_get_robust_list, one.real_tid, &list, &one.frozen.robust_list_bytes);
  const auto* head = static_cast<const robust_list_head*>(list);
  return head && readable(head) && (head->list.next != &head->list || head->list_op_pending);
}

bool could_wait_at_faults() {
  const Program& mine = program();
  if (mine.calls_outside > 0 || mine.ignored & kMemoryFaults) return false;
  for (const Thread& one : mine.threads) {
    if (one.call_may_store || one.blocks_faults || writable_mapping_at(one.clear_tid)) return false;
  }
  return std::ranges::none_of(all_mappings(), [](const Mapping& one) {
    return one.shows_stores() &&
           (one.must_stay_writable || !is_in_arena(one.end() - 1) || !is_in_arena(one.start));
  });
}

// A JVM's compiler threads store to its counters all the time. If each such store held up the main
// thread's next call, that would pay a round trip for each guess. So a thread that faults first
// waits without the Program's lock. It does so only for a while, since another thread may go on
// guessing until it has seen this very store.
void let_other_threads_run_ahead() {
  constexpr Time kLongestDelay = kSecond;
  const Time deadline = read_clock() + kLongestDelay;
  while (program().is_threaded() && program().mappings->is_write_protected &&
         !thread().interrupted && read_clock() < deadline) {
    EventCount::Ticket ticket;
    {
      const JobLock lock;
      if (is_committed()) return;
      job().journal.ask_to_close_batch(Journal::Urgency::urgent);
      ticket = job().journal.progress.prepare_wait();
    }
    constexpr timespec kTimeout = to_span(kLongestDelay);
    const Time start = read_clock();
    sleep_in(syscall_args(SYS_futex, ticket.word, FUTEX_WAIT, ticket.value, &kTimeout));
    job().statistics.waits["storing in shared memory"].total += read_clock() - start;
  }
}

}  // namespace

bool protect_from_stores() {
  if (!mapping_summary().shows_stores || program().mappings->is_write_protected) return true;
  if (!could_wait_at_faults()) return false;
  set_writable(false);
  // Only now can no other thread take such a mutex.
  for (Thread& one : program().threads) {
    if (holds_robust_mutex(one)) return set_writable(true), false;
  }
  return true;
}

long allow_stores() {
  if (!program().mappings || !program().mappings->is_write_protected) return 0;
  stop_lock_free_stats();
  AHEAD_PASS(wait_until_committed("storing in shared memory"));
  set_writable(true);
  return 0;
}

void allow_stores_now() {
  if (program().mappings && program().mappings->is_write_protected) retry_on_restart(allow_stores);
}

bool prepare_for_stores_by(const SyscallArgs& call) {
  constexpr long kNeverStore[] = {SYS_write, SYS_pwrite64, SYS_mmap, SYS_munmap, SYS_msync};
  // These find their buffers through other memory. So may a call that is left to the kernel, which
  // call_outside() sees to.
  constexpr long kIndirect[] = {SYS_readv, SYS_preadv, SYS_preadv2, SYS_recvmsg, SYS_recvmmsg};
  // The fast path pushes on the program's stack as it leaves, with faults blocked.
  if (Mapping* stack = writable_mapping_at(reinterpret_cast<void*>((*thread().frame)[REG_RSP]))) {
    stack->must_stay_writable = true;
    allow_stores_now();
  }
  if (std::ranges::count(kNeverStore, call.number) > 0) return false;
  const auto points_there = [](long argument) {
    return writable_mapping_at(reinterpret_cast<void*>(argument)) != nullptr;
  };
  // A new thread's stack is given by its end.
  if (Mapping* stack = writable_mapping_at(reinterpret_cast<char*>(call.arguments[1]) - 1);
      stack && call.number == SYS_clone) {
    stack->must_stay_writable = true;
  } else if (std::ranges::none_of(call.arguments, points_there) &&
             std::ranges::count(kIndirect, call.number) == 0) {
    return false;
  }
  allow_stores_now();
  return true;
}

bool handle_store_fault(int signal, const siginfo_t& info) {
  constexpr greg_t kWasWrite = 2;
  if (signal != SIGSEGV || info.si_code != SEGV_ACCERR || !program().mappings ||
      !((*thread().frame)[REG_ERR] & kWasWrite) || !writable_mapping_at(info.si_addr))
    return false;
  let_other_threads_run_ahead();
  allow_stores_now();  // unless another thread has done so since the fault
  return true;
}

}  // namespace ahead::run
