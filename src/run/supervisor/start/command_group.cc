#include "run/supervisor/start/command_group.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/signalfd.h>
#include <sys/utsname.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <iterator>
#include <sstream>

#include "base/durable.h"
#include "base/fd.h"
#include "run/state/sys.h"
#include "run/supervisor/start/group_witness.h"
#include "run/supervisor/stops.h"
#include "run/supervisor/undo/signal_harvest.h"

namespace ahead::run {
namespace {

CommandGroup* shared = nullptr;

Fd open_terminal() { return Fd(::open("/dev/tty", O_RDONLY | O_NONBLOCK | O_CLOEXEC)); }

// The kernel shows the signal until the parent has taken that news. Where it shows none, as before
// Linux 5.17 or for a set-user-id program, any stop counts.
bool seems_stopped_for_terminal(pid_t pid) {
  constexpr size_t kStartOfStack = 25, kExitCode = 49;  // counted from the state
  const auto status = read_file("/proc/" + std::to_string(pid) + "/stat");
  if (!status) return false;
  std::istringstream words(status->substr(status->rfind(')') + 1));
  const std::vector<std::string> fields(std::istream_iterator<std::string>(words), {});
  if (fields.size() <= kExitCode || fields[0] != "T") return false;
  utsname kernel{};
  ::uname(&kernel);
  return ::strverscmp(kernel.release, "5.17") < 0 || fields[kStartOfStack] == "0" ||
         asks_for_terminal(std::stoi(fields[kExitCode]));
}

// For the terminal, before the scout joined. The asker may have had no core to stop on since.
bool may_have_asked(pid_t group) {
  const auto names = list_folder("/proc");
  return names && std::ranges::any_of(*names, [&](const std::string& name) {
           const auto pid = static_cast<pid_t>(std::strtol(name.c_str(), nullptr, 10));
           return pid > 0 && pid != ::getpid() && ::getpgid(pid) == group &&
                  (pending_signals(pid) & (bit_of(SIGTTIN) | bit_of(SIGTTOU)) ||
                   seems_stopped_for_terminal(pid));
         });
}

// `--wait` also runs on kernels that have no close_range().
void close_all_but_input() {
  const auto names = list_folder("/proc/self/fd");
  if (!names) ::_exit(0);
  for (const std::string& name : *names) {
    if (const int fd = std::stoi(name); fd != STDIN_FILENO) ::close(fd);
  }
}

}  // namespace

CommandGroup& command_group() { return *shared; }

Status CommandGroup::make() {
  void* const page = ::mmap(nullptr, sizeof(CommandGroup), PROT_READ | PROT_WRITE,
                            MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (page == MAP_FAILED) return system_error("mmap");
  shared = new (page) CommandGroup;
  return {};
}

void CommandGroup::set_command(pid_t real_pid, pid_t earlier_group, bool ignores_stop) {
  ignores_stop_ = ignores_stop;
  earlier_group_ = earlier_group;
  command_ = real_pid;
}

void CommandGroup::signal_command(int signal) const {
  if (const pid_t command = command_) ::kill(command, signal);
}

pid_t CommandGroup::second_group() const {
  const pid_t command = command_;
  if (!command || ::getsid(command) != ::getsid(0)) return 0;
  const pid_t group = ::getpgid(command);
  return group > 1 && (group == command || group == earlier_group_) ? group : 0;
}

bool CommandGroup::repeat(int signal, pid_t sender) {
  if (::getpgrp() != ::getpid()) return false;
  if (signal == SIGTSTP ? has_had_stop_.exchange(false) : is_scout(sender)) return true;
  if (signal == SIGCONT) has_had_stop_ = false;
  if (signal == SIGTSTP || signal == SIGCONT) is_suspended_ = signal == SIGTSTP;
  const pid_t group = second_group();
  if (signal == SIGCONT && group && group == taker_) {
    const Fd terminal = open_terminal();
    if (::tcgetpgrp(terminal.get()) == ::getpgrp()) ::tcsetpgrp(terminal.get(), taker_.exchange(0));
  }
  return group && ::kill(-group, signal) == 0;
}

bool CommandGroup::runs_on_after_stop() {
  const pid_t command = command_;
  if (!command || is_stopped(command)) return false;
  // The runtime catches a signal that the program ignores on a guess, and then ignores it too.
  const uint64_t caught = ignores_stop_ ? signals_of(command, "SigCgt:") : 0;
  if (!((caught | signals_of(command, "SigIgn:")) & bit_of(SIGTSTP))) return false;
  is_suspended_ = false;
  return true;
}

void CommandGroup::note_stop(pid_t child, int signal) {
  if (will_continue_after(signal) && is_member(child, second_group())) asker_ = second_group();
}

bool CommandGroup::note_if_taken(int terminal) {
  const pid_t group = second_group();
  if (!group || ::tcgetpgrp(terminal) != group) return false;
  taker_ = group;
  return true;
}

bool CommandGroup::has_borrowed(int terminal) const {
  return borrower_ != 0 && ::tcgetpgrp(terminal) == borrower_;
}

bool CommandGroup::take_terminal_back() const {
  const Fd terminal = borrower_ ? open_terminal() : Fd();
  return has_borrowed(terminal.get()) && ::tcsetpgrp(terminal.get(), ::getpgrp()) == 0;
}

bool CommandGroup::will_continue_after(int signal) const {
  return asks_for_terminal(signal) && scout_ != 0 && second_group() != 0;
}

bool CommandGroup::stays_stopped(pid_t child) const {
  siginfo_t stop{};
  ::waitid(P_PID, child, &stop, WSTOPPED | WNOHANG | WNOWAIT);
  return stop.si_pid != 0 && !will_continue_after(stop.si_status);
}

void CommandGroup::start_scout() {
  const pid_t leader = ::getpid();
  if (::getpgrp() != leader || !open_terminal()) return;
  const long opened = sys(SYS_pidfd_open, leader, 0);
  if (opened < 0) return;
  const Fd handle(static_cast<int>(opened));
  start_grandchild([&] { scout(leader, handle.get()); });
}

void CommandGroup::scout(pid_t first_group, int leader) {
  constexpr int kLookAgainMilliseconds = 100;  // nothing tells of a setpgid(), or of `fg`
  scout_ = ::getpid();
  ::prctl(PR_SET_NAME, "ahead-terminal");
  ::dup2(leader, STDIN_FILENO);
  close_all_but_input();
  std::ignore = ::chdir("/");
  ::setpgid(0, 0);
  sigset_t all;
  sigfillset(&all);
  const Fd terminal = open_terminal(), signals(::signalfd(-1, &all, SFD_NONBLOCK));
  bool is_asked = false;
  pollfd sources[] = {{STDIN_FILENO, POLLIN}, {signals.get(), POLLIN}};
  while (::poll(sources, std::size(sources), kLookAgainMilliseconds) <= 0 || !sources[0].revents) {
    for (signalfd_siginfo info; ::read(signals.get(), &info, sizeof info) == sizeof info;) {
      const auto signal = static_cast<int>(info.ssi_signo);
      is_asked |= asks_for_terminal(signal);
      if (info.ssi_code != SI_KERNEL || !is_for_foreground(signal) || !borrower_) continue;
      if (signal == SIGTSTP) is_suspended_ = has_had_stop_ = true;
      ::kill(-first_group, signal);
    }
    if (::tcgetpgrp(terminal.get()) != first_group || is_suspended_) {
      if (has_borrowed(terminal.get()) && second_group() != borrower_)
        ::tcsetpgrp(terminal.get(), first_group);
      continue;
    }
    if (join_second_group()) is_asked = may_have_asked(::getpgrp()) || asker_ == ::getpgrp();
    if (second_group() == ::getpgrp() && !is_suspended_ && std::exchange(is_asked, false))
      lend(terminal.get());
  }
  ::_exit(0);
}

bool CommandGroup::join_second_group() const {
  const pid_t group = second_group();
  return group && group != ::getpgrp() && ::setpgid(0, group) == 0;
}

void CommandGroup::lend(int terminal) {
  borrower_ = ::getpgrp();
  if (::tcsetpgrp(terminal, borrower_) < 0) return;
  ::kill(0, SIGCONT);
  // That may just have undone a Ctrl-Z, and making up for it may undo the `fg` after that.
  for (bool has_stopped = false; has_stopped != is_suspended_; has_stopped = !has_stopped)
    ::kill(0, has_stopped ? SIGCONT : SIGTSTP);
}

}  // namespace ahead::run
