#include "run/runtime/kernel/sent_signals.h"
#include <asm/ioctls.h>

#include "run/runtime/kernel/job_control.h"
#include "run/runtime/kernel/late_timers.h"
#include "run/runtime/kernel/signal_log.h"
#include "run/runtime/kernel/signals.h"
#include "run/runtime/kernel/spare_descriptors.h"
#include "run/runtime/kernel/upcalls.h"
#include "run/runtime/kernel/waiting.h"

namespace ahead::run {
namespace {

// A raised signal must name the process itself as its sender, or a rollback would take it for an
// outsider's. So the true sender rides in si_uid, which is the same for all of a job's processes.
constexpr uid_t kCarriesSender = 0xfe00'0000, kSenderBits = 0x00ff'ffff;

// Returns the signal, or 0 if there are no more.
long take_next(pid_t& sender) {
  return with_job_lock([&]() REQUIRES_JOB_LOCK -> long {
    SentSignal* sent = SentSignal::next_for(process());
    if (!sent) return process().needs_attention = false;
    if (!sent->stamp.observe(process())) return need_checkpoint();
    sent->take();
    sender = sent->sender;
    // One that is pending may be from outside, and must then not pass for the process's own.
    if (merges_with_pending(sent->signal)) return need_nothing();
    // At once, so that no sender takes the kernel's way meanwhile.
    process().raised |= bit_of(sent->signal);
    return sent->signal;
  });
}

void raise_for(pid_t sender, int signal) {
  if (would_end_process(signal)) end_process(signal);
  siginfo_t info{.si_signo = signal, .si_code = SI_USER};
  info.si_pid = program().real_pid;
  info.si_uid = kCarriesSender | sender;
  queue_signal(info, false);
}

// Only a process's real parent can move it to another group, and only within one session.
void join_assigned_group() {
  const JobLock lock;
  Process& me = process();
  if (!me.assigned_group || me.group == me.assigned_group) return;
  if (job().processes.move_to_group(me, me.assigned_group) < 0) me.assigned_group = 0;
  note_job_control();
  job().journal.progress.notify();
}

// A rollback may have undone a change of its terminal's foreground group, which the kernel has
// made. Whoever made it has been resumed, or else the process that forked that one has.
void restore_foreground() {
  if (!job().has_guessed_foreground) return;
  const OwnedFd real(open_own("/dev/tty", O_RDONLY | O_NONBLOCK));
  unsigned device = 0;
  if (sys(SYS_ioctl, real.get(), TIOCGDEV, &device) < 0) return;
  const JobLock lock;
  const Pipe* input = find_terminal(device);
  if (!input || input->nature == Pipe::Nature::real) return;
  const auto known = static_cast<pid_t>(input->terminal->foreground);
  const pid_t group =
      known ? job().processes.groups.real(known) : static_cast<pid_t>(sys(SYS_getsid, 0));
  sys(SYS_ioctl, real.get(), TIOCSPGRP, &group);
}

}  // namespace

void attend_now() {
  if (program().borrows_memory) return;
  block_signals();
  join_assigned_group();
  restore_foreground();
  for (pid_t sender = 0;;) {
    const long signal = retry_on_restart([&] { return take_next(sender); });
    if (signal <= 0) return start_due_timers();
    // A thread is in a call that the world can see, and nothing held may come after that.
    if (program().calls_outside > 0)
      retry_on_restart([] { return wait_until_committed("a signal"); });
    retry_on_restart([&] { return wait_before_raising(static_cast<int>(signal)); });
    raise_for(sender, static_cast<int>(signal));
  }
}

long wait_before_raising(int signal) {
  const uint64_t left_pending = program_mask() & ~thread().about_to_take & ~bit_of(SIGKILL);
  return signal < kFirstRealTimeSignal && bit_of(signal) & left_pending
             ? wait_until_committed("a signal that is blocked")
             : 0;
}

void name_true_sender(siginfo_t& info) {
  const bool was_sent = info.si_code == SI_USER && (info.si_uid & ~kSenderBits) == kCarriesSender;
  info.si_pid = was_sent ? static_cast<pid_t>(info.si_uid & kSenderBits) : process().pid;
  if (!was_sent) return;
  info.si_uid = static_cast<uid_t>(sys(SYS_getuid));
  // If such a signal ends the process later, it has come from outside.
  const JobLock lock;
  if (info.si_signo < kFirstRealTimeSignal && !merges_with_pending(info.si_signo))
    process().raised &= ~bit_of(info.si_signo) | kTimerSignals;
}

}  // namespace ahead::run
