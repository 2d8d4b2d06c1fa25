#include "run/runtime/mm/guarded.h"

#include <sys/mman.h>

#include <algorithm>

#include "run/runtime/mm/borrowed.h"
#include "run/runtime/mm/shared_memory.h"

namespace ahead::run {
namespace {

void protect(int protection) {
  for (const Borrowed& mapping : std::span(program().borrowed, program().borrowed_count)) {
    sys(SYS_mprotect, mapping.address, mapping.length, protection);
  }
}

// Some calls find their buffers through other memory.
bool may_store(const SyscallArgs& call) {
  constexpr long kIndirect[] = {SYS_readv,   SYS_preadv,   SYS_preadv2,
                                SYS_recvmsg, SYS_recvmmsg, SYS_process_vm_readv};

  const bool only_reads = call.number == SYS_write || call.number == SYS_pwrite64;
  return !only_reads && (std::ranges::count(kIndirect, call.number) > 0 ||
                         std::ranges::any_of(call.arguments, is_in_borrowed_place));
}

}  // namespace

void guard_shared_memory() {
  Program& mine = program();
  if (mine.is_guarded || mine.storing_calls > 0 || mine.ignored & kMemoryFaults) return;

  for (const Thread& one : mine.threads) {
    if (one.blocks_faults) return;
  }
  const std::span all(mine.borrowed, mine.borrowed_count);
  const auto is_guardable = [](const Borrowed& one) { return one.is_semaphore && !one.loan; };
  if (!std::ranges::all_of(all, is_guardable) || count_writable_shared_mappings() != all.size())
    return;
  protect(PROT_READ);
  mine.is_guarded = true;
}

long unguard() {
  if (!program().is_guarded) return 0;
  stop_lock_free_stats();
  AHEAD_PASS(wait_until_committed("storing in shared memory"));
  protect(PROT_READ | PROT_WRITE);
  program().is_guarded = false;
  note_shared_memory(true);
  return 0;
}

// Another thread may have made it writable since the fault.
bool permit_store(int signal, const siginfo_t& info) {
  constexpr greg_t kWasWrite = 2;
  const auto holds_it = [&](const Borrowed& mapping) {
    return static_cast<size_t>(static_cast<char*>(info.si_addr) - mapping.address) < mapping.length;
  };
  if (signal != SIGSEGV || info.si_code != SEGV_ACCERR ||
      !((*thread().frame)[REG_ERR] & kWasWrite) || !is_in_borrowed_place(as_word(info.si_addr)))
    return false;
  // If the mapping has just been dropped, only a second try can tell.
  if (std::ranges::none_of(std::span(program().borrowed, program().borrowed_count), holds_it))
    return std::exchange(thread().refused_store, info.si_addr) != info.si_addr;
  return unguard_anyhow(), true;
}

void StoringCall::begin(const SyscallArgs& call) {
  stores_ = may_store(call);
  program().storing_calls += stores_;
  if (stores_) unguard_anyhow();
}

}  // namespace ahead::run
