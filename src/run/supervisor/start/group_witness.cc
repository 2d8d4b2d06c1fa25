#include "run/supervisor/start/group_witness.h"

#include <poll.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstring>

namespace ahead::run {
namespace {

// The kernel signals a group's newest member first, so the copy is there before the question.
[[noreturn]] void bear_witness(int line) {
  // `pkill ahead` and `pkill -f "ahead run"` miss the command, so they must miss us too.
  ::prctl(PR_SET_NAME, "group-witness");
  if (const auto words = read_file("/proc/self/cmdline"))
    std::memset(program_invocation_name, 0, words->size());
  ::dup2(line, STDIN_FILENO);
  ::close_range(STDIN_FILENO + 1, ~0U, 0);
  std::ignore = ::chdir("/");
  for (signalfd_siginfo theirs; ::read(STDIN_FILENO, &theirs, sizeof theirs) == sizeof theirs;) {
    sigset_t set;
    sigemptyset(&set);
    sigaddset(&set, static_cast<int>(theirs.ssi_signo));
    siginfo_t ours;
    const timespec at_once{};
    const bool has_copy = ::sigtimedwait(&set, &ours, &at_once) > 0 &&
                          ours.si_pid == static_cast<pid_t>(theirs.ssi_pid);
    ::send(STDIN_FILENO, &has_copy, sizeof has_copy, MSG_NOSIGNAL);
  }
  ::_exit(0);
}

}  // namespace

GroupWitness::GroupWitness() {
  int ends[2];
  if (::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends) < 0) return;
  Fd ours(ends[0]), theirs(ends[1]);
  // It is a grandchild, so the command or the supervisor stays our only child. In a new pid
  // namespace the command would adopt it, so there is none.
  const pid_t child = ::fork();
  if (child == 0 && ::getppid() != 0 && ::fork() == 0) bear_witness(theirs.get());
  if (child == 0) ::_exit(0);
  if (child > 0 && ::waitpid(child, nullptr, 0) == child) line_ = std::move(ours);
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
  return has_copy ? ::getpgrp() : 0;
}

}  // namespace ahead::run
