// --explain, --stats and --trace for an `ahead run` inside a job, as for one command of a shell.
// It gets the account of the whole job for the time that its command ran.
#pragma once

#include "base/fd.h"
#include "run/state/inner_account.h"
#include "run/supervisor/account.h"

namespace ahead::run {

// The supervisor's side.
class InnerAccounts {
 public:
  // Sends a file with the text on `socket`. If that fails, the asker finds the socket closed.
  void answer(pid_t asker, InnerAccount wanted, const Account& now, const Fd& socket);

 private:
  std::map<pid_t, Account> beginnings_;
};

// The inner `ahead run`. Returns what `run` does, which runs the command.
Result<int> run_with_inner_account(const JobOptions& options,
                                   const std::function<Result<int>()>& run);

}  // namespace ahead::run
