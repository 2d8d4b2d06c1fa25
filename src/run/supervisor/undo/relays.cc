#include "run/supervisor/undo/relays.h"

#include <bit>
#include <list>

#include "run/supervisor/start/region.h"
#include "run/supervisor/undo/outsiders_settings.h"

namespace ahead::run {
namespace {

// It takes no signals, so the kernel keeps them. Those that do not queue show in /proc, and are
// passed on from there without their senders.
struct StuckRelay {
  SignalHarvest harvest;
  uint64_t passed_on;
  uint32_t signals_logged;  // by its successor, at the last look
};

std::list<StuckRelay> stuck_relays;  // guarded by the job's lock

bool shares_group(const Relay& relay) {
  return relay.process->real_pid && ::getpgid(relay.pid) == ::getpgid(relay.process->real_pid);
}

// A relay that could not leave its group gets what is sent to the group, as its successor does.
bool has_own_copy(const Relay& relay, int signal, uint32_t recent, auto matches) REQUIRES_JOB_LOCK {
  Process& process = *relay.process;
  if (!shares_group(relay)) return false;
  if (pending_signals(process.real_pid) & bit_of(signal)) return true;
  for (LoggedSignal& logged : process.signal_log) {
    if (process.signals_logged - logged.arrival >= recent) continue;
    if (logged.signal == signal && matches(logged) && !std::exchange(logged.was_relayed_too, true))
      return true;
  }
  return false;
}

void pass_on(const Relay& relay, siginfo_t info, uint32_t recent = 8) REQUIRES_JOB_LOCK {
  const int signal = info.si_signo;
  // What the kernel sends comes from the relay's old timers or its terminal, unless it is SIGIO.
  const bool is_for_owner = info.si_code > 0 && (signal == SIGIO || signal == SIGURG);
  const bool has_sender = names_sender(info) && info.si_pid != job().settings.supervisor;
  if (is_runtime_signal(info) ||
      (signal == SIGCHLD && (!has_sender || info.si_code == kChildNewsCode)))
    return;

  Process& process = *relay.process;
  // When a terminal is hung up, only the leader of its session is told.
  const bool is_for_leader = process.has_session_keeper && relay.pid == process.pid &&
                             info.si_code == SI_KERNEL && (signal == SIGHUP || signal == SIGCONT);
  const auto is_same = [&](const LoggedSignal& logged) {
    return logged.sender == info.si_pid && logged.code == info.si_code;
  };
  // The job's own processes never aim at a relay, so what it has from them was for its group.
  Processes& all = job().processes;
  const Process* const sender = has_sender ? all.find(all.known_pid(info.si_pid)) : nullptr;
  if (sender && !sender->is_outside && !all.relays.find(info.si_pid) && shares_group(relay)) return;
  if (!(has_sender || is_for_owner || is_for_leader) ||
      has_own_copy(relay, signal, recent, is_same))
    return;
  if (!process.real_pid || process.is_ending() || process.is_outside || !has_sender)
    return process.send(signal);
  if (info.si_code == SI_USER || info.si_code == SI_TKILL) info.si_code = kRelayedUserCode;
  await_wakeups();
  sys(SYS_rt_sigqueueinfo, process.real_pid, signal, &info);
}

void hear_marker(Relay& relay, uint64_t question) REQUIRES_JOB_LOCK {
  if (relay.owed_marker != question) return;
  relay.owed_marker = 0;
  if (is_marker_owed(*relay.process)) return;
  share_settings_with_relays(*relay.process);
  relay.process->answers.arrived.notify();
}

void pass_on_pending(StuckRelay& stuck, const Relay& relay) REQUIRES_JOB_LOCK {
  Process& process = *relay.process;
  const uint64_t pending = pending_signals(relay.pid) & kSignalsThatMerge & ~bit_of(SIGCHLD);
  const uint32_t logged_before = std::exchange(stuck.signals_logged, process.signals_logged);
  const auto any = [](const LoggedSignal&) { return true; };
  for (uint64_t fresh = pending & ~stuck.passed_on; fresh; fresh &= fresh - 1) {
    const int signal = std::countr_zero(fresh) + 1;
    if (!has_own_copy(relay, signal, stuck.signals_logged - logged_before, any))
      process.send(signal);
  }
  stuck.passed_on = pending;
}

// True once it needs no more looks.
bool look_after(StuckRelay& stuck) REQUIRES_JOB_LOCK {
  Relay* const relay = job().processes.relays.find(stuck.harvest.pid());
  const bool is_wanted = relay && relay->is_stuck;
  if (is_wanted) pass_on_pending(stuck, *relay);
  if (!is_wanted || stuck.passed_on & bit_of(SIGKILL)) return stuck.harvest.let_die();
  const std::optional<std::vector<siginfo_t>> signals = stuck.harvest.finish_late();
  if (!signals) return false;
  for (const siginfo_t& info : *signals) {
    const bool is_passed_on = stuck.passed_on & bit_of(info.si_signo);
    if (!is_passed_on && is_unlogged(info, relay->pid)) pass_on(*relay, info, kSignalLogSize);
  }
  relay->is_stuck = false;
  return true;
}

}  // namespace

void pass_on_relayed(pid_t pid, siginfo_t info) {
  const JobLock lock;
  Relay* const relay = job().processes.relays.find(pid);
  if (!relay) return;
  if (info.si_signo == kWakeSignal && info.si_code == kRuntimeCode)
    return hear_marker(*relay, reinterpret_cast<uint64_t>(info.si_ptr));
  pass_on(*relay, info);
}

// A relay passes on every other signal itself. It exits only after the process that it stands for.
void pass_on_from_relay(pid_t pid, int signal, bool has_ended) {
  Relay* const relay = job().processes.relays.find(pid);
  if (!relay || (relay->is_stuck && !has_ended)) return;  // that one stops only for us, its tracer
  Process& process = *relay->process;
  if (has_ended) {
    job().processes.relays.remove(*relay);
  } else if (!relay->is_of_plain_program) {
    // The process may be continued from inside the job, and the relay must work then too.
    continue_quietly(pid, pid);
  }
  if (signal == SIGKILL || signal == SIGSTOP) process.send(signal);
}

void keep_stuck_relay(SignalHarvest harvest) {
  const Process& process = *job().processes.relays.find(harvest.pid())->process;
  const uint64_t passed_on = harvest.pending_when_stuck();
  stuck_relays.push_back({std::move(harvest), passed_on, process.signals_logged});
}

void look_after_relays() {
  for (auto stuck = stuck_relays.begin(); stuck != stuck_relays.end();)
    stuck = look_after(*stuck) ? stuck_relays.erase(stuck) : std::next(stuck);
  job().processes.for_each([](Process& process)
                               REQUIRES_JOB_LOCK { share_settings_with_relays(process); });
}

}  // namespace ahead::run
