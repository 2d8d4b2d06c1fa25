#include "run/runtime/kernel/shared_signals.h"

#include <sys/mman.h>

#include "run/runtime/kernel/signal_log.h"
#include "run/runtime/kernel/signals.h"
#include "run/runtime/kernel/waiting.h"
#include "run/state/relay.h"

namespace ahead::run {
namespace {

constexpr size_t kMostPutOffInSleep = 16;

siginfo_t* map_room(siginfo_t*& room) {
  if (room) return room;
  const long mapped = sys(SYS_mmap, 0, kMaxHeldSignals * sizeof *room, PROT_READ | PROT_WRITE,
                          MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (mapped < 0) die("a process has no memory left for its pending signals");
  return room = reinterpret_cast<siginfo_t*>(mapped);
}

std::span<siginfo_t> held() { return {program().held_signals, program().held_signal_count}; }

// A rollback keeps an unlogged signal that is in the kernel or put off, and brings back one that
// was held at the checkpoint. One that had moved from either place to the other would be lost or
// doubled.
void wait_before_moving(std::span<const siginfo_t> signals, uint64_t set) {
  const auto needs_care = [&](const siginfo_t& info) {
    return set & bit_of(info.si_signo) && is_unlogged(info, program().real_pid);
  };
  if (std::ranges::any_of(signals, needs_care)) free_taken_slots();
}

// Gives it to a thread that does not block it, or that waits for it. False if there is none.
bool pass_to_other_thread(siginfo_t info) {
  for (const Thread& other : program().threads) {
    const uint64_t refused = other.shared_signals.blocked & ~other.about_to_take;
    if (&other == &thread() || refused & bit_of(info.si_signo)) continue;
    if (info.si_code >= 0) info.si_code = kRelayedUserCode;
    return sys(SYS_rt_tgsigqueueinfo, program().real_pid, other.real_tid, info.si_signo, &info) ==
           0;
  }
  return false;
}

void hold(const siginfo_t& info, bool is_awaited_here) {
  // A rollback delivers an outsider's signal again, though the checkpoint may have been holding it.
  if (is_serial(info.si_errno) &&
      std::ranges::count(held(), info.si_errno, &siginfo_t::si_errno) > 0)
    return;
  if (!is_awaited_here && pass_to_other_thread(info)) return;
  Program& mine = program();
  if (mine.held_signal_count < kMaxHeldSignals) {
    room_for_held_signals()[mine.held_signal_count++] = info;
  } else {
    drop_logged_signal(info);  // or it would keep its slot for ever
  }
  for (const Thread& other : mine.threads) {
    if (other.shared_signals.is_polling && &other != &thread())
      sys(SYS_tgkill, mine.real_pid, other.real_tid, kWakeSignal);
  }
}

// The other threads must be frozen.
void for_each_blocked_on_its_way(auto visit) {
  uint64_t blocked = kSharedSignals;
  for (const Thread& one : program().threads) blocked &= one.shared_signals.blocked;
  const auto consider = [&](const siginfo_t& info) {
    if (blocked & bit_of(info.si_signo) && info.si_code != SI_TKILL && !is_runtime_signal(info))
      visit(info);
  };
  for (const Thread& other : program().threads) {
    if (&other == &thread()) continue;
    if (other.shared_signals.entering) consider(*other.shared_signals.entering);
    std::for_each_n(other.put_off.first, other.put_off.count, consider);
    other.frozen.signals.for_each_of_thread(consider);
  }
}

}  // namespace

long SignalsOfOtherThreads::keep() {
  Program& mine = program();
  if (!mine.is_threaded()) return 0;
  block_signals();
  freeze_other_threads();
  // A rollback cannot stop the threads of a process that is in execve, to look for their signals.
  AHEAD_PASS(wait_until_committed("execve with threads"));
  if (mine.ending_signal) end_by_signal(mine.ending_signal);
  for_each_blocked_on_its_way([&](const siginfo_t& info) {
    if (mine.held_signal_count == kMaxHeldSignals) return;
    room_for_held_signals()[mine.held_signal_count++] = info;
    copies_++;
  });
  return 0;
}

SignalsOfOtherThreads::~SignalsOfOtherThreads() {
  program().held_signal_count -= copies_;
  thaw_other_threads();
}

// If not, it goes on as one of the runtime's own, which does no harm.
extern "C" [[gnu::used]] bool is_for_program(int signal, siginfo_t* info, Frame* frame) {
  if (is_runtime_signal(*info) ||
      program().ignored & ~program().ignored_on_a_guess & bit_of(signal))
    return false;
  // Deferring it would block the signal by which the holder of the lock freezes this thread.
  const bool waits_for_lock =
      thread().inside && frame->mask & bit_of(SIGSYS) && !(frame->mask & bit_of(signal));
  if (!waits_for_lock && !(thread().shared_signals.sleeps_through & bit_of(signal))) return true;
  // That holder may be taking a checkpoint, which must know this one when it is delivered again.
  try_to_log_signal(*info, program().actions[signal].handler ? LoggedSignal::Met::by_handler
                                                             : LoggedSignal::Met::by_default);
  PutOffSignals& put_off = thread().put_off;
  if (put_off.count < kMaxHeldSignals) {
    // A rollback may come between any two of these stores, and must find it once.
    siginfo_t& copy = map_room(put_off.first)[put_off.count] = *info;
    std::atomic_signal_fence(std::memory_order_release);
    thread().in_hand = &copy;
    std::atomic_signal_fence(std::memory_order_release);
    put_off.count++;
  }
  // The rest stay in the kernel until it has woken and made room.
  if (!waits_for_lock && put_off.count >= kMostPutOffInSleep) frame->mask |= bit_of(signal);
  return false;
}

void queue_put_off_signals() {
  PutOffSignals& put_off = thread().put_off;
  if (put_off.count == 0) return;
  const JobLock lock;  // or a rollback could find them in neither place
  for (const siginfo_t& info : std::span(put_off.first, std::exchange(put_off.count, 0)))
    queue_signal(info, false);
}

void hold_put_off_signals() {
  PutOffSignals& put_off = thread().put_off;
  wait_before_moving({put_off.first, put_off.count}, kSharedSignals);
  for (const siginfo_t& info : std::span(put_off.first, std::exchange(put_off.count, 0)))
    hold(info, false);
}

void resume_shared_signals(pid_t before) {
  // What the process has sent itself must not pass for an outsider's under its new pid.
  const auto claim_own = [&](std::span<siginfo_t> signals) {
    for (siginfo_t& info : signals) {
      if (names_sender(info) && !from_outside(info, before)) info.si_pid = program().real_pid;
    }
  };
  claim_own(held());
  // The rollback has found these wherever they had got to since.
  const auto was_found = [&](const siginfo_t& info) { return is_unlogged(info, before); };
  for (Thread& one : program().threads) {
    auto& [first, count] = one.put_off;
    count -= std::ranges::remove_if(std::span(first, count), was_found).size();
    claim_own({first, count});
  }
}

bool hold_if_blocked(const siginfo_t& info, const Frame& frame) {
  Thread& me = thread();
  const uint64_t awaited = std::exchange(me.shared_signals.was_awaited, 0);
  const uint64_t blocked =
      me.mask_after_handler ? me.shared_signals.blocked_in_sleep : me.shared_signals.blocked;
  if (!(blocked & bit_of(info.si_signo))) return false;
  // That call starts over, and finds it if it wants it.
  hold(info, frame.interrupted_call() == SYS_rt_sigtimedwait || awaited & bit_of(info.si_signo));
  return true;
}

std::optional<siginfo_t> take_held_signal(uint64_t set) {
  const uint64_t wanted = set & held_signals(), lowest = wanted & -wanted;
  const auto found = std::ranges::find_if(
      held(), [&](const siginfo_t& info) { return bit_of(info.si_signo) == lowest; });
  if (found == held().end()) return std::nullopt;
  const siginfo_t taken = *found;
  std::copy(found + 1, held().end(), found);
  program().held_signal_count--;
  return taken;
}

void release_held_signals(uint64_t set) {
  wait_before_moving(held(), set);
  while (const std::optional<siginfo_t> info = take_held_signal(set)) queue_signal(*info, true);
}

siginfo_t* room_for_held_signals() { return map_room(program().held_signals); }

uint64_t held_signals() {
  uint64_t set = 0;
  for (const siginfo_t& info : held()) set |= bit_of(info.si_signo);
  return set;
}

}  // namespace ahead::run
