#include "run/state/loans.h"

#include "fs/advisory_locks.h"
#include "run/state/job.h"

namespace ahead::run {
namespace {

bool is_locked_by_another(AdvisoryLock kind, Ino ino) {
  struct flock lock = lock_for(kind, ino, F_WRLCK);
  return sys(SYS_fcntl, kIndexFd, F_OFD_GETLK, &lock) < 0 || lock.l_type != F_UNLCK;
}

}  // namespace

Loan& Loans::add(Process& holder) {
  Loan& loan = job().heap.make<Loan>();
  loan.holder = &holder;
  loan.description = &Description::open(holder, holder, {});
  loan.description->role = Description::Role::loan;
  loan.description->loan = &loan;
  all_.push(loan);
  count_++;
  return loan;
}

Loan* Loans::borrow(Process& holder, Ino ino) {
  struct flock range = lock_for(AdvisoryLock::borrowed, ino, F_RDLCK);
  if (sys(SYS_fcntl, kIndexFd, F_OFD_SETLK, &range) < 0) return nullptr;
  if (is_locked_by_another(AdvisoryLock::borrowed, ino) ||
      is_locked_by_another(AdvisoryLock::open_on_mount, ino)) {
    drop_advisory_lock(ino);
    return nullptr;
  }
  Loan& loan = add(holder);
  loan.ino = ino;
  return &loan;
}

Loan* Loans::borrow(Process& holder, Sink& sink, int fd) {
  // The supervisor looks for itself, so the kernel's news goes where it does nothing.
  sys(SYS_fcntl, fd, F_SETOWN, job().settings.supervisor);
  sys(SYS_fcntl, fd, F_SETSIG, SIGURG);
  const bool leased = sys(SYS_fcntl, fd, F_SETLEASE, F_WRLCK) == 0;
  if (!leased) return sink.outdated = true, nullptr;
  Loan& loan = add(holder);
  loan.sink = &sink;
  return sink.loan = &loan;
}

bool Loans::is_wanted_outside(const Loan& loan) const {
  if (!loan.sink) return is_locked_by_another(AdvisoryLock::open_on_mount, loan.ino);
  return loan.sink->fd >= 0 && sys(SYS_fcntl, loan.sink->fd, F_GETLEASE) != F_WRLCK;
}

void Loans::drop_advisory_lock(Ino ino) {
  for (const Loan& other : all_) {
    if (other.ino == ino) return;
  }
  struct flock range = lock_for(AdvisoryLock::borrowed, ino, F_UNLCK);
  sys(SYS_fcntl, kIndexFd, F_OFD_SETLK, &range);
}

void Loans::end(Loan& loan) {
  all_.remove(loan);
  count_--;
  if (Sink* sink = loan.sink) {
    sys(SYS_fcntl, sink->fd, F_SETLEASE, F_UNLCK);
    sink->loan = nullptr;
    sink->outdated = true;
    job().journal.ask_to_close_batch(Journal::Urgency::due);
  } else {
    drop_advisory_lock(loan.ino);
  }
  job().heap.destroy(loan);
}

}  // namespace ahead::run
