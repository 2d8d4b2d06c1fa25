#include "run/runtime/kernel/program.h"

#include <sys/prctl.h>

#include <csignal>

#include "run/runtime/kernel/upcalls.h"
#include "run/runtime/kernel/waiting.h"

namespace ahead::run {

void ExecPersistentState::start_afresh() {
  took_local_locks = has_interval_timers = leads_session = shows_cwd = false;
  needs_real_process = CloneObstacle::none;
  undoes_semaphores = false;
  owned_terminal.reset();
  children = used_before = {};
  child_news_taken = 0;
  std::ranges::fill(signals_taken, 0);
}

void ExecPersistentState::note_untracked_state() {
  untracked_state_tag = ++job().untracked_state_tags;
}

void map_job_memory() {
  constexpr size_t kMostMapped = 16 * kMiB;
  const size_t end = std::min({job().heap.end(), job().huge_bytes.load(), kMostMapped});
  for (size_t at = 0; at < end; at += kHugePage) touch(reinterpret_cast<char*>(&job()) + at);
}

void end_with_supervisor() {
  sys(SYS_prctl, PR_SET_PDEATHSIG, SIGKILL);
  if (sys(SYS_getppid) != program().supervisor) sys(SYS_exit_group, 125);
}

void begin_child() {
  Program& mine = program();
  end_with_supervisor();
  map_job_memory();
  mine.real_pid = thread().real_tid = mine.process->real_pid;
  mine.process->named_pid = mine.real_pid;
  {
    const JobLock lock;
    job().processes.name(*mine.process);
  }
  thread().tid = mine.process->pid;
}

void complain(std::string_view first, std::string_view second, std::string_view third) {
  Path line;
  for (const std::string_view part : {{"ahead: "}, first, second, third, {"\n"}}) line.append(part);
  retry_on_restart([&] { return write_bytes(2, {line.bytes, line.length}); });
}

void die(std::string_view why) {
  job().failure.report({why});
  sys(SYS_exit_group, 125);
  __builtin_unreachable();
}

std::optional<uint64_t> parse_decimal(std::string_view text) {
  if (text.empty() || text.size() > 20) return std::nullopt;
  uint64_t number = 0;
  for (const char digit : text) {
    if (digit < '0' || digit > '9') return std::nullopt;
    number = number * 10 + (digit - '0');
  }
  return number;
}

}  // namespace ahead::run
