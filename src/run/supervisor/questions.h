// Answers what the job's processes ask in their notes, or has the daemon do so.
#pragma once

#include <functional>
#include <unordered_map>
#include <unordered_set>

#include "base/fd.h"
#include "run/state/notes.h"
#include "run/supervisor/inner_accounts.h"
#include "wire/protocol/local.h"

namespace ahead::run {

class Questions {
 public:
  // `on_key` is told of each Note::Kind::key.
  Questions(Fd notes, std::function<void(ToDaemon)> send, std::function<void(pid_t, int)> on_key,
            std::function<const Account&()> account)
      : notes_(std::move(notes)),
        send_(std::move(send)),
        on_key_(std::move(on_key)),
        account_(std::move(account)) {}

  int fd() const { return notes_.get(); }
  // How many the daemon has yet to answer.
  size_t open() const { return open_.size(); }
  // Whether that process was started for a plain program: see runtime/loader/plain_program.h.
  bool has_launched(pid_t pid) const { return launchers_.contains(pid); }

  // Takes every note that has come.
  void hear();
  void ask_new_daemon();
  void pass_back(const Supplied& supplied);
  void pass_back(const LockReport& report, StreamId job_stream);

 private:
  Fd notes_;
  std::function<void(ToDaemon)> send_;
  std::function<void(pid_t, int)> on_key_;
  std::function<const Account&()> account_;
  InnerAccounts inner_accounts_;
  std::unordered_map<uint64_t, Note> open_;  // by question
  std::unordered_set<pid_t> launchers_;
};

}  // namespace ahead::run
