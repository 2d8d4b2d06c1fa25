#include <linux/audit.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/mman.h>
#include <sys/prctl.h>

#include "run/runtime/arch/sites.h"
#include "run/runtime/kernel/handler_frame.h"
#include "run/runtime/kernel/sent_signals.h"
#include "run/runtime/kernel/shared_signals.h"
#include "run/runtime/kernel/signals.h"
#include "run/runtime/kernel/stall.h"
#include "run/runtime/mm/access.h"
#include "run/runtime/mm/mappings.h"
#include "run/runtime/syscalls/arguments.h"
#include "run/runtime/syscalls/hand_over.h"
#include "run/runtime/syscalls/inner_account.h"
#include "run/runtime/syscalls/mutexes.h"
#include "run/runtime/syscalls/pass.h"
#include "run/runtime/syscalls/table.h"
#include "run/runtime/syscalls/transfers.h"
#include "run/runtime/syscalls/zombies.h"
#include "run/runtime/vfs/leased_reads.h"
#include "run/runtime/vfs/lock_free_stat.h"
#include "run/runtime/vfs/snapshots.h"

extern "C" const char __executable_start[];

namespace ahead::run {
namespace {

using enum Rule::Treatment;

constexpr uint32_t kOnMemory[] = {SYS_munmap, SYS_mprotect, SYS_pkey_mprotect, SYS_msync};
constexpr long kFirstX32Call = 0x4000'0000;

// Whether the call reads Program::pinned or writes elsewhere, and so learns nothing new.
bool only_copies_pinned(const SyscallArgs& call) {
  const Ino pinned = program().pinned.ino;
  if (pinned == Ino::none) return true;
  const auto is_pinned = [&](int argument) {
    return descriptor(static_cast<int>(call.arguments[argument])).ino == pinned;
  };
  if (call.number == SYS_copy_file_range) return is_pinned(0) && !is_pinned(2);
  return call.number == SYS_read ? is_pinned(0) : call.number == SYS_write && !is_pinned(0);
}

long apply_rule(const SyscallArgs& call) {
  if (call.number == kInsideJobCall) {
    program().leaves_at_exec = call.arguments[0] != 0;
    return 0;
  }
  if (call.number == kInnerAccountCall) return sys_inner_account(call.arguments[0]);
  const Rule* rule = rule_for(call.number);
  if (!rule) program().note_untracked_state();
  if (!rule) return call.number >= kFirstX32Call ? -ENOSYS : pass(call, "", "another system call");
  AHEAD_PASS(check_arguments(call));
  if (reads_deleted_snapshot(call)) return -ESTALE;
  if (rule->handle) {
    const long result = rule->handle(call);
    return result >= 0 && reads_deleted_snapshot(call) ? -ESTALE : result;
  }
  if (rule->treatment == refused) return -ENOSYS;
  return rule->treatment == waits ? pass(call, rule->roles, rule->name)
                                  : pass_at_once(call, rule->roles);
}

// The kernel keeps a folder of the mount in one place, where it was last reached: by its number, or
// by its name in a folder that was. It cannot move it while another call has that folder locked,
// and then gives ESTALE, having done nothing. So do the servers if a folder on the way has gone or
// been closed since the walk passed it. Another walk, which guesses nothing, finds out which.
bool must_walk_again(long result) {
  constexpr int kMostTries = 50;
  constexpr uint32_t kFactsToAsk = 12;
  Thread& me = thread();
  const bool is_stale = std::exchange(me.is_worth_a_new_walk, false) && result == -ESTALE;
  if (is_stale && ++me.stale_tries < kMostTries) {
    actor().back_off_for = std::max(actor().back_off_for, kFactsToAsk);
    return true;
  }
  if (result != kRestart) me.stale_tries = 0;
  return false;
}

long follow_rule(const SyscallArgs& call) {
  const long result = apply_rule(call);
  if (must_walk_again(result)) return kRestart;
  return result == -ESRCH ? answer_for_zombie(call) : result;
}

class Filter {
 public:
  void load(size_t offset) {
    add(BPF_STMT(BPF_LD | BPF_W | BPF_ABS, static_cast<uint32_t>(offset)));
  }
  void keep_bits(uint32_t bits) { add(BPF_STMT(BPF_ALU | BPF_AND | BPF_K, bits)); }
  // Two instructions: the upper half, rounded down to the size of the arena.
  void load_place_of_argument(size_t which) {
    load(offsetof(seccomp_data, args) + 8 * which + 4);
    keep_bits(~uint32_t{(kArenaBytes >> 32) - 1});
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

  // The runtime's own calls come from its first mebibyte.
  void trap_unless_from_runtime() {
    const auto start = reinterpret_cast<uint64_t>(__executable_start);
    load(offsetof(seccomp_data, instruction_pointer) + 4);
    when(start >> 32, 4);
    load(offsetof(seccomp_data, instruction_pointer));
    keep_bits(~uint32_t{kMiB - 1});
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

// Whether others may count on seeing the process's writes to the share once this call is over.
static bool may_finish_writes(const SyscallArgs& call) {
  constexpr long kFinishing[] = {
      SYS_close,  SYS_close_range, SYS_dup2,  SYS_dup3,    SYS_execve,          SYS_execveat,
      SYS_fsync,  SYS_fdatasync,   SYS_sync,  SYS_syncfs,  SYS_sync_file_range, SYS_msync,
      SYS_munmap, SYS_flock,       SYS_fcntl, SYS_pwritev2};
  constexpr long kWriting[] = {SYS_write, SYS_writev, SYS_pwrite64, SYS_pwritev, SYS_sendfile};
  const auto syncs = [&](int which) {
    return (descriptor(static_cast<int>(call.arguments[which])).flags() & O_DSYNC) != 0;
  };
  if (call.number == SYS_splice || call.number == SYS_copy_file_range) return syncs(2);
  if (std::ranges::count(kWriting, call.number) > 0) return syncs(0);
  return std::ranges::count(kFinishing, call.number) > 0;
}

// Comes before a call, since execve does not return, and after it, since the call may write.
static void note_finished_writes(const SyscallArgs& call) {
  Antecedents& past = actor().antecedents;
  if (past.undated_write <= past.undated || !may_finish_writes(call)) return;
  const JobLock lock;
  past.finish_writes();
}

// See run/state/open_files.h.
static void list_open_files() {
  Program& mine = program();
  mine.files_listed_by = mine.real_pid;
  const JobLock lock;
  FileList& list = process().open_files;
  list.reset(2 + mine.descriptor_end + all_mappings().size());
  list.add(mine.cwd);
  list.add(mine.executable.ino);
  for (const Descriptor& file : std::span(mine.descriptors, mine.descriptor_end))
    list.add(file.ino);
  for (const Mapping& mapping : all_mappings()) list.add(mapping.ino);
}

static bool may_change_open_files(const SyscallArgs& call) {
  constexpr long kChanging[] = {SYS_open,   SYS_openat,      SYS_openat2,  SYS_creat,  SYS_close,
                                SYS_dup2,   SYS_close_range, SYS_dup3,     SYS_munmap, SYS_chdir,
                                SYS_fchdir, SYS_recvmsg,     SYS_recvmmsg, SYS_prctl};
  return std::ranges::count(kChanging, call.number) > 0;
}

static long run_call(const SyscallArgs& call) {
  attend();
  follow_daemon();
  settle_ignored_signals();
  notice_real_pipes();
  notice_locks();
  notice_handed_over_files();
  if (job().lists_open_files && program().files_listed_by != program().real_pid) list_open_files();
  if (!only_copies_pinned(call)) program().pinned.ino = Ino::none;
  if (program().mappings) mappings_before_call(call);
  note_finished_writes(call);
  begin_call(call);
  const LeasedReads leased_reads(call);
  const long result =
      program().shares_memory ? call_with_shared_memory(call, follow_rule) : follow_rule(call);
  thread().stall.may_yield = false;
  if (await_verdict() < 0 || result == kRestart) return settle_shared_memory(), kRestart;
  AHEAD_CHECK(result != kAgain && result != kUseMount);  // results that no program may see
  if (holds_local_locks() && !is_committed())
    retry_on_restart([] { return wait_until_committed("a lock that would end with its process"); });
  note_finished_writes(call);
  tend_mutex_watcher(call);
  // The call may have blocked them only for as long as it slept.
  if (program().held_signal_count) release_held_signals(~thread().shared_signals.blocked);
  if (job().lists_open_files && may_change_open_files(call)) list_open_files();
  if (actor().refusal.is_fresh) actor().refusal = {};
  program().mappings ? mappings_after_call(call, result) : settle_shared_memory();
  return result;
}

long dispatch_once(const SyscallArgs& call) {
  thread().was_cut_short = false;
  return end_call(call, run_call(call));
}

static long dispatch_whole(const SyscallArgs& call) {
  const long result = dispatch_once(call);
  return result > 0 && thread().was_cut_short ? finish_transfer(call, result) : result;
}

long dispatch(const SyscallArgs& call) {
  if (!program().is_threaded() && !thread().in_use.first.number) return dispatch_whole(call);
  const long result = dispatch_whole(begin_using_descriptor(call));
  if (result != kRestart) stop_using_descriptor();
  return result;
}

extern "C" [[gnu::used]] Frame* handle_trap(Frame* frame) {
  enter_runtime(*frame);
  Frame& given = *frame;
  const long number = given[REG_RAX];
  if (number == SYS_rt_sigreturn) {
    return_from_handler();
    leave_runtime();
    return frame;
  }
  const auto ended = std::exchange(thread().left_to_trap, std::nullopt);
  if (ended) given.mask = ended->mask;
  const long result = ended ? ended->result
                            : dispatch({number,
                                        {given[REG_RDI], given[REG_RSI], given[REG_RDX],
                                         given[REG_R10], given[REG_R8], given[REG_R9]}});
  Frame& returning = *thread().frame;
  returning[REG_RAX] = result == kRestart ? number : result;
  if (result == kRestart) returning[REG_RIP] -= 2;
  if (result == -EINTR) returning[REG_R11] = number;  // see Frame::interrupted_call()
  leave_runtime();
  return &returning;
}

extern "C" [[gnu::used]] long handle_fast_call(const SyscallArgs* call) {
  thread().frame =
      &thread().fast_frame;  // where entry.S finds the mask, if a signal comes meanwhile
  if (!is_fast_call(call->number)) return kRestart;
  if (const std::optional<long> result = try_lock_free_stat(*call)) return *result;
  enter_runtime_fast();
  // A thread that is cancelled while it blocks must be unwound from the program's own code.
  const bool transfers =
      call->number == SYS_read || call->number == SYS_write || call->number == SYS_writev;
  const bool may_be_cancelled =
      program().is_threaded() &&
      (call->number == SYS_wait4 || (transfers && !is_file(static_cast<int>(call->arguments[0]))));
  const long result = may_be_cancelled ? kRestart : dispatch(*call);
  Thread& me = thread();
  // As in leave_runtime(): the signal for this may have come as the call woke, and been used up.
  if (me.masked) remind_if_needed();
  unlock_program();
  if (!me.masked || (result != -EINTR && (result != kRestart || !me.restarted_call))) return result;
  // The signal must find the thread at the program's own instruction, where handle_signal() can
  // change how the call ends. So it stays blocked, and the call ends by way of the trap.
  me.left_to_trap = {result, std::exchange(me.fast_frame.mask, ~bit_of(SIGSYS))};
  return kRestart;
}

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
  constexpr size_t kAdviceLength = 2 + std::size(kAdviceAboutFork);
  filter.load_place_of_argument(0);
  filter.unless(kArena >> 32, 1 + 2 * std::size(kOnMemory) + 1 + kAdviceLength + 5);
  filter.load(offsetof(seccomp_data, nr));
  for (const uint32_t number : kOnMemory) {
    filter.when(number, 1);
    filter.give(SECCOMP_RET_ALLOW);
  }
  filter.when(SYS_madvise, kAdviceLength);
  filter.load(offsetof(seccomp_data, args[2]));
  for (size_t left = std::size(kAdviceAboutFork); left > 0; left--)
    filter.unless(kAdviceAboutFork[left - 1], left);
  filter.give(SECCOMP_RET_ALLOW);
  filter.when(SYS_mmap, 4);
  filter.load(offsetof(seccomp_data, args[3]));
  filter.keep_bits(MAP_ANONYMOUS | MAP_SHARED);
  filter.when(MAP_ANONYMOUS, 1);
  filter.give(SECCOMP_RET_ALLOW);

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

void trap_processor_clocks() {
  // A filter outlives fork and execve, and only so many fit. So it tells that it is there.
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

void print_table() {
  constexpr std::pair<Rule::Treatment, std::string_view> kRows[] = {
      {untrapped, "harmless, not trapped"},
      {harmless, "harmless"},
      {undoable, "undoable"},
      {waits, "waits"},
      {refused, "refused"}};
  for (const auto& [treatment, title] : kRows) {
    Path row;
    row.assign("| ");
    row.append(title);
    row.append(" |");
    for (const Rule& rule : all_rules()) {
      if (rule.treatment == treatment) {
        row.append(" `");
        row.append(rule.name);
        row.append("`");
      }
    }
    row.append(" |\n");
    sys(SYS_write, 1, row.bytes, row.length);
  }
}

}  // namespace ahead::run
