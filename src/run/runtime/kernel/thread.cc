#include "run/runtime/kernel/thread.h"

#include <asm/prctl.h>
#include <linux/futex.h>
#include <sched.h>
#include <sys/mman.h>

#include <bit>
#include <climits>

#include "run/runtime/kernel/pointers.h"
#include "run/runtime/kernel/program.h"
#include "run/runtime/kernel/sent_signals.h"
#include "run/runtime/kernel/signal_log.h"
#include "run/runtime/kernel/signals.h"
#include "run/runtime/kernel/upcalls.h"

namespace ahead::run {

namespace {

constexpr uintptr_t kThreadMemoryAddress = 0x5508'0000'0000;
std::atomic<uintptr_t> thread_memory_taken;  // by threads and vfork children alike

// What a process uses most lies together, since every page table costs each fork and execve.
// A Thread shares a page with the top of its stack. Zeros are a valid Program.
struct Memory {
  char guard[STACK_GUARD_BYTES];
  alignas(64) char stack[STACK_BYTES];
  alignas(64) char thread[sizeof(Thread)];
  alignas(64) char scratch[Thread::kScratchBytes];
};
struct MemoryWithProgram {
  char guard[STACK_GUARD_BYTES];
  alignas(64) char stack[STACK_BYTES];
  alignas(64) char thread[sizeof(Thread)];
  alignas(64) char program[sizeof(Program)];
  alignas(64) char scratch[Thread::kScratchBytes];
};

}  // namespace

extern "C" {
[[gnu::used]] alignas(4096) char first_memory[sizeof(MemoryWithProgram)];
void fast_entry();
void freeze_entry();
long clone_thread(long flags, void* stack, void* parent_tid, void* child_tid, long tls, Thread*);
long become_thread(long flags, void* stack, void* parent_tid, void* child_tid, long tls, Thread*);
}

namespace {

// Without it an overflow would run on into the program's memory. It fails only for a process that
// has as many mappings as the kernel allows, and such a one is better off unguarded than dead.
template <class Layout>
Layout& guard(Layout& memory) {
  sys(SYS_mprotect, memory.guard, sizeof memory.guard, PROT_NONE);
  return memory;
}

template <class Layout>
Thread& lay_out(Layout& memory) {
  auto& made = *reinterpret_cast<Thread*>(memory.thread);
  made.self = &made;
  made.stack_top = std::end(memory.stack);
  made.scratch = memory.scratch;
  made.fast_entry = fast_entry;
  if constexpr (requires { memory.program; })
    made.program = reinterpret_cast<Program*>(memory.program);
  return made;
}

template <class Layout>
Layout* map_thread() {
  // Among the program's own mappings it could take the room that a MAP_GROWSDOWN stack needs.
  const uintptr_t place =
      kThreadMemoryAddress + thread_memory_taken.fetch_add(std::bit_ceil(sizeof(Layout)));
  const long memory = sys(SYS_mmap, place, sizeof(Layout), PROT_READ | PROT_WRITE,
                          MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  return memory < 0 ? nullptr : &guard(*reinterpret_cast<Layout*>(memory));
}

MemoryWithProgram* memory_of(const Thread* one) {
  return reinterpret_cast<MemoryWithProgram*>(as_word(one) - offsetof(MemoryWithProgram, thread));
}

// The kernel wakes whoever joins a thread only at the very end of it.
bool is_gone(Thread& ended) {
  if (ended.real_tid && sys(SYS_tgkill, program().real_pid, ended.real_tid, 0) == -ESRCH)
    ended.real_tid = 0;
  return ended.real_tid == 0;
}

stack_t signal_stack_of(const Thread& one) {
  return {.ss_sp = one.stack_top - STACK_BYTES, .ss_size = STACK_BYTES};
}

void use_own_stack_for_signals(const Thread& me) {
  const stack_t stack = signal_stack_of(me);
  sys(SYS_sigaltstack, &stack, 0);
}

void save_kernel_state(Thread& me) {
  me.frozen.used = me.used_before + read_clock(CLOCK_THREAD_CPUTIME_ID);
  sys(SYS_arch_prctl, ARCH_GET_FS, &me.frozen.tls);
  sys(SYS_get_robust_list, 0, &me.frozen.robust_list, &me.frozen.robust_list_bytes);
}

void restore_kernel_state(Thread& me) {
  me.real_tid = sys(SYS_set_tid_address, me.clear_tid);
  if (me.frozen.robust_list) {
    sys(SYS_set_robust_list, me.frozen.robust_list, me.frozen.robust_list_bytes);
  }
  me.used_before = me.frozen.used;
  me.frozen.signals.restore();
}

// The only call that sleeps untrapped is futex, which may wake early but must not fail on account
// of the runtime's own signal. An EINTR that the program has earned stays.
void hide_interruption(Frame& frame) {
  if (frame.interrupted_call() == Frame::kUntrapped) frame[REG_RAX] = 0;
}

extern "C" [[gnu::used]] void handle_reminder(Frame* frame) {
  hide_interruption(*frame);
  enter_runtime(*frame);
  process().reminded = false;
  // Or two processes could take a region from each other for ever, and neither get to touch it.
  if (std::exchange(thread().faulted_at, 0) != (*frame)[REG_RIP] || process().is_bound_to_heed)
    heed_reminder();
  keep_to_the_cap();
  attend();
  leave_section_if_wanted();
  // A call such as sigsuspend may still have its own mask in the place of the program's.
  if (!thread().mask_after_handler) set_program_mask(apparent_mask());
  settle_shared_memory();
  leave_runtime();
}

extern "C" [[gnu::used]] void on_wake(Frame* frame) {
  thread().inside ? cut_sleep_short(*frame) : hide_interruption(*frame);
}

void await_thaw(const Thread& me, uint32_t round) {
  std::atomic<uint32_t>& now = me.program->freezing.round;
  while (now == round) sys(SYS_futex, &now, FUTEX_WAIT_PRIVATE, round);
}

extern "C" [[gnu::used]] void on_freeze(int, siginfo_t*, Frame* frame) {
  Thread& me = thread();
  auto& freezing = me.program->freezing;
  me.in_hand = nullptr;
  if (!me.inside) hide_interruption(*frame);

  // Or the clone would log it a second time.
  log_awaited_signal();
  me.frozen.frame = frame;
  save_kernel_state(me);
  me.frozen.signals.save(false);
  me.frozen.settings.save();
  const uint32_t round = freezing.round;
  me.frozen.round = round;
  if (--freezing.awaited == 0) sys(SYS_futex, &freezing.awaited, FUTEX_WAKE_PRIVATE, 1);
  await_thaw(me, round);
  me.frozen.signals.forget();
}

// What `renice` or `taskset` had set for the thread that this one replaces.
void take_outsiders_settings(const Thread& me) {
  for (const SettingsOfThread& one : me.program->process->last_settings_of_threads) {
    if (one.tid != me.tid) continue;
    if (one.keeps_processors) one.settings.give(LastSettings::kProcessors, 0);
    if (one.keeps_scheduling) one.settings.give(LastSettings::kScheduling, 0);
  }
}

void revive(decltype(clone_thread) start, Thread& other, Thread& on_new_thread) {
  constexpr long kFlags = CLONE_VM | CLONE_FS | CLONE_FILES | CLONE_SIGHAND | CLONE_THREAD |
                          CLONE_SYSVSEM | CLONE_SETTLS | CLONE_PARENT_SETTID;
  char* stack = reinterpret_cast<char*>(other.frozen.frame) - 128;
  if (start(kFlags, stack, &on_new_thread.real_tid, nullptr, on_new_thread.frozen.tls, &other) < 0)
    die("cannot restart a thread after a rollback");
}

// The kernel's first thread stands for the process in /proc, which shows a zombie once it has
// ended. So the thread that took the checkpoint leaves it to the main one, and goes on in a new
// one.
void make_way_for(Thread& main) {
  constexpr uint64_t kEverySignal = ~uint64_t{0};
  uint64_t mask = 0;
  sys(SYS_rt_sigprocmask, SIG_SETMASK, &kEverySignal, &mask, sizeof mask);
  main.real_tid = program().real_pid;
  sys(SYS_arch_prctl, ARCH_SET_FS, main.frozen.tls);
  revive(become_thread, main, thread());
  use_own_stack_for_signals(thread());
  sys(SYS_rt_sigprocmask, SIG_SETMASK, &mask, 0, sizeof mask);
}

}  // namespace

extern "C" [[gnu::used, noreturn]] void begin_thread(Thread* me) {
  sys(SYS_arch_prctl, ARCH_SET_GS, me);
  use_own_stack_for_signals(*me);
  restore_kernel_state(*me);
  if (me->frozen.settings.restore()) take_outsiders_settings(*me);
  if (me->frozen.round) await_thaw(*me, *me->frozen.round);
  if (me->program->borrows_memory) {
    me->masked = true;
    begin_child();
    me->masked = false;
  }
  return_through(me->frozen.frame);
}

void begin_first_thread() {
  Thread& me = lay_out(guard(*reinterpret_cast<MemoryWithProgram*>(first_memory)));
  me.inside = me.masked = true;
  me.program->threads.push(me);
  sys(SYS_arch_prctl, ARCH_SET_GS, &me);
  use_own_stack_for_signals(me);
}

Thread* make_thread() {
  Program& mine = program();
  for (Thread& ended : mine.ended_threads) {
    if (!is_gone(ended)) continue;
    mine.ended_threads.remove(ended);
    return &ended;
  }
  Memory* memory = map_thread<Memory>();
  if (!memory) return nullptr;
  Thread& made = lay_out(*memory);
  made.number = ++mine.threads_made;
  return &made;
}

// What the last child left there is of no use. So a fork neither copies it, nor makes the next
// child fault on each of its pages.
Thread* thread_for_vfork() {
  Thread*& spawn = thread().spawn;
  MemoryWithProgram* memory = spawn ? memory_of(spawn) : map_thread<MemoryWithProgram>();
  if (!memory) return nullptr;
  if (!spawn) sys(SYS_madvise, memory, sizeof *memory, MADV_WIPEONFORK);
  return spawn = &lay_out(*memory);
}

void keep_vfork_thread_on_fork() {
  sys(SYS_madvise, memory_of(&thread()), sizeof(MemoryWithProgram), MADV_KEEPONFORK);
}

std::optional<long> Frame::interrupted_call() const {
  const greg_t* registers = machine.gregs;
  if (registers[REG_RAX] != -EINTR || registers[REG_RCX] != registers[REG_RIP]) return {};
  const auto* resume = reinterpret_cast<const uint8_t*>(registers[REG_RIP]);
  if (resume[-2] != 0x0f || resume[-1] != 0x05) return {};
  constexpr greg_t kInterruptFlag =
      0x200;  // always set in a program, and above every call's number
  return registers[REG_R11] & kInterruptFlag ? kUntrapped : registers[REG_R11];
}

size_t Frame::register_bytes() const {
  constexpr size_t kExtendedSizeAt = 468;  // in the kernel's note within the xsave area
  uint32_t bytes;
  memcpy(&bytes, reinterpret_cast<const char*>(machine.fpregs) + kExtendedSizeAt, sizeof bytes);
  return bytes;
}

Frame& copy_frame(const Frame& frame, char* below) {
  const size_t bytes = frame.register_bytes();
  auto* copied =
      reinterpret_cast<char*>(reinterpret_cast<uintptr_t>(below - bytes) & ~uintptr_t{63});
  memcpy(copied, frame.machine.fpregs, bytes);
  Frame& copy = *new (copied - 512) Frame(frame);
  copy.machine.fpregs = reinterpret_cast<fpregset_t>(copied);
  return copy;
}

long start_thread(Thread& child, Frame& frame, long flags, void* parent_tid, void* child_tid,
                  long tls, bool starts_frozen) {
  if (flags & CLONE_THREAD && !program().is_threaded()) {
    catch_endings();
  }
  child.inside = child.interrupted = child.masked = child.in_lock_free_stat = false;
  // As in the kernel, a vfork child inherits the alternate stack and a thread does not.
  child.alternate_stack = flags & CLONE_VFORK ? thread().alternate_stack : stack_t{};
  frame.alternate_stack = signal_stack_of(child);
  child.mask_after_handler.reset();
  // In the child of a fork, its Thread may be that of one which was in the middle of a call.
  child.in_use = {};
  child.about_to_take = 0;
  child.shared_signals.blocked = thread().shared_signals.blocked;
  child.shared_signals.sleeps_through = child.put_off.count = 0;
  child.shared_signals.entering = nullptr;
  child.has_blocked = false;
  child.restarted_call.reset();
  child.left_to_trap.reset();
  child.pins_memory = false;
  child.hidden_faults = thread().hidden_faults;
  note_signal_mask(child, frame.mask);
  child.clear_tid = flags & CLONE_CHILD_CLEARTID ? static_cast<int*>(child_tid) : nullptr;
  child.frozen = {.frame = &frame};
  if (starts_frozen) child.frozen.round = program().freezing.round;
  return clone_thread(flags, reinterpret_cast<char*>(&frame) - 128, parent_tid, child_tid, tls,
                      &child);
}

void end_this_thread() {
  // The first thread lingers until the process ends, so nobody could tell when it has been joined.
  if (Thread& me = thread(); me.real_tid == program().real_pid && me.clear_tid) {
    sys(SYS_set_tid_address, 0);
    give(me.clear_tid, 0);
    sys(SYS_futex, me.clear_tid, FUTEX_WAKE, 1);
  }

  program().threads.remove(thread());
  program().ended_threads.push(thread());
}

Thread* find_thread(pid_t tid) {
  for (Thread& candidate : program().threads) {
    if (candidate.tid == tid) return &candidate;
  }
  return nullptr;
}

void forget_other_threads() {
  Program& mine = program();
  for (Thread& other : mine.threads) {
    if (&other == &thread()) continue;
    mine.threads.remove(other);
    mine.ended_threads.push(other);
  }
  mine.calls_outside = mine.contenders = mine.ending_signal = 0;
  mine.held_signal_count = 0;
}

// A thread says that it is in a lock-free stat and then reads the flag, so one of us sees the
// other.
void stop_lock_free_stats() {
  Program& mine = program();
  if (!mine.is_threaded()) return;
  mine.forbids_lock_free_stats = true;
  for (const Thread& other : mine.threads) {
    while (other.in_lock_free_stat) sys(SYS_sched_yield);
  }
}

void catch_freezes() { catch_reserved(kFreezeSignal, reinterpret_cast<void*>(freeze_entry)); }

bool freeze_other_threads() {
  Program& mine = program();
  bool has_all = true;
  save_kernel_state(thread());
  for (Thread& ended : mine.ended_threads) {
    while (ended.real_tid != mine.real_pid && !is_gone(ended)) sys(SYS_sched_yield);
  }
  for (const Thread& other : mine.threads) {
    if (&other == &thread()) continue;
    mine.freezing.awaited++;
    if (sys(SYS_tgkill, mine.process->real_pid, other.real_tid, kFreezeSignal) == 0) continue;
    mine.freezing.awaited--;
    has_all = false;
  }
  while (const uint32_t left = mine.freezing.awaited) {
    sys(SYS_futex, &mine.freezing.awaited, FUTEX_WAIT_PRIVATE, left);
  }
  thread().frozen.signals.save(true);
  return has_all;
}

void thaw_other_threads() {
  thread().frozen.signals.forget();
  if (!program().is_threaded()) return;
  program().freezing.round++;
  sys(SYS_futex, &program().freezing.round, FUTEX_WAKE_PRIVATE, INT_MAX);
}

void revive_threads() {
  Thread* const main = find_thread(process().pid);
  if (main && main != &thread()) make_way_for(*main);
  restore_kernel_state(thread());
  for (Thread& other : program().threads) {
    if (&other != &thread() && &other != main) revive(clone_thread, other, other);
  }
  take_outsiders_settings(thread());  // last, since the others have inherited ours
}

}  // namespace ahead::run
