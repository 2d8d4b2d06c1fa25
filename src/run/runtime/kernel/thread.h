// The runtime lives inside every process of a job. A seccomp filter sends it each system call that
// is not known to be harmless, and it runs on a stack of its own with every signal blocked. That
// stack is also the thread's signal stack: see kernel/handler_frame.h.
//
// Lock order: the Program's lock, which a thread holds whenever it is inside and neither asleep nor
// in a lock-free stat, and then the job's.
#pragma once

#include <ucontext.h>

#include <csignal>
#include <cstddef>
#include <optional>
#include <span>

#include "run/runtime/arch/thread_layout.h"
#include "run/runtime/kernel/pending.h"
#include "run/runtime/kernel/results.h"
#include "run/runtime/kernel/settings.h"
#include "run/state/job.h"
#include "run/state/notes.h"

// Returns from the calling function if a call gave an error, which includes kRestart and kAgain.
#define AHEAD_PASS(call)                                       \
  do {                                                         \
    if (const long passed = (call); passed < 0) return passed; \
  } while (false)

namespace ahead::run {

class GuessedBytes;
struct Program;

// A thread's registers and signal mask, as the kernel saves them for a signal.
struct Frame {
  unsigned long flags;
  void* link;
  stack_t alternate_stack;
  mcontext_t machine;
  uint64_t mask;

  greg_t& operator[](int which) { return machine.gregs[which]; }
  // Of the vector registers, which lie apart, at machine.fpregs.
  size_t register_bytes() const;
  // If the thread has just been given EINTR, the number of that call. The `syscall` instruction
  // leaves the flags in %r11, which no program looks at, and the runtime puts the number there. So
  // this is kUntrapped for a call that the runtime has not seen. Once a handler has been started,
  // it is kHandled.
  static constexpr long kUntrapped = -1, kHandled = 511;
  std::optional<long> interrupted_call() const;
};

// Why an attempt could not go on.
struct Need {
  enum class Kind : uint8_t { nothing, checkpoint, cache, event, recall, progress, exit_hold };

  Kind kind{};
  const char* reason = nullptr;
  EventCount::Ticket ticket{};
  Position until = 0;  // if it is known: what must have been released
  bool is_brief;
  Miss miss;
};

// See kernel/stall.h.
struct Stall {
  bool may_yield;
  bool has_yielded;
  uint8_t lost_waits;       // how often this call has had to wait all over again
  uint32_t effects_before;  // Process::effects when the call began
  Time since;               // when the call first stalled; 0 if it has not
  Need need;                // at which it yielded
  // For --explain.
  struct {
    long call, arguments[5];
    const char* path;  // the last that the call has resolved; it may have gone since
  } subject;
  struct {
    CloneObstacle obstacle;
    uint64_t process_bytes;
    Ino mapped;
  } without_checkpoint;  // why the thread's last try at one failed
};

struct Thread {
  static constexpr size_t kScratchBytes = 4 * kMiB;

  Thread* self;
  char* stack_top;
  uint32_t inside;
  // guarded_syscall() tests these two as one word.
  uint16_t interrupted;  // a signal waits for us to leave
  enum class Summons : uint16_t { none, before_call, in_call } summons;  // see end_sleep()
  Program* program;
  void (*fast_entry)();
  bool masked;  // the fast path blocks signals only if it comes to need that
  // It is `masked`, but for SIGSEGV and SIGBUS; and whether it may be: see
  // block_signals_but_faults().
  bool catches_faults, may_catch_faults;
  pid_t tid;
  Frame* frame;  // the program's; on the fast path, `fast_frame`, which has only a mask and %rsp
  // Where a rollback finds a signal that has been handed over and not logged yet: to the handler,
  // and to sigtimedwait.
  siginfo_t* volatile in_hand;
  siginfo_t* volatile awaited;
  PutOffSignals put_off;
  Frame fast_frame;

  Link<Thread> link;
  pid_t real_tid;
  int* clear_tid;
  char* scratch;

