#include "run/runtime/syscalls/processes.h"

#include <asm/prctl.h>
#include <sched.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include "run/runtime/checkpoint/checkpoint.h"
#include "run/runtime/kernel/debugger_list.h"
#include "run/runtime/kernel/huge_code.h"
#include "run/runtime/kernel/signal_log.h"
#include "run/runtime/syscalls/mutexes.h"
#include "run/runtime/syscalls/options.h"
#include "run/runtime/syscalls/pass.h"
#include "run/runtime/syscalls/signals.h"
#include "run/runtime/vfs/streams.h"

#include "run/runtime/checkpoint/child_checkpoint.h"
#include "run/runtime/checkpoint/usage.h"
#include "run/runtime/kernel/exit_hold.h"
#include "run/runtime/kernel/pointers.h"
#include "run/runtime/kernel/relay.h"
#include "run/runtime/kernel/signals.h"
#include "run/runtime/kernel/stall.h"
#include "run/runtime/kernel/upcalls.h"
#include "run/runtime/mm/access.h"
#include "run/runtime/mm/claimed_mappings.h"
#include "run/runtime/mm/mappings.h"
#include "run/runtime/syscalls/pidfds.h"
#include "run/runtime/syscalls/sessions.h"
#include "run/runtime/syscalls/transfers.h"

