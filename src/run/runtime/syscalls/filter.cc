// Assembles the seccomp filters that decide which system calls are trapped.
#include <linux/audit.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/mman.h>
#include <sys/prctl.h>

#include "run/runtime/kernel/upcalls.h"
#include "run/runtime/mm/mappings.h"
#include "run/runtime/syscalls/mutexes.h"
#include "run/runtime/syscalls/options.h"
#include "run/runtime/syscalls/table.h"

extern "C" const char __executable_start[];

namespace ahead::run {
namespace {

using enum Rule::Treatment;

constexpr uint32_t kOnMemory[] = {SYS_munmap, SYS_mprotect, SYS_pkey_mprotect, SYS_msync};

class Filter {
 public:
  void load(size_t offset) {
    add(BPF_STMT(BPF_LD | BPF_W | BPF_ABS, static_cast<uint32_t>(offset)));
  }
  void keep_bits(uint32_t bits) { add(BPF_STMT(BPF_ALU | BPF_AND | BPF_K, bits)); }
  // Two instructions: the upper half, rounded down to the size of the arena.
  void load_place_of_argument(size_t which, uint64_t arena_bytes = kArenaBytes) {
    load(offsetof(seccomp_data, args) + 8 * which + 4);
    keep_bits(~uint32_t{static_cast<uint32_t>(arena_bytes >> 32) - 1});
  }
  void give(uint32_t action) { add(BPF_STMT(BPF_RET | BPF_K, action)); }
  // The next `count` instructions run only if what was loaded is, or is not, `value`.
  void when(uint32_t value, uint8_t count) {
    add(BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, value, 0, count));
  }
  void when_at_most(uint32_t value, uint8_t count) {
    add(BPF_JUMP(BPF_JMP | BPF_JGT | BPF_K, value, count, 0));
  }
  void unless(uint32_t value, uint8_t count) {
    add(BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, value, count, 0));
  }

  // The runtime's own calls come from its first huge page, which layout.ld checks.
  void trap_unless_from_runtime() {
    const auto start = reinterpret_cast<uint64_t>(__executable_start);
    load(offsetof(seccomp_data, instruction_pointer) + 4);
    when(start >> 32, 4);
    load(offsetof(seccomp_data, instruction_pointer));
    keep_bits(~uint32_t{kHugePage - 1});
    when(static_cast<uint32_t>(start), 1);
    give(SECCOMP_RET_ALLOW);
    give(SECCOMP_RET_TRAP);
  }

  long install() {
    const sock_fprog whole{count_, instructions_};
    AHEAD_PASS(sys(SYS_prctl, PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0));
    return sys(SYS_seccomp, SECCOMP_SET_MODE_FILTER,
               SECCOMP_FILTER_FLAG_SPEC_ALLOW | SECCOMP_FILTER_FLAG_TSYNC |
                   SECCOMP_FILTER_FLAG_TSYNC_ESRCH,
               &whole);
  }

 private:
  void add(sock_filter instruction) {
    AHEAD_CHECK(count_ < std::size(instructions_));
    instructions_[count_++] = instruction;
  }

  sock_filter instructions_[512];
  unsigned short count_ = 0;
};

}  // namespace

