#include "run/supervisor/dying_processes.h"

#include <sys/wait.h>

#include <thread>

#include "base/proc.h"
#include "run/supervisor/reaper.h"
#include "run/supervisor/start/region.h"
#include "run/supervisor/threads.h"
#include "run/supervisor/undo/signal_harvest.h"

namespace ahead::run {
namespace {

constexpr Time kLookAgain = 2 * kMillisecond;

// As long as a change lives at its first try.
Time patience() { return 2 * kSecond + 4 * job().round_trip; }

// If this fails the keeper has gone, and holds nobody any more.
void tell(const Fd& keeper, ExitRequest::Verb verb, ExitRequest request = {}) {
  request.verb = verb;
  std::ignore = ::pread(keeper.get(), &request, sizeof request, request.offset());
}

std::string folder_of(uint64_t pid) { return "/proc/" + std::to_string(pid); }

bool was_ended_by_signal(const Process& process) REQUIRES_JOB_LOCK {
  if (process.state == Process::State::running) return false;
  return WIFSIGNALED(process.status) || (process.checkpoint && process.checkpoint->signals_due);
}

// /proc shows its status from the moment that the kernel begins to end it.
bool is_dying_of_signal(pid_t pid) {
  const auto stat = ProcStat::read(pid);
  return stat && WIFSIGNALED(stat->exit_code);
}

// Whoever kills a script's group watches the script, and not the commands that it was waiting for.
Position last_change_of_family(const Process& process) REQUIRES_JOB_LOCK {
  Position last = process.last_change_in_life();
  for (const auto* children : {&process.children, &process.zombies, &process.former_children}) {
    for (const Process& child : *children) last = std::max(last, last_change_of_family(child));
  }
  return last;
}

// After a rollback, `kill -9` of the pid that the user knows hits a relay. The reaper would pass
// that on only once the relay has gone. Returns whether the process can still make changes.
bool pass_on_kill_of_relay(Process& process, pid_t pid) REQUIRES_JOB_LOCK {
  if (!job().processes.relays.find(pid) || !(pending_signals(pid) & bit_of(SIGKILL))) return false;
  process.send(SIGKILL);
  return process.real_pid && !is_exiting(folder_of(process.real_pid));
}

Position last_undated_of(const Process& process) REQUIRES_JOB_LOCK {
  Position last = 0;
  for (Record* record = &job().journal.oldest(); record; record = record->next) {
    const Change* const change = record->as<Change>();
    if (change && change->process == &process && change->is_undated && !change->undone)
      last = change->at;
  }
  return last;
}

// With the commands that a killed script had run to their end.
void take_back_ended(Process& process, Blame& blame) REQUIRES_JOB_LOCK {
  if (const Checkpoint* target = process.first_in_doubt())
    blame.wrong.push_back({.at = target->at, .process = &process});
  for (const auto* children : {&process.zombies, &process.former_children}) {
    for (Process& child : *children) take_back_ended(child, blame);
  }
}

}  // namespace

uint64_t killers_of(const Process& process) {
  if (process.state == Process::State::running) {
    // The reaper has yet to hear of it.
    const int signal =
        process.real_pid && is_dead(process.real_pid) ? await_death(process.real_pid) : 0;
    return signal != 0 && !is_own_doing(process, signal) ? bit_of(signal) : 0;
  }
  uint64_t due = 0;
  for (const Checkpoint* one = process.checkpoint; one; one = one->earlier) due |= one->signals_due;
  return due & ~process.raised;
}

bool blame_the_killed(Blame& blame, uint64_t spared) {
  bool has_spared = false;
  job().processes.for_each([&](Process& process) REQUIRES_JOB_LOCK {
    const uint64_t killers = killers_of(process);
    if (!killers || last_change_of_family(process) <= job().journal.confirmed) return;
    if (!(killers & ~spared)) return void(has_spared = true);
    take_back_ended(process, blame);
    blame.add_cause({process.name, "was killed"});
  });
  return has_spared;
}

void offer_exit_file(const JobClient& client) {
  if (client.welcome.exit_ticket == 0) return;
  AHEAD_CHECK(::dup3(client.socket.exit_file().get(), kExitHoldFd, O_CLOEXEC) >= 0);
  job().daemon.exit_ticket = client.welcome.exit_ticket;
}

void DyingProcesses::advance() {
  if (!job().has_exit_holds || ticket_ == job().daemon.exit_ticket) return;
  ticket_ = job().daemon.exit_ticket;
  Fd offered(kExitHoldFd);
  Result<Fd> keeper = hold_exit(offered, ticket_ | kForRequests);
  offered.release();
  if (!keeper && keeper.error().code != ENOTCONN && keeper.error().code != ECONNABORTED)
    abandon_job(keeper.error().message);
  keeper_ = std::make_shared<const Fd>(keeper ? std::move(*keeper) : Fd());
  listener_.post([this, keeper = keeper_] { listen(*keeper); });
}

void DyingProcesses::fence_after_restart() {
  advance();
  if (!keeper_) return;
  const std::lock_guard lock(mutex_);
  is_fenced_ = has_restarted_ = true;
  tell(*keeper_, ExitRequest::fence);
}

void DyingProcesses::listen(const Fd& keeper) {
  std::vector<Dying> held;
  Position confirmed = 0;
  for (Time progressed_at = 0;;) {
    ExitRequest news{.verb = held.empty() ? ExitRequest::await_death : ExitRequest::take_death};
    const ssize_t got = ::pread(keeper.get(), &news, sizeof news, news.offset());
    if (got < 0 && errno != EINTR) return;
    if (const Position before = std::exchange(confirmed, job().journal.confirmed.load());
        before != confirmed)
      progressed_at = read_clock();
    if (got > 0) held.push_back({news, read_clock()});
    for (Dying& one : std::exchange(held, {})) {
      const bool is_stuck = read_clock() - std::max(progressed_at, one.since) > patience();
      const bool must_go = is_awaited(one.process);
      if (!one.last_change && !must_go) find_last_changes(one);
      if (one.last_change && *one.last_change <= confirmed) {
        tell(keeper, ExitRequest::let_go, one.process);
      } else if (must_go || (is_stuck && one.last_undated <= confirmed)) {
        fence(keeper, std::move(one));
      } else {
        held.push_back(std::move(one));
      }
    }
    if (got == 0) std::this_thread::sleep_for(std::chrono::nanoseconds(kLookAgain));
  }
}

void DyingProcesses::find_last_changes(Dying& dying) NO_LOCK_ANALYSIS {
  const auto real_pid = static_cast<pid_t>(dying.process.real_pid);
  // Whoever was killed with the lock would keep it until we let it go.
  const bool has_taken_over = job().lock.holder() == real_pid && is_exiting(folder_of(real_pid)) &&
                              take_job_lock_from(real_pid);
  if (!has_taken_over && !job().lock.acquire(job().settings.supervisor, kLookAgain / 8)) return;
  Process* const process = job().processes.find(static_cast<pid_t>(dying.process.pid));
  if (!process || process->exit_hold.given_up_by == real_pid) {
    dying.last_change = 0;
  } else if (!pass_on_kill_of_relay(*process, real_pid)) {
    const bool is_killed = process->state == Process::State::running
                               ? is_dying_of_signal(process->real_pid)
                               : was_ended_by_signal(*process);
    dying.last_change =
        is_killed ? last_change_of_family(*process) : process->last_change_in_life();
    if (dying.last_change > job().journal.confirmed) dying.last_undated = last_undated_of(*process);
  }
  unlock_job();
}

DyingProcesses::Undoing::~Undoing() {
  const std::lock_guard lock(all_.mutex_);
  all_.awaited_.clear();
}

void DyingProcesses::Undoing::may_wait_for(pid_t real_pid) const {
  const std::lock_guard lock(all_.mutex_);
  all_.awaited_.insert(real_pid);
}

bool DyingProcesses::is_awaited(ExitRequest process) {
  const std::lock_guard lock(mutex_);
  return awaited_.contains(static_cast<pid_t>(process.real_pid));
}

void DyingProcesses::fence(const Fd& keeper, Dying dying) {
  if (const Status opened =
          assign(dying.folder, open_file(folder_of(dying.process.real_pid), O_PATH));
      !opened && opened.error().code != ENOENT)
    abandon_job(opened.error().message);
  const std::lock_guard lock(mutex_);
  is_fenced_ = true;
  tell(keeper, ExitRequest::fence, dying.process);
  fenced_.push_back(std::move(dying));
}

void DyingProcesses::lift_fence() {
  {
    const std::lock_guard lock(mutex_);
    dead_ = std::exchange(fenced_, {});
    tell(*keeper_, ExitRequest::lift_fence);
    is_fenced_ = false;
  }
  for (const Dying& one : dead_) {
    while (is_exiting("/proc/self/fd/" + std::to_string(one.folder.get())))
      std::this_thread::sleep_for(std::chrono::nanoseconds(kLookAgain / 8));
  }
}

// A command that has ended on a guess would still have been there to get a signal for its whole
// group. So all processes go back, and not only the killed. A restart alone has ended every hold,
// so those that had one go back and take another, unless no unsaved change needs one any more.
Blame DyingProcesses::blame_the_dead(const std::vector<JournalStep>& unconfirmed) {
  const std::vector<Dying> dead = std::exchange(dead_, {});
  const bool has_restarted = std::exchange(has_restarted_, false);
  std::unordered_set<const Process*> killed;
  job().processes.for_each([&](const Process& process) REQUIRES_JOB_LOCK {
    const auto is_its_end = [&](const Dying& one) REQUIRES_JOB_LOCK {
      return static_cast<pid_t>(one.process.pid) == process.pid &&
             (one.last_change > job().journal.last_rollback || was_ended_by_signal(process));
    };
    if (((has_restarted && was_ended_by_signal(process)) ||
         std::ranges::any_of(dead, is_its_end)) &&
        last_change_of_family(process) > job().journal.confirmed)
      killed.insert(&process);
  });
  const Process* const command = job().first_process;
  bool needs_holds = !command || command->state != Process::State::running ||
                     job().looks.undated_through > job().journal.confirmed;
  bool has_changes = false;
  for (const JournalStep& step : unconfirmed) {
    if (!step.change || step.change->mutation.verb == Verb::lock) continue;
    has_changes = true;
    needs_holds |= step.change->is_undated;
    if (step.change->is_undated && killed.contains(step.process))
      abandon_job("a killed process's last writes could be neither saved nor undone");
  }
  if (!has_changes || (killed.empty() && !(has_restarted && needs_holds))) return {};
  Blame blame{
      .causes = {{"a background process", has_restarted ? "lost its daemon" : "was killed"}}};
  job().processes.for_each([&](Process& process) REQUIRES_JOB_LOCK {
    if (killed.empty()) {
      if (process.exit_hold.ticket != 0) take_back_ended(process, blame);
    } else if (const Checkpoint* target = process.first_in_doubt()) {
      blame.wrong.push_back({.at = target->at, .process = &process});
    }
  });
  return blame;
}

}  // namespace ahead::run