  bool holds_job_lock;      // so its stores are logged: see kernel/store_hooks.cc
  bool restarts;            // the signal that waits has SA_RESTART
  bool may_have_deferred;   // a signal, perhaps before `interrupted` was cleared for this call
  bool got_control_c;       // it is a SIGINT from the terminal
  stack_t alternate_stack;  // the program's, which the kernel never sees: kernel/handler_frame.h
  bool blocks_faults;
  struct {
    std::span<const char> bytes;
    void* stack;
  } trying;  // see try_using()
  // These three are explained in mm/access.h.
  bool pins_memory;
  bool blocks_segv;
  uint64_t hidden_faults;   // that it only seems to block
  greg_t faulted_at;        // the instruction for which it was last given a region
  bool waits_at_end;        // this call has a Checkpoint::Form::call
  bool awaits_verdict;      // and has come to that wait
  bool awaits_events;       // in epoll_wait
  bool has_waited_to_look;  // this call has, and has started over: see vfs/looks.cc
  bool outlasted_undated, outlasted_output;  // likewise: see restart_if_overtaken()
  bool has_awaited_tick;                     // likewise: see await_tick_after_write()
  bool has_waited_for_times;                 // likewise: see await_real_times()
  bool is_worth_a_new_walk;                  // this try, if it gets ESTALE: see must_walk_again()
  uint8_t stale_tries;                       // how many of those this call has had
  bool is_on_files;    // the system call that it is making: see call_on_files()
  bool was_cut_short;  // this call, by the runtime: see syscalls/transfers.h
  bool has_blocked;    // this call, where Linux's would have; it may have started over
  std::optional<long> restarted_call;  // such a call, until it is made again: see handle_signal()
  struct FastCallEnd {
    long result;
    uint64_t mask;
  };
  std::optional<FastCallEnd> left_to_trap;     // see handle_fast_call()
  bool cautious;                               // this call must not run ahead
  std::optional<uint64_t> mask_after_handler;  // as after sigsuspend
  uint64_t about_to_take;  // the blocked signals that the sleep which it is going to would take
  Time used_before;        // of the processor, by the threads whose place it took in rollbacks
  // See kernel/shared_signals.h.
  struct {
    uint64_t blocked;
    uint64_t blocked_in_sleep;  // by the mask of sigsuspend or its like
    uint64_t sleeps_through;    // while it is asleep: those that do not end its call
    uint64_t was_awaited;       // by a call that a signal has just interrupted
    const siginfo_t* entering;  // the signal for which it waits for the Program's lock
    bool is_polling;            // perhaps a signalfd
  } shared_signals;
  Thread* spawn;  // lent to each of its vfork children in turn
  struct {
    Frame* frame;
    unsigned long tls;
    void* robust_list;
    size_t robust_list_bytes;
    Time used;
    std::optional<uint32_t> round;  // see Program::freezing; none for a new thread
    PendingSignals signals;
    ThreadSettings settings;
  } frozen;
  // The descriptors of its present call, in a program with threads: see syscalls/transfers.h.
  struct UsedDescriptor {
    std::optional<int> number;  // as the program gave it
    std::optional<int> spare;   // a duplicate, since another thread has closed that number
    std::optional<int> former;  // the spare before, which has been closed too
  };
  struct {
    long call;
    UsedDescriptor first, second;
    bool has_moved;  // to a duplicate, since this try of the call began
  } in_use;
  Need need;
  uint64_t private_state;  // its digest, as `waits_at_end` was set: see await_verdict()
  GuessedBytes* guessed_bytes;
  Stall stall;
  uint32_t pauses;  // how often this call has started over to let others finish something short