long install_filter() {
  Filter filter;
  filter.load(offsetof(seccomp_data, arch));
  filter.unless(AUDIT_ARCH_X86_64, 1);
  filter.give(SECCOMP_RET_ERRNO | ENOSYS);
  // The number comes first, so that the kernel can remember what is always allowed.
  filter.load(offsetof(seccomp_data, nr));
  constexpr uint32_t kCommonest[] = {
      SYS_rt_sigprocmask, SYS_newfstatat, SYS_close,        SYS_pread64,      SYS_fcntl,
      SYS_openat,         SYS_mmap,       SYS_rt_sigaction, SYS_rt_sigreturn, SYS_epoll_wait,
      SYS_clock_gettime,  SYS_fstat,      SYS_prlimit64,    SYS_getrlimit,    SYS_readlinkat};
  const auto untrapped_count = std::ranges::count(all_rules(), untrapped, &Rule::treatment);
  auto storing = std::ranges::count(all_rules(), true, &Rule::stores);
  constexpr size_t kOperationsLength = 3 + std::size(kTrappedFutexOperations);
  constexpr size_t kFutexLength = 3 + kOperationsLength + 1;
  constexpr size_t kPointers = 5, kPointersLength = 3 * kPointers + 1;
  constexpr size_t kRandomLength = 3;
  const size_t table_length = 2 * untrapped_count - storing + kPointersLength;
  size_t to_skip = std::size(kCommonest) + 1 + kFutexLength + 1 + kRandomLength + table_length;
  if (to_skip > UINT8_MAX) return -E2BIG;
  for (const uint32_t number : kCommonest) filter.unless(number, --to_skip);
  filter.when(SYS_futex, kFutexLength);
  // A futex in memory that the runtime may have protected is trapped whatever the operation.
  filter.load_place_of_argument(0);
  filter.unless(kArena >> 32, kOperationsLength);
  filter.load(offsetof(seccomp_data, args[1]));
  filter.keep_bits(FUTEX_CMD_MASK);
  for (size_t left = std::size(kTrappedFutexOperations); left > 0; left--)
    filter.unless(kTrappedFutexOperations[left - 1], left);
  filter.give(SECCOMP_RET_ALLOW);
  filter.load(offsetof(seccomp_data, nr));
  // No signal shortens a request for up to this many bytes.
  constexpr uint32_t kRandomAtOnce = 256;
  filter.when(SYS_getrandom, kRandomLength);
  filter.load(offsetof(seccomp_data, args[1]));
  filter.when_at_most(kRandomAtOnce, 1 + table_length);
  filter.load(offsetof(seccomp_data, nr));
  for (const Rule& rule : all_rules()) {
    if (rule.treatment != untrapped || rule.stores) continue;
    filter.when(rule.number, 1);
    filter.give(SECCOMP_RET_ALLOW);
  }
  for (const Rule& rule : all_rules()) {
    if (!rule.stores) continue;
    --storing > 0 ? filter.unless(rule.number, storing) : filter.when(rule.number, kPointersLength);
  }
  for (size_t i = 0; i < kPointers; i++) {
    filter.load_place_of_argument(i);
    filter.unless(kArena >> 32, kPointersLength - 3 * (i + 1));
  }
  filter.give(SECCOMP_RET_ALLOW);
  constexpr size_t kAdviceLength = 5 + std::size(kAdviceAboutFork);
  constexpr size_t kMapLength = 8;
  filter.load_place_of_argument(0);
  filter.unless(kArena >> 32, 1 + 2 * std::size(kOnMemory) + 1 + kAdviceLength + 1 + kMapLength);
  filter.load(offsetof(seccomp_data, nr));
  for (const uint32_t number : kOnMemory) {
    filter.when(number, 1);
    filter.give(SECCOMP_RET_ALLOW);
  }
  filter.when(SYS_madvise, kAdviceLength);
  filter.load(offsetof(seccomp_data, args[2]));
  filter.when_at_most(kLastOrdinaryAdvice, 2 + std::size(kAdviceAboutFork));
  filter.unless(MADV_REMOVE, 1 + std::size(kAdviceAboutFork));
  for (size_t left = std::size(kAdviceAboutFork); left > 0; left--)
    filter.unless(kAdviceAboutFork[left - 1], left);
  filter.give(SECCOMP_RET_ALLOW);
  filter.load(offsetof(seccomp_data, nr));
  // An address of the program's choice may lie just beyond its break: see mm/huge_heaps.h.
  filter.when(SYS_mmap, kMapLength);
  filter.load(offsetof(seccomp_data, args[3]));
  filter.keep_bits(MAP_ANONYMOUS | MAP_SHARED);
  filter.when(MAP_ANONYMOUS, 5);
  filter.load(offsetof(seccomp_data, args[0]));
  filter.when(0, 3);
  filter.load(offsetof(seccomp_data, args[0]) + 4);
  filter.when(0, 1);
  filter.give(SECCOMP_RET_ALLOW);
  filter.load(offsetof(seccomp_data, nr));

  // Only a clock that names a process needs us, until a rollback: see trap_processor_clocks().
  constexpr clockid_t kPlainClocks[] = {CLOCK_REALTIME,           CLOCK_MONOTONIC,
                                        CLOCK_MONOTONIC_RAW,      CLOCK_BOOTTIME,
                                        CLOCK_PROCESS_CPUTIME_ID, CLOCK_THREAD_CPUTIME_ID};
  filter.when(SYS_clock_gettime, 1 + 2 * std::size(kPlainClocks));
  filter.load(offsetof(seccomp_data, args[0]));
  for (const clockid_t clock : kPlainClocks) {
    filter.when(clock, 1);
    filter.give(SECCOMP_RET_ALLOW);
  }

  filter.trap_unless_from_runtime();
  return filter.install();
}

