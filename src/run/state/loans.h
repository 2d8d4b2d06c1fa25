// Stores to a shared mapping can be neither trapped nor undone. But while nobody else could share
// its pages, a process may borrow the file: it maps a private copy, and its stores become ordinary
// writes (run/runtime/mm/borrowed.h). Whoever wants the file meanwhile recalls the loan, and waits.
// Outsiders are kept waiting by an advisory lock (fs/advisory_locks.h), or on local disk by the
// kernel's lease.
#pragma once

#include "run/state/description.h"
#include "run/state/sinks.h"

namespace ahead::run {

// It lasts until its end, and so every write made under it, has been released.
struct Loan {
  bool is_held() const { return description->holders > 0; }

  Link<Loan> link;
  Description* description = nullptr;
  Process* holder = nullptr;
  Ino ino{};
  Sink* sink = nullptr;  // instead, on local disk
  std::atomic<bool> recalled = false;
  bool user_was_told = false;        // that its holder is stopped
  std::atomic<bool> tended = false;  // since the supervisor last looked
};

class Loans {
 public:
  bool any() const { return count_ > 0; }
  const List<Loan>& all() const { return all_; }

  // Each gives null if an outsider has the file. `fd` is the one that the sink was opened with.
  Loan* borrow(Process& holder, Ino ino) REQUIRES_JOB_LOCK;
  Loan* borrow(Process& holder, Sink& sink, int fd) REQUIRES_JOB_LOCK;
  // For the supervisor.
  bool is_wanted_outside(const Loan& loan) const;
  void end(Loan& loan) REQUIRES_JOB_LOCK;

 private:
  Loan& add(Process& holder) REQUIRES_JOB_LOCK;
  void drop_advisory_lock(Ino ino);

  List<Loan> all_;
  std::atomic<uint32_t> count_;
};

}  // namespace ahead::run
