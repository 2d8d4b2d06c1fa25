#include "run/supervisor/start/command_stop.h"

#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include "run/state/sys.h"
#include "run/supervisor/start/command_group.h"
#include "run/supervisor/stops.h"

namespace ahead::run {
namespace {

constexpr int kFromParent = 0x61686564;

CommandStop* shared = nullptr;

}  // namespace

CommandStop& command_stop() { return *shared; }

Status CommandStop::make() {
  void* const page = ::mmap(nullptr, sizeof(CommandStop), PROT_READ | PROT_WRITE,
                            MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (page == MAP_FAILED) return system_error("mmap");
  shared = new (page) CommandStop;
  shared->front_ = ::getpid();
  return {};
}

void CommandStop::note_stopped(pid_t real_pid, int signal) {
  if (command_group().will_continue_after(signal)) return note_running();
  stopped_ = real_pid;
  signal_ = signal;
  ::sigqueue(front_, SIGCHLD, {});
}

// A SIGCONT discards any SIGTSTP that `ahead run` has yet to pass on. So it gets none if `fg` has
// continued it already, and this waits until it has either stopped or left follow().
void CommandStop::note_running() {
  constexpr Time kPatience = 2 * kSecond;  // a debugger may hold it
  constexpr int kLookAgainMicroseconds = 200;
  if (signal_.exchange(0) == 0) return;
  for (const Time end = read_clock() + kPatience;
       is_following_ && !is_still_stopped(front_) && read_clock() < end;)
    ::usleep(kLookAgainMicroseconds);
  if (is_following_) ::sigqueue(front_, SIGCONT, {.sival_int = kFromParent});
}

void CommandStop::note_passed_continue() {
  if (--continues_on_their_way_ == 0 && signal_) ::sigqueue(front_, SIGCHLD, {});
}

void CommandStop::take_news_of(pid_t command) {
  siginfo_t news{};
  if (::waitid(P_PID, command, &news, WSTOPPED | WCONTINUED | WNOHANG) < 0) return note_running();
  if (news.si_code == CLD_CONTINUED) note_running();
  if (news.si_code != CLD_STOPPED) return;
  command_group().note_stop(command, news.si_status);
  note_stopped(command, news.si_status);
}

bool CommandStop::follow() {
  // SIGSTOP cannot be blocked, so it would act before the check below.
  const int reason = signal_, signal = reason == SIGSTOP ? SIGTSTP : reason;
  if (signal == 0 || continues_on_their_way_ > 0 || is_pending(SIGCONT)) return false;
  raise_stop(signal);  // first, so that any SIGCONT from now on cancels it
  is_following_ = true;
  const bool stops = signal_ != 0 && is_still_stopped(stopped_);
  if (stops) let_raised_stop_act(signal);
  is_following_ = false;
  return stops;
}

bool CommandStop::is_from_parent(const signalfd_siginfo& info) {
  return info.ssi_signo == SIGCONT && info.ssi_code == SI_QUEUE && info.ssi_int == kFromParent;
}

}  // namespace ahead::run
