#include "run/runtime/arch/sites.h"
#include "run/runtime/kernel/handler_frame.h"
#include "run/runtime/kernel/sent_signals.h"
#include "run/runtime/kernel/shared_signals.h"
#include "run/runtime/kernel/signal_log.h"
#include "run/runtime/kernel/signals.h"
#include "run/runtime/kernel/stall.h"
#include "run/runtime/mm/access.h"
#include "run/runtime/mm/mappings.h"
#include "run/runtime/syscalls/arguments.h"
#include "run/runtime/syscalls/copied_arguments.h"
#include "run/runtime/syscalls/hand_over.h"
#include "run/runtime/syscalls/inner_account.h"
#include "run/runtime/syscalls/moved_watches.h"
#include "run/runtime/syscalls/mutexes.h"
#include "run/runtime/syscalls/pass.h"
#include "run/runtime/syscalls/semaphores.h"
#include "run/runtime/syscalls/table.h"
#include "run/runtime/syscalls/transfers.h"
#include "run/runtime/syscalls/zombies.h"
#include "run/runtime/vfs/leased_reads.h"
#include "run/runtime/vfs/lock_free_stat.h"
#include "run/runtime/vfs/snapshots.h"

namespace ahead::run {
namespace {

using enum Rule::Treatment;

constexpr long kFirstX32Call = 0x4000'0000;

bool has_trait(const SyscallArgs& call, CallTrait trait) {
  const Rule* rule = rule_for(call.number);
  return rule && rule->traits & trait;
}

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
  if (program().section.id && !stays_in_section(call)) [[unlikely]]
    AHEAD_PASS(leave_section());
  const Rule* rule = rule_for(call.number);
  if (!rule) program().note_untracked_state();
  if (!rule) return call.number >= kFirstX32Call ? -ENOSYS : pass(call, "", "another system call");
  AHEAD_PASS(check_arguments(call));
  AHEAD_PASS(save_stores_before(call));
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
  // A signal that a rollback has kept until its handler is set comes before the next call, and not
  // with that sigaction: bash stores the old handler, which its own needs, only afterwards.
  if (const uint64_t kept = process().awaiting_redelivery) {
    // A new child would miss a Ctrl-C for its group, and bash ignores one that its child outlives.
    constexpr long kForks[] = {SYS_fork, SYS_vfork, SYS_clone, SYS_clone3};
    redeliver_signals(std::ranges::count(kForks, call.number) > 0 ? kKeySignals : 0);
    if (process().awaiting_redelivery != kept) return kRestart;
  }
  const long result = call_with_moved_watches(call, [](const SyscallArgs& made) {
    return program().is_threaded() ? call_with_copies(made, apply_rule) : apply_rule(made);
  });
  if (must_walk_again(result)) return kRestart;
  return result == -ESRCH ? answer_for_zombie(call) : result;
}

}  // namespace

// Whether others may count on seeing the process's writes to the share once this call is over.
static bool may_finish_writes(const SyscallArgs& call) {
  const auto syncs = [&](int which) {
    return (descriptor(static_cast<int>(call.arguments[which])).flags() & O_DSYNC) != 0;
  };
  if (call.number == SYS_splice || call.number == SYS_copy_file_range) return syncs(2);
  if (has_trait(call, kWrites)) return syncs(0);
  return has_trait(call, kFinishesWrites);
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
  list.reset(4 + mine.descriptor_end + all_mappings().size());
  for (const bool writes : {true, false}) {
    for (const Descriptor& file : std::span(mine.descriptors, mine.descriptor_end)) {
      if (file.ino != Ino::none && file.may_write() == writes) list.add(file.ino);
    }
    for (const Mapping& mapping : all_mappings()) {
      if (mapping.may_write == writes) list.add(mapping.ino);
    }
    list.add(Ino::root);
  }
  list.add(mine.cwd);
  list.add(mine.executable.ino);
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
  program().calls_ended++;
  if (program().pinned.reader != &thread()) program().pinned.ino = Ino::none;
  if (await_verdict() < 0 || result == kRestart) return settle_shared_memory(), kRestart;
  AHEAD_CHECK(result != kAgain && result != kUseMount);  // results that no program may see
  if (holds_local_locks() && !is_committed())
    retry_on_restart([] { return wait_until_committed("a lock that would end with its process"); });
  note_finished_writes(call);
  tend_mutex_watcher(call);
  // The call may have blocked them only for as long as it slept.
  if (program().held_signal_count) release_held_signals(~thread().shared_signals.blocked);
  if (job().lists_open_files && has_trait(call, kChangesOpenFiles)) list_open_files();
  if (actor().refusal.is_fresh) actor().refusal = {};
  program().mappings ? mappings_after_call(call) : settle_shared_memory();
  return result;
}

long dispatch_once(const SyscallArgs& call) {
  thread().was_cut_short = false;
  thread().guessed_bytes = nullptr;  // this may be the Thread of a child that was killed in a read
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
  const long result = dispatch(*call);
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

}  // namespace ahead::run
