#include "runtime/loader/cradle.h"

#include <linux/futex.h>
#include <sched.h>

#include "job/handoff.h"
#include "runtime/core/checkpoint.h"
#include "runtime/core/signals.h"
#include "runtime/core/usage.h"
#include "runtime/loader/kernel_state.h"

namespace ahead {
namespace {

// More would be copied for too long under the job's lock.
constexpr size_t kMostStringBytes = 64 * kKiB;

// The kernel lays them end to end.
std::string_view strings_on(const InitialStack& stack) {
  const char* const* end = reinterpret_cast<const char* const*>(stack.auxiliary) - 1;
  const std::string_view last = end == stack.environment ? end[-2] : end[-1];
  return {stack.arguments[0], last.end() + 1};
}

[[noreturn]] void start_again() {
  Handoff& handoff = *process().handoff;
  const std::span<const char*> words = scratch<const char*>(handoff.string_bytes + 2);
  size_t count = 0;
  const char* strings = handoff.strings();
  for (const char* next = strings; next < strings + handoff.string_bytes;
       next += strlen(next) + 1) {
    words[count++] = next;
    if (count == handoff.argument_count) words[count++] = nullptr;
  }
  words[count] = nullptr;
  sys(SYS_execveat, kRuntimeFd, "", words.data(), &words[handoff.argument_count + 1],
      AT_EMPTY_PATH);
  die("cannot start a program again after a rollback");
}

void make_wanted_clones(Cradle& cradle) {
  for (Checkpoint& checkpoint : job().checkpoints) {
    if (checkpoint.cradle != &cradle || !checkpoint.wanted) continue;
    program().process = program().actor = checkpoint.process;
    if (clone_for(checkpoint.pid) != 0) continue;
    park();
    start_again();
  }
  cradle.asked = 0;
  sys(SYS_futex, &cradle.asked, FUTEX_WAKE, 1);
}

void note_signal(Cradle& cradle, int signal) {
  constexpr uint64_t kStops = bit_of(SIGTSTP) | bit_of(SIGTTIN) | bit_of(SIGTTOU);
  if (signal == SIGCONT) {
    cradle.signals &= ~kStops;
    return;
  }
  cradle.retired = true;
  cradle.signals |= bit_of(signal);
}

[[noreturn]] void serve(Cradle& cradle) {
  end_with_supervisor();
  for (;;) {
    const long signal = sys(SYS_rt_sigtimedwait, &kAllSignals, 0, 0, sizeof kAllSignals);
    if (signal > 0 && signal != kPokeSignal) note_signal(cradle, static_cast<int>(signal));
    if (cradle.asked) make_wanted_clones(cradle);
  }
}

// Needs the job's lock.
Cradle& find_cradle(Key state) {
  const auto is_open = [](const Cradle& cradle) { return cradle.pid > 0 && !cradle.retired; };
  if (Cradle* cradle = job().cradles.find(state, is_open)) return *cradle;
  Cradle& made = job().heap.make<Cradle>();
  job().cradles.add(state, made);
  return made;
}

}  // namespace

void checkpoint_before_loading(Launch& launch, const InitialStack& stack) {
  if (actor().may_guess()) return;
  const std::string_view strings = stack.top[0] > 0 ? strings_on(stack) : "";
  const bool copyable = !strings.empty() && strings.size() <= kMostStringBytes;
  const std::optional<Key> state = copyable ? kernel_state(launch.program_fd) : std::nullopt;
  if (!state) return checkpoint_in_advance(true);

  launch.again = {own_usage(), process().raised, process().reaps_automatically};
  Checkpoint* checkpoint;
  {
    const Turn turn;
    checkpoint = reserve_checkpoint(kProcessCost + strings.size());
    if (!checkpoint) return;
    checkpoint->start = &write_handoff(launch, strings);
    checkpoint->start->argument_count = stack.top[0];
    checkpoint->cradle = &find_cradle(*state);
    if (checkpoint->cradle->users++ > 0 || checkpoint->cradle->pid > 0) return;
  }
  Cradle& cradle = *checkpoint->cradle;
  const long pid = clone_for(cradle.pid);
  if (pid == 0) serve(cradle);
  if (pid > 0) return;
  const Turn turn;
  actor().remove_checkpoint(*checkpoint);
}

}  // namespace ahead