namespace ahead::run {
namespace {

constexpr unsigned long kIdFlags = CLONE_PARENT_SETTID | CLONE_CHILD_SETTID | CLONE_CHILD_CLEARTID;
constexpr unsigned long kAsSibling = CLONE_PARENT | CLONE_PARENT_SETTID | SIGCHLD;

// The child's own stack starts below a copy of our frame, through which it goes to the program.
Frame& frame_for(Thread& child, void* stack) {
  Frame& frame = copy_frame(*thread().frame, child.stack_top);
  frame[REG_RAX] = 0;
  if (stack) frame[REG_RSP] = as_word(stack);
  return frame;
}

bool is_id_in_use(pid_t id) {
  const JobLock lock;
  return find_thread(id) || job().processes.find(id);
}

long create_thread(unsigned long flags, void* stack, pid_t* parent_tid, pid_t* child_tid,
                   long tls) {
  Thread* child = make_thread();
  if (!child) return -ENOMEM;
  child->program = &program();
  Frame& frame = frame_for(*child, stack);
  // A thread keeps its id through a rollback, so the kernel is free to give that to the new one.
  const bool may_clash = job().journal.last_rollback != 0 || process().has_session_keeper;
  const long tid = start_thread(*child, frame, flags, parent_tid, child_tid, tls, may_clash);
  if (tid < 0) return program().ended_threads.push(*child), tid;
  child->tid = child->real_tid = static_cast<pid_t>(tid);
  while (may_clash && is_id_in_use(child->tid)) child->tid += kPidLimit;
  program().threads.push(*child);
  if (child->tid != tid && flags & CLONE_PARENT_SETTID) give(parent_tid, child->tid);
  if (child->tid != tid && flags & CLONE_CHILD_SETTID) give(child_tid, child->tid);
  if (may_clash) thaw_other_threads();
  return child->tid;
}

bool spawn_may_guess() REQUIRES_JOB_LOCK {
  return is_anything_in_doubt() || has_unseen_steps() ||
         !program().quiet_spawns.are_enough(job().journal.last_dependency);
}

long add_child(bool borrows_memory, Process*& child, auto then) {
  int tries = 0;
  bool wants_checkpoint = false;
  return retry_until_ready([&]() -> long {
    // Until it calls execve a vfork child runs in our memory, where a wrong guess could leave its
    // mark. So its guesses are ours, and go back to our checkpoint.
    if (wants_checkpoint && yield_to_outside_calls()) return kRestart;
    if (std::exchange(wants_checkpoint, false)) checkpoint_in_advance(false);
    const JobLock lock;
    AHEAD_PASS(admit_attempt());
    // A signal to the whole group must not miss the child, so it comes first, as in Linux.
    if (process().needs_attention && !program().borrows_memory) return kRestart;
    // The child holds each of our descriptions, and its exit will journal the release of each.
    if (job().heap.is_half_full()) {
      if (job().journal.bytes() > kMiB) return need_progress("room for another process");
      return -EAGAIN;
    }
    Processes& processes = job().processes;
    if (borrows_memory && processes.boundary_waits)
      return need_progress("a batch to close between spawns", processes.batch_closed);
    // It will look for its program on local disk, and that may need a check.
    if (borrows_memory && tries < 2 && (actor().last_undated() || actor().last_untold()) &&
        !actor().may_risk_effect())
      actor().expire_checkpoint();
    wants_checkpoint = borrows_memory && !actor().may_guess() && spawn_may_guess() && tries++ < 2;
    if (wants_checkpoint) return need_nothing();
    for (int fd = 0; fd < program().descriptor_end; fd++)
      share_description(program().descriptors[fd]);
    child = &job().processes.create_child(process(), actor());
    child->being_born = true;
    child->is_forked = !borrows_memory;
    child->forked_by = thread().tid;
    child->spawning = child->holds_up_boundary = borrows_memory;
    processes.spawning += borrows_memory;
    if (borrows_memory) child->lender = &process(), process().borrowers++;
    processes.holding_up_boundary += borrows_memory;
    if (!borrows_memory) actor().expire_checkpoint(*child, job().journal.tail());
    program().forked_lately = !borrows_memory || job().has_spare_cores;
    program().spawns += borrows_memory;
    if (borrows_memory) program().quiet_spawns.note(job().journal.last_dependency);
    then();
    return 0;
  });
}

// Returns the child's pid, or the error.
long finish_birth(Process& child, long real_pid) {
  const JobLock lock;
  Processes& processes = job().processes;
  const bool lives = processes.finish_birth(child);
  processes.end_vfork(child);
  Processes::leave_lender(child);
  if (real_pid < 0) return real_pid;
  return lives ? child.pid : kRestart;
}

// An outsider's signal to the group must not miss the child either. With a fatal signal unblocked,
// the kernel either ends the parent before the fork or gives the child one too.
long fork_unless_ended(unsigned long flags, Process& child, pid_t* child_tid) {
  use_huge_code();
  if (is_being_ended()) return kRestart;
  const uint64_t endings =
      thread().masked ? kAllEndings & ~(program().caught | program().ignored | program_mask()) : 0;
  if (endings) set_signal_mask(~endings);
  const long pid = sys(SYS_clone, kAsSibling | flags, 0, &child.real_pid, child_tid);
  if (endings) set_signal_mask(kAllSignals);
  return pid;
}

long fork_child(unsigned long flags, void* stack, pid_t* child_tid) {
  Process* child = nullptr;
  Checkpoint* checkpoint = nullptr;
  const uint64_t bytes =
      process().child_checkpoints_due ? footprint().whole_cost() - kProcessCost : kUnmeasured;
  AHEAD_PASS(add_child(false, child, [&]() REQUIRES_JOB_LOCK {
    checkpoint = reserve_child_checkpoint(*child, bytes);
  }));
  if (program().borrows_memory) keep_vfork_thread_on_fork();
  const long pid = fork_unless_ended(flags & CLONE_CHILD_CLEARTID, *child, child_tid);
  const bool starts_again = pid > 0 && checkpoint && fork_child_checkpoint(*checkpoint);
  if (pid != 0 && !starts_again) return finish_birth(*child, pid);
  Program& mine = program();
  mine.process = mine.actor = child;
  mine.start_afresh();
  mine.timer_count = 0;
  mine.borrows_memory = mine.forked_lately = false;
  if (mine.parents_mappings) mine.mappings = std::exchange(mine.parents_mappings, nullptr);
  forget_other_threads();
  thread().used_before = 0;
  begin_child();
  while (child->is_misnamed) sys(SYS_rt_sigsuspend, &kAllSignals, sizeof kAllSignals);
  thread().clear_tid = flags & CLONE_CHILD_CLEARTID ? child_tid : nullptr;
  if (starts_again) {
    sys(SYS_set_tid_address, thread().clear_tid);
    plan_redelivery();
    start_redelivery();
  }
  begin_mappings_of_child();
  drop_descriptors_of_other_threads();
  if (flags & CLONE_CHILD_SETTID) give(child_tid, child->pid);
  if (stack) (*thread().frame)[REG_RSP] = as_word(stack);
  return 0;
}

// A vfork child shares our memory but not our descriptors, so it gets a runtime of its own.
Thread* lend_thread() {
  Thread* const spawn = thread_for_vfork();
  if (!spawn) return nullptr;
  const Program& mine = program();
  Program& copy = *spawn->program;
  const auto listing = copy.listing;
  static_cast<SpawnInheritedState&>(copy) = mine;
  copy.cwd_path.assign(mine.cwd_path.text());
  copy.executable_path.assign(mine.executable_path.text());
  std::copy_n(mine.descriptors, mine.descriptor_end, copy.descriptors);
  new (&copy.lock) Mutex;
  copy.contenders = copy.ending_signal = 0;
  copy.stalled_on = nullptr;
  copy.threads = copy.ended_threads = {};
  copy.threads.push(*spawn);
  copy.listing = {.bytes = listing.bytes, .capacity = listing.capacity};
  copy.start_afresh();
  copy.timer_count = copy.held_signal_count = 0;
  std::copy_n(mine.interests, mine.interest_count, copy.interests);
  copy.borrows_memory = true;
  copy.parents_mappings = std::exchange(copy.mappings, nullptr);
  spawn->number = thread().number;  // we sleep while it guesses for us
  return spawn;
}

long spawn_child(void* stack) {
  Process* child = nullptr;
  // We could not give them up while we sleep.
  AHEAD_PASS(await_verdict());
  close_all_regions();
  if (!thread_for_vfork()) return -ENOMEM;
  stop_lock_free_stats();
  AHEAD_PASS(add_child(true, child, [] {}));
  Thread& borrower = *lend_thread();
  borrower.program->process = child;
  if (is_being_ended()) return finish_birth(*child, kRestart);
  const long pid = start_thread(borrower, frame_for(borrower, stack),
                                kAsSibling | CLONE_VM | CLONE_VFORK, &child->real_pid, nullptr, 0);
  if (mapping_summary().has_real_share_files) note_real_mapping();  // the child may have made it so
  return finish_birth(*child, pid);
}

// The supervisor hands orphans on only once their parent's end has been
// released.
long await_fate_of(const Process* parent) REQUIRES_JOB_LOCK {
  const bool ending = parent && parent->state != Process::State::running &&
                      parent->life.at() > job().journal.released;
  return ending ? need_progress("a parent that has ended") : 0;
}

// The signal of PR_SET_PDEATHSIG comes as soon as the thread that forked the child has ended.
long signal_children_of_thread() {
  const auto is_told = [](const Process& child) {
    return child.death_signal && child.forked_by == thread().tid;
  };
  const auto any_is_told = [&] {
    const JobLock lock;
    for (const Process& child : process().children) {
      if (is_told(child)) return true;
    }
    return false;
  };
  if (!any_is_told()) return 0;
  AHEAD_PASS(wait_until_committed("a signal"));
  const JobLock lock;
  for (Process& child : process().children) {
    if (!is_told(child)) continue;
    child.forked_by = 0;
    child.send(child.death_signal);
  }
  return 0;
}

long set_death_signal(unsigned long signal) {
  if (signal > 64 || (signal && bit_of(static_cast<int>(signal)) & kReservedSignals))
    return -EINVAL;
  AHEAD_PASS(wait_until_committed("a signal for the parent's end"));
  return with_job_lock([&]() REQUIRES_JOB_LOCK -> long {
    AHEAD_PASS(await_fate_of(process().parent));
    process().death_signal = static_cast<int>(signal);
    return 0;
  });
}

long clone_once(unsigned long flags, void* stack, pid_t* parent_tid, pid_t* child_tid, long tls) {
  if (flags & CLONE_THREAD) return create_thread(flags, stack, parent_tid, child_tid, tls);
  const unsigned long sharing = flags & ~(kIdFlags | CSIGNAL | CLONE_VFORK | CLONE_PIDFD);
  if (sharing != 0 && !(sharing == CLONE_VM && flags & CLONE_VFORK)) return -EINVAL;
  if (flags & CLONE_PIDFD) {
    if (flags & CLONE_PARENT_SETTID) return -EINVAL;
    if (!writable(parent_tid)) return -EFAULT;
    AHEAD_PASS(OwnedFd(sys(SYS_eventfd2, 0, EFD_CLOEXEC)).get());  // a number must be free
  }
  const long pid = sharing && !program().borrows_memory ? spawn_child(stack)
                                                        : fork_child(flags, stack, child_tid);
  if (pid > 0 && flags & CLONE_PARENT_SETTID) give(parent_tid, static_cast<pid_t>(pid));
  if (pid > 0 && flags & CLONE_PIDFD) {
    const long handle =
        retry_on_restart([&] { return open_pidfd_of_child(static_cast<pid_t>(pid)); });
    give(parent_tid, static_cast<int>(handle));
  }
  return pid;
}

// A rollback must trace the process, to keep its pid and its signals, and ptrace would be refused.
long prepare_to_be_undumpable() {
  AHEAD_PASS(wait_until_committed("giving up checkpoints"));
  job().lists_open_files = true;
  program().unclonable = CloneObstacle::not_dumpable;
  const JobLock lock;
  process().expire_checkpoint();
  return 0;
}

bool has_clones() {
  const JobLock lock;
  for (const Checkpoint& checkpoint : job().checkpoints) {
    if (checkpoint.has_clone()) return true;
  }
  return false;
}

}  // namespace

// Checkpoints, and the relays of processes that have ended, count against the user's limit on
// processes. A run that waited has neither, so EAGAIN stands only once they have all gone.
long sys_clone(unsigned long flags, void* stack, pid_t* parent_tid, pid_t* child_tid, long tls) {
  constexpr timespec kTimeToReap = to_span(10 * kMillisecond);
  std::atomic<Time>& scarce_until = job().processes.pids_scarce_until;
  for (int tries = 0, without_clones = 0;; tries++) {
    const long result = clone_once(flags, stack, parent_tid, child_tid, tls);
    without_clones = result == -EAGAIN && !has_clones() ? without_clones + 1 : 0;
    if (result != -EAGAIN || without_clones == 2) {
      if (tries > 0) scarce_until = 0;
      return result;
    }
    AHEAD_PASS(await_verdict());
    // Other processes have taken the pids that the first wait freed.
    if (tries > 0) scarce_until = read_clock() + kSecond + 4 * job().round_trip;
    outlast_all_checkpoints("the limit on processes");
    sys(SYS_nanosleep, &kTimeToReap, 0);
  }
}

void end_process(int status) {
  hang_up_foreground();
  stop_lock_free_stats();
  if (process().speculative()) keep_pending_signals();
  leave_claimed_files(true);
  release_all_robust_mutexes();
  // A wrong guess may bring it back, and outsiders would then still know it by this pid.
  const bool kernel_acts = !close_all_regions() || program().undoes_semaphores;
  const bool stays = process().has_own_dependencies && process().speculative() &&
                     !program().borrows_memory && !kernel_acts;
  if (stays && touches_outside()) {
    sys(SYS_close_range, 0, kFirstHiddenFd - 1, 0);
    sys(SYS_close_range, kHiddenFdEnd, ~0u, 0);
  }
  // The parent can be told at once, unless it may expect the kernel to have closed something or
  // adjusted a semaphore, or other threads, or the kernel for a robust mutex, may yet store to a
  // region.
  if (!stays && (touches_outside() || kernel_acts)) {
    if (WIFEXITED(status)) return static_cast<void>(sys(SYS_exit_group, WEXITSTATUS(status)));
    process().raised |= bit_of(WTERMSIG(status));
    end_by_signal(WTERMSIG(status));
  }
  // One of its pipes may yet become the kernel's, and must then show at once that it has gone.
  for (int fd = 0; fd < program().descriptor_end; fd++) {
    if (descriptor(fd).kind == Descriptor::Kind::pipe) sys(SYS_close, fd);
  }
  const rusage usage = own_usage();
  process().last_settings.read_from(0);
  bool is_relay;
  {
    const JobLock lock;
    process().usage = usage;
    process().drop_pollers();  // a signal may have found this very thread in poll
    if (!program().is_threaded()) process().give_up_buffer();
    is_relay = stays && process().checkpoint;
    if (is_relay)
      job().processes.relays.add(process(), program().real_pid, process().last_settings);
    job().processes.exit(process(), status);
  }
  if (!is_relay) return static_cast<void>(sys(SYS_exit_group, 0));  // nobody looks at this status
  const bool has_threads = program().is_threaded() || !program().ended_threads.empty();
  relay_entry(has_threads ? RelayStart::exited_with_threads : RelayStart::exited,
              program().supervisor);
}

long sys_exit_group(int status) {
  AHEAD_PASS(await_saving_before_exit() ?: outlast_own_changes());
  // It may leave no relay, and so no folder in /proc.
  if (program().shares_memory && process().looked_in_own_proc > job().journal.confirmed)
    AHEAD_PASS(wait_until_committed("a look at its cgroup or mounts"));
  AHEAD_PASS(redeliver_all_signals());
  end_process(W_EXITCODE(status & 0xff, 0));
  return 0;
}

long sys_exit(int status) {
  if (!program().is_threaded()) return sys_exit_group(status);
  AHEAD_PASS(signal_children_of_thread());
  release_own_robust_mutexes();
  end_this_thread();
  leave_runtime();
  return sys(SYS_exit, status);
}

long sys_set_tid_address(int* address) {
  list_libraries_for_debuggers();  // glibc's dynamic linker calls this once it has loaded them
  sys(SYS_set_tid_address, thread().clear_tid = address);
  return thread().tid;
}

long sys_getppid() {
  return with_job_lock([]() REQUIRES_JOB_LOCK -> long {
    Process* parent = process().parent;
    if (&process() == job().first_process) return job().settings.supervisor;
    if (!parent || parent->state == Process::State::running) return parent ? parent->pid : 1;
    if (Processes::adopter_above(*parent)) AHEAD_PASS(await_fate_of(parent));
    return parent->life.observe(actor()) ? 1 : need_checkpoint();
  });
}

// A job is one user's, on the share and among its own processes.
long sys_setresuid(uid_t real, uid_t effective, uid_t saved) {
  const auto me = static_cast<uid_t>(sys(SYS_getuid));
  const auto stays = [&](uid_t uid) { return uid == me || uid == static_cast<uid_t>(-1); };
  if (stays(real) && stays(effective) && stays(saved)) return 0;
  if (me == 0) complain("a job that runs ahead cannot change its user; use `ahead run --wait`");
  return -EPERM;
}

// This call cannot fail. A program that checks makes it again, and finds that nothing has changed.
long sys_setfsuid(uid_t uid) {
  sys_setresuid(uid, uid, uid);
  return sys(SYS_getuid);
}

// Orphans are adopted only as their parent's exit is released, so an earlier exit must not find the
// flag set. A wrapper such as Bazel's sets it before its first child, and a rollback restores it.
static long set_subreaper(bool adopts) {
  Process& me = process();
  if (const JobLock lock;
      &me == &actor() && me.children.empty() && me.zombies.empty() && me.former_children.empty())
    return me.adopts_orphans = adopts, 0;
  AHEAD_PASS(wait_until_committed("adopting orphans"));
  me.adopts_orphans = adopts;
  return 0;
}

long sys_prctl(const SyscallArgs& call) {
  auto* answer = reinterpret_cast<int*>(call.arguments[1]);
  switch (static_cast<int>(call.arguments[0])) {
    case PR_SET_PDEATHSIG:  // the kernel's ends the process with its supervisor
      return set_death_signal(call.arguments[1]);
    case PR_GET_PDEATHSIG:
      return give(answer, process().death_signal);
    case PR_SET_CHILD_SUBREAPER:
      return set_subreaper(call.arguments[1] != 0);
    case PR_GET_CHILD_SUBREAPER:
      return give<int>(answer, process().adopts_orphans);
    case PR_SET_SECCOMP:
    case PR_SET_SYSCALL_USER_DISPATCH:
      return -EINVAL;
    case PR_SET_NO_NEW_PRIVS:
      AHEAD_PASS(call_now(call));
      program().asked_for_no_new_privileges = true;
      return 0;
    case PR_GET_NO_NEW_PRIVS:
      return std::min(call_now(call), 0L) ?: program().asked_for_no_new_privileges;
    case PR_SET_DUMPABLE:
      if (call.arguments[1] == 0) AHEAD_PASS(prepare_to_be_undumpable());
      program().note_untracked_state();
      return call_now(call);
    case PR_SET_NAME:
    case PR_GET_NAME:
    case PR_CAPBSET_READ:
      return pass_by_option(call);
    default:
      program().note_untracked_state();
      return pass_by_option(call);
  }
}

long sys_arch_prctl(const SyscallArgs& call) {
  return call.arguments[0] == ARCH_SET_GS ? -EPERM : pass_by_option(call);
}

long sys_ptrace() {
  complain(
      "debuggers and tracers cannot run ahead; start this one with `ahead run --wait`, or name it "
      "in "
      "the client's `plain_programs`");
  return -EPERM;
}

void note_own_setting(const SyscallArgs& call) {
  const auto resource = static_cast<unsigned>(call.arguments[1]);
  const bool is_limit = call.number == SYS_prlimit64;
  if (is_limit && (!call.arguments[2] || resource >= RLIM_NLIMITS)) return;
  const JobLock lock;
  OwnSettings& own = process().own_settings;
  const int setting = is_limit                               ? static_cast<int>(resource)
                      : call.number == SYS_sched_setaffinity ? LastSettings::kProcessors
                                                             : LastSettings::kScheduling;
  own.set_at[setting] = job().journal.tick();
  own.differ_by_thread |= !is_limit && program().is_threaded();
}

long sys_set_own(const SyscallArgs& call) {
  const auto pid = static_cast<pid_t>(call.arguments[0]);
  if (pid != 0 && !find_thread(pid)) return pass(call, "i", "changing another process");
  note_own_setting(call);
  return pass_at_once(call, "i");
}

}  // namespace ahead::run
