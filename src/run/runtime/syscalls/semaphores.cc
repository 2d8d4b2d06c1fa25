#include "run/runtime/syscalls/semaphores.h"

#include <sys/sem.h>

#include "run/runtime/kernel/pointers.h"
#include "run/runtime/kernel/signals.h"
#include "run/runtime/kernel/upcalls.h"
#include "run/runtime/syscalls/messages.h"
#include "run/runtime/syscalls/pass.h"
#include "run/runtime/vfs/local.h"

namespace ahead::run {
namespace {

using Kind = SystemVObject::Kind;

constexpr char kReason[] = "a semaphore";
// For a call of the kernel's, which then goes first, if the section could have come after it.
constexpr Time kPatienceWithSection = 250 * kMillisecond;

// Only a set of one semaphore is elided.
long ask(const SystemVObject& set, int command) { return sys(SYS_semctl, set.id, 0, command, 0); }

bool acts_only_by_calls() {
  const Program& mine = program();
  return !mine.is_threaded() && !mine.borrows_memory && !mine.shares_memory &&
         !mine.maps_jobs_memory && !mine.has_system_v_memory && !may_load_from_outsiders();
}

bool is_untouched(const SystemVStep& lock) {
  const SystemVObject& set = *lock.object;
  return set.real_calls == lock.real_calls && ask(set, GETVAL) == 1 &&
         ask(set, GETPID) == lock.last_pid;
}

// Each section of a set has come after the one before, so the last stands for all.
SystemVStep* last_section_of(const SystemVObject& set) REQUIRES_JOB_LOCK {
  SystemVStep* step = job().system_v.steps.last();
  while (step && (step->object != &set || step->state == SystemVStep::kUndone))
    step = step->link.previous;
  return step;
}

// Null if that section has ended, on which the process then depends.
long find_open_section(Position id, SystemVStep*& lock) REQUIRES_JOB_LOCK {
  lock = job().system_v.find_step(id);
  if (!lock || lock->is_open()) return 0;
  return std::exchange(lock, nullptr)->description->released.observe(actor()) ? 0
                                                                              : need_checkpoint();
}

void end_section(SystemVStep& lock) REQUIRES_JOB_LOCK {
  lock.description->release(actor(), process());
  lock.object->changes.notify();
}

// Whether the kernel would let this step pass at once, and wake nobody.
bool is_free(SystemVObject& set) REQUIRES_JOB_LOCK {
  semid_ds status;
  if (sys(SYS_semctl, set.id, 0, IPC_STAT, &status) < 0 || ask(set, GETVAL) != 1) return false;
  set.is_left_to_kernel = status.sem_nsems != 1 || !may_use_fully(status.sem_perm) ||
                          is_outsider(static_cast<pid_t>(ask(set, GETPID)), set);
  return !set.is_left_to_kernel && ask(set, GETZCNT) == 0;
}

long elide_lock(int id) {
  if (const JobLock lock; !job().system_v.find(Kind::semaphores, id)) return kUseMount;
  if (program().undoes_semaphores || !acts_only_by_calls()) return kUseMount;
  AHEAD_PASS(leave_section());
  AHEAD_PASS(order_look_for_news());
  Position section = 0;
  AHEAD_PASS(with_job_lock([&]() REQUIRES_JOB_LOCK -> long {
    SystemVObject* set = job().system_v.find(Kind::semaphores, id);
    if (!set) return kUseMount;
    const auto last_pid = static_cast<pid_t>(ask(*set, GETPID));
    if (!is_free(*set)) return kUseMount;
    SystemVStep* last = last_section_of(*set);
    if (last && last->is_open()) return need_event_or_pause(set->changes);
    if (last && last->needs_kernel && last->description->released.at() > job().journal.released)
      return need_progress(kReason);
    if (last && !last->description->released.observe(actor())) return need_checkpoint();
    SystemVStep& lock = job().system_v.begin_step(actor(), *set, 0);
    lock.last_pid = last_pid, lock.real_calls = set->real_calls;
    section = lock.description->opened_at;
    return 0;
  }));
  AHEAD_PASS(await_verdict());
  program().section = {.id = section, .is_holder = true};
  return 0;
}

long elide_unlock(int id) {
  if (!program().section.is_holder) return kUseMount;
  AHEAD_PASS(settle_request());
  AHEAD_PASS(with_job_lock([&]() REQUIRES_JOB_LOCK -> long {
    SystemVStep& lock = *job().system_v.find_step(program().section.id);
    if (lock.object->id != id) return kUseMount;
    return end_section(lock), 0;
  }));
  program().section = {};
  return 0;
}

long take_from_kernel() {
  settle_request();
  AHEAD_PASS(wait_until_committed(kReason));
  SystemVStep* lock;
  long taken = -EAGAIN;
  sembuf step{.sem_op = -1, .sem_flg = SEM_UNDO | IPC_NOWAIT};
  {
    const JobLock locked;
    lock = job().system_v.find_step(program().section.id);
    lock->object->is_left_to_kernel = true;
    if (is_untouched(*lock)) taken = sys(SYS_semop, lock->object->id, &step, 1);
  }
  const auto is_removed = [&] { return ask(*lock->object, GETVAL) == -EINVAL; };
  if (taken < 0 && program().section.has_talked && !is_removed())
    die("another program has used a System V semaphore while the job had it locked; run the job "
        "with `ahead run --wait`");
  step.sem_flg = SEM_UNDO;
  if (taken < 0) taken = call_outside(syscall_args(SYS_semop, lock->object->id, &step, 1));
  if (taken == -EINTR || taken == kRestart) return kRestart;
  program().undoes_semaphores |= taken == 0;
  send_request_by_kernel(program().section.request);
  const JobLock locked;
  note_real_use(*lock->object, 0);
  return end_section(*lock), 0;
}

// The holder may be computing, and then makes no call at which it would notice.
long need_real_section(SystemVStep& lock) REQUIRES_JOB_LOCK {
  lock.needs_kernel = true;
  Process* holder = job().processes.find(lock.maker);
  if (holder && lock.has_talked) call_attention(*holder);
  need_progress(kReason, lock.object->changes);
  thread().need.is_brief = true;
  return kAgain;
}

// Makes a call of the kernel's, once the elided sections of its set have ended for good.
long pass_after_sections(const SyscallArgs& call) {
  AHEAD_PASS(leave_section());
  AHEAD_PASS(wait_until_committed(kReason));
  const Time end = read_clock() + kPatienceWithSection;
  const int command = static_cast<int>(call.arguments[2]);
  const bool changes_value = call.number != SYS_semctl || command == SETVAL || command == SETALL;
  SystemVObject* set = nullptr;
  AHEAD_PASS(with_job_lock([&]() REQUIRES_JOB_LOCK -> long {
    set = job().system_v.find_any(Kind::semaphores, static_cast<int>(call.arguments[0]));
    SystemVStep* last = set ? last_section_of(*set) : nullptr;
    if (last && last->is_open() && (read_clock() < end || (changes_value && last->has_talked)))
      return need_real_section(*last);
    // A rollback could put its holder back into a section that has ended. No more begin meanwhile.
    if (last && !last->is_open() && last->description->released.at() > job().journal.released)
      return last->needs_kernel = true, need_progress(kReason);
    if (set && changes_value) set->real_calls++;
    return 0;
  }));
  const long result = call_outside(call);
  if (const JobLock lock; set && changes_value && result >= 0)
    set->last_caller = program().real_pid, note_real_use(*set, 0);
  return result;
}

}  // namespace

void note_real_use(SystemVObject& object, int which) {
  object.really_used_at[which] = read_clock(CLOCK_REALTIME);
  object.uses[which] = {};
}

void show_last_use(Kind kind, int id, int which, pid_t& pid, time_t& time) {
  const JobLock lock;
  SystemVObject* object = job().system_v.find_any(kind, id);
  const bool is_theirs = !object || is_outsider(pid, *object);
  pid = job().processes.known_pid(pid);
  if (!object) return;
  for (const SystemVStep& step : job().system_v.steps) {
    if (step.object == object && step.description->moved.at() <= job().journal.confirmed)
      step.note_use();
  }
  const SystemVObject::Use& use = object->uses[which];
  if (use.pid && !(is_theirs && time >= use.at / kSecond)) pid = use.pid, time = use.at / kSecond;
}

bool may_use_fully(const ipc_perm& rights) {
  return rights.uid == sys(SYS_geteuid) && (rights.mode & 0600) == 0600;
}

bool is_outsider(pid_t real_pid, const SystemVObject& object) {
  if (real_pid == 0 || real_pid == object.last_caller) return false;
  const Process* process = job().processes.find_real(real_pid);
  return !process || process->is_outside;
}

bool stays_in_section(const SyscallArgs& call) {
  constexpr long kCalls[] = {SYS_msgsnd, SYS_msgrcv, SYS_semop,          SYS_semtimedop,
                             SYS_getpid, SYS_gettid, SYS_rt_sigprocmask, SYS_rt_sigaction};
  return std::ranges::count(kCalls, call.number) > 0;
}

long leave_section() {
  const ElidedSection section = program().section;
  if (section.id == 0) return 0;
  AHEAD_PASS(section.is_holder ? take_from_kernel()
                               : with_job_lock([&]() REQUIRES_JOB_LOCK -> long {
                                   SystemVStep* lock;
                                   AHEAD_PASS(find_open_section(section.id, lock));
                                   return lock ? need_real_section(*lock) : 0;
                                 }));
  AHEAD_PASS(await_verdict());
  program().section = {};
  return 0;
}

bool is_section_wanted_in_kernel() {
  return program().section.is_holder &&
         job().system_v.find_step(program().section.id)->needs_kernel;
}

void leave_section_if_wanted() {
  if (!program().section.has_talked) return;
  if (const JobLock lock; !is_section_wanted_in_kernel()) return;
  block_signals();
  retry_on_restart(leave_section);
}

long join_section_of(const SystemVStep& offer, ElidedSection& joined) {
  const ElidedSection mine = program().section;
  SystemVStep *ours, *theirs;
  AHEAD_PASS(find_open_section(mine.id, ours) ?: find_open_section(offer.section, theirs));
  joined = {};
  if (!ours && !theirs) return 0;
  if ((ours && theirs && ours != theirs) || !acts_only_by_calls()) return kUseMount;
  const bool are_both_in = ours && theirs && mine.has_talked && offer.sender_has_talked;
  if (!are_both_in && !is_untouched(ours ? *ours : *theirs)) return kUseMount;
  (ours ? ours : theirs)->has_talked = true;
  joined = {ours ? mine.id : offer.section, mine.is_holder, true, mine.request};
  return 0;
}

long sys_semop(const SyscallArgs& call) {
  const auto id = static_cast<int>(call.arguments[0]);
  const std::span steps(reinterpret_cast<const sembuf*>(call.arguments[1]),
                        static_cast<unsigned>(call.arguments[2]));
  const bool is_timed = call.number == SYS_semtimedop && call.arguments[3];
  if (sembuf step; steps.size() == 1 && !is_timed &&
                   take_bytes(&step, steps.data(), sizeof step) == 0 && step.sem_flg == SEM_UNDO &&
                   step.sem_num == 0) {
    const long elided = step.sem_op == -1  ? elide_lock(id)
                        : step.sem_op == 1 ? elide_unlock(id)
                                           : kUseMount;
    if (elided != kUseMount) return elided;
  }
  const bool has_slept = thread().has_blocked;
  const long result = pass_after_sections(call);
  if (result == -EINVAL && has_slept) return -EIDRM;
  if (result < 0 || !readable(steps.data(), steps.size())) return result;
  program().undoes_semaphores |= std::ranges::any_of(
      steps, [](const sembuf& step) { return step.sem_flg & SEM_UNDO && step.sem_op != 0; });
  return 0;
}

long sys_semctl(const SyscallArgs& call) {
  const long result = pass_after_sections(call);
  const int command = static_cast<int>(call.arguments[2]);
  const bool tells_status = command == IPC_STAT || command == SEM_STAT || command == SEM_STAT_ANY;
  if (result < 0 || (command != GETPID && !tells_status)) return result;
  const auto id =
      static_cast<int>(command == GETPID || command == IPC_STAT ? call.arguments[0] : result);
  semid_ds status{};
  sys(SYS_semctl, id, 0, IPC_STAT, &status);
  auto pid = static_cast<pid_t>(command == GETPID ? result : sys(SYS_semctl, id, 0, GETPID, 0));
  show_last_use(Kind::semaphores, id, 0, pid, status.sem_otime);
  if (command == GETPID) return pid;
  return give(&reinterpret_cast<semid_ds*>(call.arguments[3])->sem_otime, status.sem_otime)
             ?: result;
}

}  // namespace ahead::run