  uint64_t guesses;  // a count
  uint32_t number;   // picks its GuessBuffer
  std::atomic<bool> in_lock_free_stat;
  // See vfs/leased_reads.h.
  struct {
    bool are_allowed;
    Time now;           // 0 until this call has read the clock
    Position progress;  // of the job, when it did
  } leases;
  // See vfs/memo.h.
  GuessBuffer::Place recent_guesses[128];
  struct RecentFolders {
    Position since;
    uint64_t folders_changed;
    uint32_t used;  // of `text`, which holds the slots' paths
    struct Slot {
      Ino start, folder;
      uint32_t offset, length;
    } slots[64];
    char text[4 * kKiB];
  } recent_folders;
};

static_assert(offsetof(Thread, self) == THREAD_SELF && offsetof(Thread, stack_top) == THREAD_STACK);
static_assert(offsetof(Thread, inside) == THREAD_INSIDE);
static_assert(offsetof(Thread, interrupted) == THREAD_INTERRUPTED);
static_assert(offsetof(Thread, fast_entry) == THREAD_FAST_ENTRY);
static_assert(offsetof(Thread, masked) == THREAD_MASKED && offsetof(Thread, frame) == THREAD_FRAME);
static_assert(offsetof(Thread, catches_faults) == THREAD_CATCHES_FAULTS);
static_assert(offsetof(Thread, fast_frame.machine.gregs[REG_RSP]) == THREAD_FAST_STACK_POINTER);
static_assert(offsetof(Thread, in_hand) == THREAD_IN_HAND && offsetof(Thread, tid) == THREAD_TID);
static_assert(offsetof(Thread, awaited) == THREAD_AWAITED);
static_assert(offsetof(Thread, put_off) == THREAD_PUT_OFF);
static_assert(offsetof(siginfo_t, si_code) == SIGNAL_CODE && SI_TKILL == FROM_THREAD);
static_assert(offsetof(Frame, mask) == FRAME_MASK);

// The first thread's stack, Thread and Program.
extern "C" char first_memory[];

// The input is never read. It stops the compiler from moving this above the system call that sets
// %gs, which it is free to do with an instruction that depends on nothing.
inline Thread& thread() {
  Thread* current;
  asm("mov %%gs:0, %0" : "=r"(current) : "m"(first_memory[0]));
  return *current;
}

// Returns the mask that the thread had.
inline uint64_t add_to_signal_mask(uint64_t signals) {
  Thread& me = thread();
  uint64_t before;
  sys(SYS_rt_sigprocmask, SIG_BLOCK, &signals, &before, sizeof signals);
  me.masked = true;
  std::atomic_signal_fence(std::memory_order_seq_cst);
  // The program's mask never has SIGSYS. A signal that was put off before the call has noted that
  // mask itself, but a SIGSEGV just after the call has noted ours.
  if (!(before & bit_of(SIGSYS))) me.frame->mask = before;
  return before;
}

// Before a sleep or a fork, and before the frame's mask is used or the real one is changed.
inline void block_signals() {
  Thread& me = thread();
  if (std::exchange(me.catches_faults, false) || !me.masked) add_to_signal_mask(~uint64_t{0});
}

// Before taking the job's lock. A `read` or `stat` goes on to touch the program's memory, and with
// faults blocked it would need three more system calls to do that safely (kernel/pointers.h). A
// SIGSEGV that somebody sends meanwhile is put off, like any signal that comes before this.
inline void block_signals_but_faults() {
  Thread& me = thread();
  if (me.masked) return;
  if (!me.may_catch_faults) return block_signals();
  me.catches_faults = true;  // first, since a signal that is put off clears it
  if (add_to_signal_mask(~kMemoryFaults) & kMemoryFaults) block_signals();
}

// Room for `count` items until the call ends; empty if that is too many. There is one such room.
template <class T>
std::span<T> scratch(size_t count) {
  return {reinterpret_cast<T*>(thread().scratch),
          count <= Thread::kScratchBytes / sizeof(T) ? count : 0};
}

void begin_first_thread();
// A thread that is not running yet, with its own stack. Null if there is no memory.
Thread* make_thread();
// The same, with a Program of its own. The caller lends it to each of its vfork children in turn.
Thread* thread_for_vfork();
// By such a child, before it forks.
void keep_vfork_thread_on_fork();
// Copies a frame to the top of a thread's stack, below `used` bytes.
Frame& copy_frame(const Frame& frame, char* below);

// Starts `child` with clone's arguments. It returns to the program through `frame`, and if it
// `starts_frozen`, only after thaw_other_threads().
long start_thread(Thread& child, Frame& frame, long flags, void* parent_tid, void* child_tid,
                  long tls, bool starts_frozen = false);
void end_this_thread();
Thread* find_thread(pid_t tid);
// After fork, only the caller is left.
void forget_other_threads();

// Until the Program's lock is released, no other thread guesses; see vfs/lock_free_stat.h.
void stop_lock_free_stats();

void catch_freezes();
// A checkpoint stops the other threads in a signal handler, so that their registers are in the
// memory that is cloned. The clone, if it is resumed, makes them anew, still frozen.
// False if one could not be signalled, as at RLIMIT_SIGPENDING. The rest must still be thawed.
bool freeze_other_threads();
inline constexpr char kCannotFreeze[] = "cannot stop a program's threads (see `ulimit -i`)";
void thaw_other_threads();
void revive_threads();

extern "C" [[noreturn]] void return_through(Frame* frame);

}  // namespace ahead::run