// Where filters differ, the kernel takes the stricter one's word.
long trap_all_memory_calls() {
  if (program().traps_all_memory_calls) return 0;
  Filter filter;
  filter.load(offsetof(seccomp_data, nr));
  for (size_t left = std::size(kOnMemory); left > 0; left--)
    filter.unless(kOnMemory[left - 1], left + 4);
  filter.when(SYS_mmap, 3);
  filter.load(offsetof(seccomp_data, args[3]));
  filter.keep_bits(MAP_FIXED);
  filter.unless(MAP_FIXED, 1);
  filter.give(SECCOMP_RET_ALLOW);
  filter.trap_unless_from_runtime();
  AHEAD_PASS(filter.install());
  program().traps_all_memory_calls = true;
  program().note_untracked_state();
  return 0;
}

long trap_wide_arena() {
  if (program().traps_wide_arena) return 0;
  constexpr uint32_t kOthers[] = {SYS_futex, SYS_madvise, SYS_mmap};
  constexpr size_t kPointers = 5;
  size_t left = std::size(kOnMemory) + std::size(kOthers) +
                std::ranges::count(all_rules(), true, &Rule::stores);
  Filter filter;
  filter.load(offsetof(seccomp_data, nr));
  for (const uint32_t number : kOnMemory) filter.unless(number, left--);
  for (const uint32_t number : kOthers) filter.unless(number, left--);
  for (const Rule& rule : all_rules()) {
    if (rule.stores) filter.unless(rule.number, left--);
  }
  filter.give(SECCOMP_RET_ALLOW);
  for (size_t i = 0; i < kPointers; i++) {
    filter.load_place_of_argument(i, kWideArenaBytes);
    filter.unless(kWideArena >> 32, 3 * (kPointers - i - 1) + 1);
  }
  filter.give(SECCOMP_RET_ALLOW);
  filter.trap_unless_from_runtime();
  AHEAD_PASS(filter.install());
  program().traps_wide_arena = true;
  program().note_untracked_state();
  return 0;
}

void trap_processor_clocks() {
  // Installed only once, since filters are inherited and their total length is limited. To an
  // invalid clock this one answers EEXIST, where the kernel says EINVAL.
  constexpr clockid_t kProbe = 0x7ffffffe;
  if (timespec unused; sys(SYS_clock_gettime, kProbe, &unused) == -EEXIST) return;
  Filter filter;
  filter.load(offsetof(seccomp_data, arch));
  filter.when(AUDIT_ARCH_X86_64, 7);
  filter.load(offsetof(seccomp_data, nr));
  filter.when(SYS_clock_gettime, 5);
  filter.load(offsetof(seccomp_data, args[0]));
  filter.when(kProbe, 1);
  filter.give(SECCOMP_RET_ERRNO | EEXIST);
  filter.unless(CLOCK_PROCESS_CPUTIME_ID, 2);
  filter.unless(CLOCK_THREAD_CPUTIME_ID, 1);
  filter.give(SECCOMP_RET_ALLOW);
  filter.trap_unless_from_runtime();
  AHEAD_CHECK(filter.install() == 0);
}

}  // namespace ahead::run
