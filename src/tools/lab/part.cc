#include "tools/lab/part.h"

#include <fcntl.h>

#include <algorithm>
#include <csignal>
#include <fstream>
#include <map>
#include <thread>

#include "base/clock.h"
#include "base/durable.h"
#include "base/fd.h"
#include "base/log.h"
#include "base/proc.h"
#include "base/program.h"
#include "base/units.h"

namespace ahead::tools::lab {
namespace {

using namespace std::chrono_literals;

constexpr std::string_view kStartMark = "--- started by ahead-lab ---\n";
constexpr auto kSignalPatience = 30s;

ProcStat status_of(const std::string& folder) {
  return ProcStat::read(folder).value_or(ProcStat{});
}

bool is_in(const ProcStat& status, std::string_view states) {
  return states.find(status.state) != std::string_view::npos;
}

// A process's first thread may be a zombie while others still hold its ports and locks. They are
// counted, since a listing of threads stops short if the one that it has reached exits.
bool has_ended(pid_t pid) {
  const ProcStat status = status_of(concat("/proc/", pid));
  return is_in(status, "ZX") && status.threads <= 1;
}

bool all_threads_are_in(pid_t pid, std::string_view states) {
  const std::string folder = concat("/proc/", pid);
  const auto threads = list_folder(folder + "/task");
  const auto matches = [&](const std::string& thread) {
    return is_in(status_of(folder + "/task/" + thread), states);
  };
  return !threads ||
         (std::ranges::all_of(*threads, matches) && threads->size() >= status_of(folder).threads);
}

// The daemon's helper may be in a call on the stopped daemon's own mount, and stays in state D
// until that is answered. With a SIGSTOP of its own pending, it runs no further instruction either.
bool has_stopped(pid_t pid) { return all_threads_are_in(pid, "TtZXD"); }

// A signal to the process may be given to a thread in state D, and then stops none of the others.
void stop_each_thread(pid_t pid) {
  const auto threads = list_folder(concat("/proc/", pid, "/task"));
  if (!threads) return;
  for (const std::string& thread : *threads) ::tgkill(pid, std::stoi(thread), SIGSTOP);
}

bool eventually(std::chrono::nanoseconds patience, const std::function<bool()>& done) {
  const auto deadline = Clock::now() + patience;
  for (auto nap = 1ms; !done(); nap = std::min(nap + 1ms, 20ms)) {
    if (Clock::now() > deadline) return false;
    std::this_thread::sleep_for(nap);
  }
  return true;
}

using Births = std::map<pid_t, uint64_t>;

Births births_of(const std::vector<pid_t>& pids) {
  Births births;
  for (const pid_t pid : pids) births[pid] = status_of(concat("/proc/", pid)).started;
  return births;
}

// On a busy machine, the number of one that has ended may be another's by the next look.
bool all_come_to(bool (*condition)(pid_t), const Births& processes) {
  const auto is_done = [&](const auto& one) {
    return condition(one.first) || status_of(concat("/proc/", one.first)).started != one.second;
  };
  return eventually(kSignalPatience, [&] { return std::ranges::all_of(processes, is_done); });
}

void detach(int log, int keep) {
  ::setsid();
  ::dup2(::open("/dev/null", O_RDONLY), STDIN_FILENO);
  ::dup2(log, STDOUT_FILENO);
  ::dup2(log, STDERR_FILENO);
  if (keep > 3) ::close_range(3, keep - 1, 0);
  ::close_range(std::max(3, keep + 1), ~0U, 0);
  AHEAD_CHECK(::chdir("/") == 0);
}

}  // namespace

Status Part::start(const std::function<int()>& main, int keep) const {
  AHEAD_TRY(make_folder(folder_));
  const auto log = open_file(folder_ + "/log", O_WRONLY | O_CREAT | O_APPEND);
  AHEAD_TRY(log);
  AHEAD_TRY(write_all(log->get(), kStartMark));
  const pid_t child = ::fork();
  if (child < 0) return system_error("fork");
  if (child == 0) {
    detach(log->get(), keep);
    ::_exit(main());
  }
  std::ofstream(folder_ + "/pid") << child << ' ' << status_of(concat("/proc/", child)).started;
  return await("start", kSignalPatience, [&] { return ::getpgid(child) == child; });
}

Status Part::start(const std::vector<std::string>& command) const {
  std::vector<std::string> environment;
  std::ifstream saved(folder_ + "/environment");
  for (std::string line; std::getline(saved, line);) environment.push_back(line);
  return start([words = command, settings = environment]() mutable {
    for (std::string& setting : settings) ::putenv(setting.data());
    words[0] = sibling_program(words[0]);
    ::execv(words[0].c_str(), pointers_to(words).data());
    log_error(system_error(words[0]).message);
    return 127;
  });
}

Status Part::await(const std::string& what, std::chrono::nanoseconds patience,
                   const std::function<bool()>& done) const {
  bool succeeded = false;
  const bool in_time = eventually(patience, [&] { return (succeeded = done()) || !is_running(); });
  if (succeeded) return {};
  const std::string log = log_since_start();
  return Error{
      EIO,
      concat(folder_, in_time ? " exited, and" : " ran for " + format_duration(patience) + ", but",
             " did not ", what, ". Its log ends:\n",
             log.substr(log.size() - std::min<size_t>(log.size(), 2000)))};
}

void Part::kill() const {
  const Births group = births_of(processes());
  signal(SIGKILL);
  all_come_to(has_ended, group);
}

Status Part::stop() const {
  const Births group = births_of(processes());
  // In this order: a late SIGCONT would cancel the SIGSTOP for which LeakSanitizer waits at exit.
  resume();
  if (const pid_t pid = leader()) ::kill(pid, SIGTERM);
  if (all_come_to(has_ended, group)) return {};
  kill();
  return Error{ETIMEDOUT, folder_ + " ignored SIGTERM, and was killed"};
}

Status Part::pause() const {
  signal(SIGSTOP);
  const std::vector<pid_t> group = processes();
  std::ranges::for_each(group, stop_each_thread);
  if (all_come_to(has_stopped, births_of(group))) return {};
  return Error{ETIMEDOUT, folder_ + " did not stop"};
}

void Part::resume() const { signal(SIGCONT); }

Status Part::act(const std::string& action) const {
  if (action == "stop") return stop();
  if (action == "pause") return pause();
  if (action == "kill") {
    kill();
  } else if (action == "resume") {
    resume();
  } else {
    return Error{EINVAL, "'" + action + "' is not an action: see --help"};
  }
  return {};
}

bool Part::is_paused() const {
  const pid_t pid = leader();
  return pid != 0 && has_stopped(pid) && !all_threads_are_in(pid, "ZXD");
}

std::vector<pid_t> Part::processes() const {
  std::vector<pid_t> found;
  const pid_t group = leader();
  if (group == 0) return found;
  for (const auto names = list_folder("/proc"); const std::string& name : *names) {
    const pid_t pid = std::atoi(name.c_str());
    if (pid > 0 && ::getpgid(pid) == group) found.push_back(pid);
  }
  return found;
}

std::string Part::log_since_start() const {
  const auto log = read_file(folder_ + "/log");
  const size_t mark = log ? log->rfind(kStartMark) : std::string::npos;
  return mark == std::string::npos ? "" : log->substr(mark + kStartMark.size());
}

pid_t Part::leader() const {
  pid_t pid = 0;
  uint64_t started = 0;
  if (!(std::ifstream(folder_ + "/pid") >> pid >> started)) return 0;
  return status_of(concat("/proc/", pid)).started == started && !has_ended(pid) ? pid : 0;
}

void Part::signal(int number) const {
  if (const pid_t group = leader()) ::kill(-group, number);
}

}  // namespace ahead::tools::lab
