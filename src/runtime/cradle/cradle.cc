#include "runtime/cradle/cradle.h"

#include <linux/futex.h>

#include "runtime/core/checkpoint.h"
#include "runtime/core/signals.h"

namespace ahead {
namespace {

void make_wanted_clones(Cradle& cradle, void (*resume)(Handoff&)) {
  for (Checkpoint& checkpoint : job().checkpoints) {
    if (checkpoint.cradle != &cradle || !checkpoint.wanted) continue;
    program().process = program().actor = checkpoint.process;
    if (clone_for(checkpoint.pid) != 0) continue;
    park();
    resume(*process().handoff);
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

[[noreturn]] void serve(Cradle& cradle, void (*resume)(Handoff&)) {
  end_with_supervisor();
  for (;;) {
    const long signal = sys(SYS_rt_sigtimedwait, &kAllSignals, 0, 0, sizeof kAllSignals);
    if (signal > 0 && signal != kPokeSignal) note_signal(cradle, static_cast<int>(signal));
    if (cradle.asked) make_wanted_clones(cradle, resume);
  }
}

}  // namespace

Cradle* find_cradle(Key state) {
  const auto is_open = [](const Cradle& cradle) { return cradle.pid > 0 && !cradle.retired; };
  return job().cradles.find(state, is_open);
}

Cradle& add_cradle(Key state, uint64_t cost) {
  Cradle& made = job().heap.make<Cradle>();
  job().cradles.add(state, made);
  job().checkpoint_bytes += made.cost = cost;
  return made;
}

void use_cradle(Checkpoint& checkpoint, Cradle& cradle, Handoff& start) {
  checkpoint.cradle = &cradle;
  checkpoint.start = &start;
  cradle.users++;
  job().statistics.forks_spared += cradle.pid > 0;
}

bool fork_cradle(Cradle& cradle, void (*resume)(Handoff&)) {
  const long pid = clone_for(cradle.pid);
  if (pid == 0) serve(cradle, resume);
  return pid > 0;
}

}  // namespace ahead
