#include "run/runtime/checkpoint/zygote.h"

#include <linux/futex.h>
#include <sys/prctl.h>

#include "run/runtime/checkpoint/checkpoint.h"
#include "run/runtime/kernel/signals.h"

namespace ahead::run {
namespace {

// What is sent to its group is meant for its users too. A clone of their own would have kept it
// pending, so each new one queues it for itself.
class GroupSignals {
 public:
  GroupSignals() {}  // leaves the room untouched

  void add(const siginfo_t& info) {
    const bool merges = info.si_signo < kFirstRealTimeSignal &&
                        std::ranges::count(all(), info.si_signo, &siginfo_t::si_signo) > 0;
    if (!merges && count_ < std::size(kept_)) kept_[count_++] = info;
  }
  void withdraw_stops() {
    count_ -=
        std::ranges::remove_if(all(), [](const siginfo_t& info) {
          return info.si_signo == SIGTSTP || info.si_signo == SIGTTIN || info.si_signo == SIGTTOU;
        }).size();
  }
  void queue() {
    for (const siginfo_t& info : all())
      sys(SYS_rt_sigqueueinfo, sys(SYS_getpid), info.si_signo, &info);
  }

 private:
  std::span<siginfo_t> all() { return {kept_, count_}; }

  size_t count_ = 0;
  siginfo_t kept_[128];
};

void finish_one(Zygote& zygote) {
  if (--zygote.asked == 0) sys(SYS_futex, &zygote.asked, FUTEX_WAKE, 1);
}

void make_wanted_clones(Zygote& zygote, GroupSignals& signals, void (*resume)(Handoff&)) {
  for (Checkpoint& checkpoint : job().checkpoints) {
    if (checkpoint.zygote != &zygote || !checkpoint.wanted) continue;
    program().process = program().actor = checkpoint.process;
    zygote.asked++;
    const long pid = clone_for(checkpoint.pid);
    if (pid > 0) continue;
    if (pid == 0) signals.queue();
    finish_one(zygote);
    if (pid < 0) continue;
    park();
    resume(*process().handoff);
  }
  finish_one(zygote);
}

[[noreturn]] void serve(Zygote& zygote, void (*resume)(Handoff&)) {
  end_with_supervisor();
  sys(SYS_prctl, PR_SET_NAME, kParkedName);
  for (GroupSignals signals;;) {
    siginfo_t info;
    const long signal = sys(SYS_rt_sigtimedwait, &kAllSignals, &info, 0, sizeof kAllSignals);
    if (signal == kWakeSignal) {
      if (zygote.asked) make_wanted_clones(zygote, signals, resume);
    } else if (signal == SIGCONT) {
      signals.withdraw_stops();
    } else if (signal > 0) {
      zygote.retired = true;
      zygote.signals_heard |= bit_of(info.si_signo);
      signals.add(info);
      if (is_from_key(info)) report_key(info.si_signo);
    }
  }
}

}  // namespace

Zygote* find_zygote(const KernelState& state) {
  return job().zygotes.find(state.hash(),
                            [&](const Zygote& zygote) { return zygote.serves(state.bytes()); });
}

Zygote& add_zygote(const KernelState& state, uint64_t cost) {
  Zygote& made = job().heap.make<Zygote>(state.bytes().size());
  made.state_bytes = state.bytes().copy(made.state_start(), state.bytes().size());
  job().zygotes.add(state.hash(), made);
  job().checkpoint_bytes += made.cost = cost;
  return made;
}

void use_zygote(Checkpoint& checkpoint, Zygote& zygote, Handoff& start) {
  checkpoint.form = Checkpoint::Form::of_zygote;
  checkpoint.zygote = &zygote;
  checkpoint.start = &start;
  zygote.users++;
  job().statistics.forks_spared += zygote.pid > 0;
}

bool fork_zygote(Zygote& zygote, std::span<char> command_line, void (*resume)(Handoff&)) {
  const long pid = clone_for(zygote.pid);
  if (pid != 0) return pid > 0;
  // Or `pkill -f` of its first user would find it, and so reach all the others.
  std::ranges::fill(command_line, '\0');
  serve(zygote, resume);
}

}  // namespace ahead::run
