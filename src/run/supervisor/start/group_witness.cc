#include "run/supervisor/start/group_witness.h"

#include <poll.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include "base/program.h"
#include "run/state/signals.h"
#include "run/state/witness.h"
#include "run/supervisor/stops.h"

namespace ahead::run {
namespace {

// `pkill ahead` and `pidof /usr/bin/ahead` miss the command, so they must miss the witness too.
[[noreturn]] void become_witness(int line) {
  const std::string program = sibling_program("ahead-runtime");
  ::dup2(line, STDIN_FILENO);
  ::close_range(STDIN_FILENO + 1, ~0U, 0);
  std::ignore = ::chdir("/");
  ::execl(program.c_str(), kWitnessName, kWitnessOption, nullptr);
  ::_exit(0);
}

}  // namespace

void start_grandchild(const std::function<void()>& life) {
  const pid_t child = ::fork();
  if (child == 0 && ::getppid() != 0 && ::fork() == 0) life();
  if (child == 0) ::_exit(0);
  if (child > 0) ::waitpid(child, nullptr, 0);
}

GroupWitness::GroupWitness() {
  int ends[2];
  if (::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends) < 0) return;
  Fd ours(ends[0]), theirs(ends[1]);
  start_grandchild([&] { become_witness(theirs.get()); });
  line_ = std::move(ours);
}

pid_t GroupWitness::group_of(const signalfd_siginfo& info) {
  constexpr int kPatienceMilliseconds = 5000;  // somebody may have stopped it
  if (!line_) return 0;
  bool has_copy = false;
  pollfd answer{line_.get(), POLLIN};
  if (::send(line_.get(), &info, sizeof info, MSG_NOSIGNAL) < 0 ||
      ::poll(&answer, 1, kPatienceMilliseconds) <= 0 ||
      ::read(line_.get(), &has_copy, sizeof has_copy) <= 0)
    line_ = Fd();
  if (const auto merged = merged_.extract(info.ssi_signo))
    has_copy |= merged.mapped() == info.ssi_pid;
  const auto signal = static_cast<int>(info.ssi_signo);
  // SIGCONT discards the stop signals that are pending, and they discard it.
  std::erase_if(merged_, [&](const auto& pending) {
    const auto other = static_cast<int>(pending.first);
    return signal == SIGCONT ? is_terminal_stop(other)
                             : is_terminal_stop(signal) && other == SIGCONT;
  });
  if (has_copy && signal < kFirstRealTimeSignal && info.ssi_pid != kAnySender && is_pending(signal))
    merged_[info.ssi_signo] = info.ssi_pid;
  return has_copy ? ::getpgrp() : 0;
}

}  // namespace ahead::run
