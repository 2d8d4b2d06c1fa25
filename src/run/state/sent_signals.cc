#include "run/state/sent_signals.h"

#include "run/state/job.h"
#include "run/state/relay.h"

namespace ahead::run {

void SentSignal::send(Process& actor, pid_t sender, Process& target, int signal) {
  AHEAD_CHECK(target.state == Process::State::running);
  SentSignal& sent = job().heap.make<SentSignal>();
  sent = {.target = &target, .sender = sender, .signal = signal};
  target.sent_signals.push(sent);

  SignalSend& record = job().journal.append<SignalSend>(&actor);
  job().journal.charge(record, sizeof sent);
  record.sent = &sent;
  target.last_record = record.at;
  actor.note_effect(record);
  sent.stamp.affect(record);
  call_attention(target);
}

SentSignal* SentSignal::next_for(Process& target) {
  for (SentSignal& sent : target.sent_signals) {
    if (!sent.is_taken) return &sent;
  }
  return nullptr;
}

void SentSignal::take() {
  AHEAD_CHECK(!is_taken);
  is_taken = true;
  SignalTake& record = job().journal.append<SignalTake>(target);
  record.sent = this;
  target->note_effect(record);
}

// The target is interrupted as it is resumed.
void SentSignal::undo_take() {
  is_taken = false;
  target->needs_attention = true;
}

void SentSignal::deliver_unless_taken() {
  if (is_taken) return;
  // The kernel would merge it with one that the target has raised, and a rollback would then take
  // back both. Such a target has looked before, and will again.
  const bool may_merge = target->raised & bit_of(signal) && !target->is_outside;
  if (may_merge && signal != SIGKILL) return;

  if (target->real_pid && !target->is_ending() && !target->is_outside) {
    siginfo_t info{.si_signo = signal, .si_code = kRelayedUserCode};
    info.si_pid = sender;
    info.si_uid = static_cast<uid_t>(sys(SYS_getuid));
    await_wakeups();
    sys(SYS_rt_sigqueueinfo, target->real_pid, signal, &info);
  } else {
    target->send(signal);
  }
  destroy();
}

void SentSignal::destroy() {
  target->sent_signals.remove(*this);
  job().heap.destroy(*this);
}

// The signal is sent at once, so that it is pending by the time that the sender's call returns.
void call_attention(Process& process) {
  process.needs_attention = true;
  if (process.real_pid && !process.is_outside && !process.reminded.exchange(true))
    send_runtime_signal(process.real_pid, kFreezeSignal);
}

}  // namespace ahead::run
