#include "run/runtime/mm/lending.h"

namespace ahead::run {
namespace {

// Reminds the job's other holders of their loans until none `is_owed` anything, or time is up.
void remind_holders(int milliseconds, auto is_owed) {
  constexpr timespec kMoment = to_span(kMillisecond);
  for (int tries = 0; tries < milliseconds && job().loans.any(); tries++) {
    bool any = false;
    {
      const JobLock lock;
      for (Loan& loan : job().loans.all()) {
        Process& holder = *loan.holder;
        if (!loan.is_held() || &holder == &actor() || !holder.real_pid ||
            !is_owed(loan, tries == 0))
          continue;
        any = true;
        if (!holder.reminded.exchange(true)) sys(SYS_kill, holder.real_pid, kFreezeSignal);
      }
    }
    if (!any) return;
    sys(SYS_nanosleep, &kMoment, 0);
  }
}

}  // namespace

long recall_loans(Ino ino, bool unless_own) {
  if (unless_own && has_borrowed(ino)) return 0;
  bool recalled = false;
  for (Loan& loan : job().loans.all()) {
    if (loan.ino != ino || (loan.holder == &process() && !loan.is_held())) continue;
    // A vfork child's parent sleeps, and looks for its writes afterwards.
    if (loan.is_held() && loan.holder == &actor() && program().borrows_memory)
      return unless_own ? 0 : -EBUSY;
    if (loan.is_held()) recalled = loan.recalled = true;
    if (!loan.is_held() && !loan.description->released.observe(actor())) return need_checkpoint();
  }
  return recalled ? need_loan_back() : 0;
}

long recall_loan(Sink& file) {
  return file.loan ? file.loan->recalled = true, need_loan_back() : 0;
}

long recall_loans(const Descriptor& file) {
  if (!job().loans.any()) return 0;
  return with_job_lock([&]() REQUIRES_JOB_LOCK {
    if (file.ino != Ino::none) return recall_loans(file.ino, false);
    Sink* sink = job().sinks.find(file.id);
    return sink ? recall_loan(*sink) : 0;
  });
}

bool heed_recalls() {
  const auto is_recalled = [](const Borrowed& one) { return one.loan && one.loan->recalled; };
  return std::ranges::any_of(mappings(), is_recalled) && (give_back(), true);
}

void await_stores() {
  remind_holders(200, [](Loan& loan, bool is_first) {
    if (is_first) loan.tended = false;
    return !loan.tended && !loan.holder->asleep;
  });
}

long recall_before_stopping(pid_t pid) {
  if (!job().loans.any()) return 0;
  AHEAD_PASS(wait_until_committed("stopping"));
  if (pid <= 0 || pid == process().pid) give_back();
  remind_holders(2000, [&](Loan& loan, bool) {
    return (pid <= 0 || pid == loan.holder->pid) && (loan.recalled = true);
  });
  return 0;
}

}  // namespace ahead::run
